#include "cluster/leader/records/fenced_store.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {

class FencedStore::PendingWrite {
 public:
  explicit PendingWrite(FencedStore& store) : store_(store) {
    const std::scoped_lock lock(store_.mutex_);
    entry_ = store_.write_times_.insert(store_.write_times_.end(), SteadyClock::now());
  }
  ~PendingWrite() {
    const std::scoped_lock lock(store_.mutex_);
    store_.write_times_.erase(entry_);
  }

 private:
  FencedStore& store_;
  std::list<SteadyClock::time_point>::iterator entry_;
};

FencedStore::FencedStore(MetadataStore& store, Revision leader_revision, NodeDirectory& nodes,
                         std::string leader_name)
    : store_(store),
      leader_revision_(leader_revision),
      nodes_(nodes),
      leader_name_(std::move(leader_name)) {}

void FencedStore::confirm_leadership() {
  const std::optional<MetadataEntry> leader = store_.get_entry(kLeaderKey);
  if (!leader || leader->revision != leader_revision_ || has_lost_leadership())
    throw_lost_leadership();
}

void FencedStore::end_leadership() {
  nodes_.get_transport().shut_down();
  stop_source_.request_stop();
}

void FencedStore::throw_lost_leadership() {
  // The records in memory may now be behind etcd, so this leader must answer nothing more.
  end_leadership();
  throw UnavailableError("{} is no longer the leader", leader_name_);
}

Revision FencedStore::write_entry(const std::string& key, const Bytes& value,
                                  Revision expected_revision,
                                  std::vector<std::string> deleted_keys) {
  const Transaction transaction{.conditions = {get_fence(), {key, expected_revision}},
                                .puts = {{key, value}},
                                .deleted_keys = std::move(deleted_keys)};
  Revision revision = kAbsentRevision;
  const PendingWrite pending_write(*this);
  retry_until_success([&] {
    const TransactionResult result = store_.commit_transaction(transaction);
    revision = result.revision;
    if (result.outcome == TransactionOutcome::kCommitted) return;
    // This or an earlier attempt may have been applied without an answer.
    const std::optional<MetadataEntry> stored = store_.get_entry(key);
    // A successor may have written an identical value, such as the start of the next generation.
    confirm_leadership();
    if (!stored || stored->value != value) {
      if (result.outcome == TransactionOutcome::kConflict) throw_lost_leadership();
      throw MetadataUnavailableError("etcd did not confirm the write of {}", key);
    }
    revision = stored->revision;
  });
  return revision;
}

std::optional<SteadyClock::time_point> FencedStore::get_oldest_write_time() const {
  const std::scoped_lock lock(mutex_);
  return write_times_.empty() ? std::nullopt : std::optional(write_times_.front());
}

Revision FencedStore::write_entry_once(const std::string& key, const Bytes& value,
                                       std::vector<Transaction::Condition> conditions) {
  conditions.push_back(get_fence());
  const TransactionResult result =
      store_.commit_transaction({.conditions = std::move(conditions), .puts = {{key, value}}});
  if (result.outcome == TransactionOutcome::kCommitted) return result.revision;
  confirm_leadership();
  throw UnavailableError("etcd did not confirm the write of {}", key);
}

void FencedStore::retry_until_success(const std::function<void()>& attempt) {
  for (Milliseconds delay = 0ms; sleep_unless_stopped(stop_source_.get_token(), delay);
       delay = std::min<Milliseconds>(2 * delay + 50ms, 500ms)) {
    try {
      return attempt();
    } catch (const InputError&) {
      throw;
    } catch (const Error& error) {
      spdlog::warn("retrying: {}", error.what());
    }
  }
  throw_lost_leadership();
}

}  // namespace orbitwarp
