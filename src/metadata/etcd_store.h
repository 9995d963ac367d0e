// MetadataStore on etcd, with failover between the members.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "metadata/etcd_gateway.h"
#include "metadata/metadata_store.h"

namespace orbitwarp {

class EtcdStore final : public MetadataStore {
 public:
  using MemberProvider = std::function<std::vector<MemberAddress>()>;

  /// `get_members` is called for every request, from any thread.
  EtcdStore(EtcdGateway& gateway, MemberProvider get_members)
      : gateway_(gateway), get_members_(std::move(get_members)) {}

  std::optional<MetadataEntry> get_entry(const std::string& key) override;
  std::vector<MetadataEntry> get_range(const std::string& prefix) override;
  TransactionResult commit_transaction(const Transaction& transaction) override;
  LeaseId grant_lease(std::chrono::seconds time_to_live) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

 private:
  struct CallResult {
    /// Of the last attempt. Never kRejected, which throws.
    EtcdReply reply;
    bool has_unknown_attempt = false;
  };

  /// Tries the members in turn until one answers or the call times out. Continues after an attempt
  /// with an unknown outcome only if `is_idempotent`.
  CallResult call_with_failover(const std::string& method, const nlohmann::json& request,
                                bool is_idempotent);

  /// Returns the body of the answer, or throws MetadataUnavailableError.
  nlohmann::json call_idempotent(const std::string& method, const nlohmann::json& request);

  /// Appends the entries of the answer to `entries`, and returns its body.
  nlohmann::json read_range(const nlohmann::json& request, std::vector<MetadataEntry>& entries);

  EtcdGateway& gateway_;
  const MemberProvider get_members_;
  /// The index of the member that answered last, or of the next one if that answer was slow.
  std::atomic<std::size_t> preferred_index_ = 0;
  /// The member that last timed out. A slow answer does not make it the preferred one.
  std::atomic<std::size_t> failed_index_ = SIZE_MAX;
  /// A moving average, which extends the timeouts under load. An attempt that times out costs a new
  /// TLS handshake, and so adds to that load.
  std::atomic<std::chrono::milliseconds> answer_time_{};

  std::mutex mutex_;
  /// By etcd cluster id. A lower revision in a later read proves that etcd lost writes.
  std::map<std::string, Revision> highest_revisions_;
};

}  // namespace orbitwarp
