// etcd as a linearizable map whose answers can be late or lost.
#pragma once

#include <map>

#include "cluster/metadata/member/metadata_service.h"
#include "simulation/virtual_time.h"

namespace orbitwarp {

struct FakeEtcd {
  struct Entry : MetadataEntry {
    LeaseId lease = kNoLease;
  };
  struct Lease {
    std::chrono::seconds time_to_live;
    SteadyClock::time_point expiry_time;
  };

  std::map<std::string, Entry> entries;
  std::map<LeaseId, Lease> leases;
  Revision revision = 0;
  /// Called before the conditions of each transaction are tested.
  std::function<void(const Transaction&)> observe_transaction = [](const Transaction&) {};
  /// Selects transactions that are neither applied nor answered.
  std::function<bool(const Transaction&)> is_dropped = [](const Transaction&) { return false; };
  /// Called before each put.
  std::function<void(const Transaction::Put&)> observe_put;

  void expire_leases();
  TransactionResult apply_transaction(const Transaction& transaction);
};

/// One node's access to a FakeEtcd.
class FakeMetadata final : public MetadataCluster, private MetadataStore {
 public:
  FakeMetadata(FakeEtcd& etcd, MetadataStatus status, std::function<bool()> reaches_quorum)
      : etcd_(etcd), status_(std::move(status)), reaches_quorum_(std::move(reaches_quorum)) {}

  MetadataStore& get_store() override { return *this; }
  MetadataStatus get_status() const override { return status_; }
  void set_members(const std::vector<MemberAddress>& members,
                   const Transaction::Condition& /*fence*/) override {
    status_.members = members;
  }

 private:
  std::optional<MetadataEntry> get_entry(const std::string& key) override;
  std::vector<MetadataEntry> get_range(const std::string& prefix) override;
  TransactionResult commit_transaction(const Transaction& transaction) override;
  LeaseId grant_lease(std::chrono::seconds time_to_live) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

  /// Returns the result of `operation`, with the delays of a request around it.
  template <typename Operation>
  auto send_request(const Operation& operation);

  FakeEtcd& etcd_;
  MetadataStatus status_;
  const std::function<bool()> reaches_quorum_;
};

}  // namespace orbitwarp
