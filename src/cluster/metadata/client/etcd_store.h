// MetadataStore on etcd, with failover between the members.
#pragma once

#include <functional>
#include <mutex>

#include "cluster/metadata/client/etcd_failover.h"
#include "cluster/metadata/client/metadata_store.h"

namespace orbitwarp {

class EtcdStore final : public MetadataStore {
 public:
  using MemberProvider = std::function<std::vector<MemberAddress>()>;

  /// `get_members` is called for every request, from any thread.
  EtcdStore(EtcdGateway& gateway, MemberProvider get_members)
      : failover_(gateway), get_members_(std::move(get_members)) {}

  std::optional<MetadataEntry> get_entry(const std::string& key) override;
  std::vector<MetadataEntry> get_range(const std::string& prefix) override;
  TransactionResult commit_transaction(const Transaction& transaction) override;
  LeaseId grant_lease(std::chrono::seconds time_to_live) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

 private:
  using CallResult = EtcdFailover::Result;

  CallResult call_with_failover(const std::string& method, const nlohmann::json& request,
                                bool is_idempotent);

  /// Returns the body of the answer, or throws MetadataUnavailableError.
  nlohmann::json call_idempotent(const std::string& method, const nlohmann::json& request);

  /// Appends the entries of the answer to `entries`, and returns its body.
  nlohmann::json read_range(const nlohmann::json& request, std::vector<MetadataEntry>& entries);

  EtcdFailover failover_;
  const MemberProvider get_members_;

  std::mutex mutex_;
  /// By etcd cluster id. A lower revision in a later read proves that etcd lost writes.
  std::map<std::string, Revision> highest_revisions_;
};

}  // namespace orbitwarp
