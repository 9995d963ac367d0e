#include "simulation/fake_metadata.h"

#include <nlohmann/json.hpp>

namespace orbitwarp {

void FakeEtcd::expire_leases() {
  std::erase_if(leases, [&](const auto& lease) {
    if (lease.second.expiry_time > SteadyClock::now()) return false;
    std::erase_if(entries, [&](const auto& entry) { return entry.second.lease == lease.first; });
    return true;
  });
}

TransactionResult FakeEtcd::apply_transaction(const Transaction& transaction) {
  observe_transaction(transaction);
  for (const auto& [key, expected_revision] : transaction.conditions) {
    if ((entries.contains(key) ? entries.at(key).revision : kAbsentRevision) != expected_revision)
      return {TransactionOutcome::kConflict};
  }
  for (const Transaction::Put& put : transaction.puts) {
    if (put.lease != kNoLease && !leases.contains(put.lease))
      return {TransactionOutcome::kConflict};
  }
  ++revision;
  for (const Transaction::Put& put : transaction.puts) {
    observe_put(put);
    entries[put.key] = {{put.key, put.value, revision}, put.lease};
  }
  for (const std::string& key : transaction.deleted_keys) entries.erase(key);
  return {TransactionOutcome::kCommitted, revision};
}

template <typename Operation>
auto FakeMetadata::send_request(const Operation& operation) {
  sleep_for(draw_duration(4ms));
  for (int attempt = 0; !reaches_quorum_(); ++attempt) {
    if (attempt == 10) throw MetadataUnavailableError("no metadata member with a quorum answers");
    sleep_for(500ms);
  }
  etcd_.expire_leases();
  auto result = operation();
  sleep_for(draw_duration(4ms));
  return result;
}

std::optional<MetadataEntry> FakeMetadata::get_entry(const std::string& key) {
  return send_request([&]() -> std::optional<MetadataEntry> {
    if (etcd_.entries.contains(key)) return etcd_.entries.at(key);
    if (key == kLineageKey) return MetadataEntry{key, nlohmann::json(Lineage()).dump()};
    return std::nullopt;
  });
}

std::vector<MetadataEntry> FakeMetadata::get_range(const std::string& prefix) {
  return send_request([&] {
    std::vector<MetadataEntry> range;
    for (const auto& [key, entry] : etcd_.entries) {
      if (key.starts_with(prefix)) range.push_back(entry);
    }
    return range;
  });
}

TransactionResult FakeMetadata::commit_transaction(const Transaction& transaction) {
  return send_request([&] {
    // One request in 50 is lost, and one answer in 50.
    if (draw_index(50) == 0 || etcd_.is_dropped(transaction)) return TransactionResult();
    const TransactionResult result = etcd_.apply_transaction(transaction);
    return draw_index(50) == 0 ? TransactionResult() : result;
  });
}

LeaseId FakeMetadata::grant_lease(std::chrono::seconds time_to_live) {
  return send_request([&] {
    etcd_.leases[++etcd_.revision] = {time_to_live, SteadyClock::now() + time_to_live};
    return etcd_.revision;
  });
}

bool FakeMetadata::renew_lease(LeaseId lease) {
  return send_request([&] {
    if (!etcd_.leases.contains(lease)) return false;
    etcd_.leases.at(lease).expiry_time = SteadyClock::now() + etcd_.leases.at(lease).time_to_live;
    return true;
  });
}

void FakeMetadata::revoke_lease(LeaseId lease) {
  send_request([&] { return etcd_.leases[lease] = {}; });
}

}  // namespace orbitwarp
