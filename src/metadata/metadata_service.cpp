#include "metadata/metadata_service.h"

#include <algorithm>
#include <future>

#include "metadata/etcd_store.h"
#include "metadata/member_supervisor.h"

namespace orbitwarp {
namespace {

void check_member_count(const std::vector<MemberAddress>& members) {
  if (members.size() != 1 && members.size() != 3) {
    throw Error("the metadata store needs 1 or 3 members, not {}", members.size());
  }
}

MemberOptions normalize_options(MemberOptions options) {
  check_member_count(options.initial_members);
  // etcd runs in another working directory.
  options.data_directory = std::filesystem::absolute(options.data_directory);
  options.credentials_directory = std::filesystem::absolute(options.credentials_directory);
  return options;
}

}  // namespace

struct MetadataService::Implementation {
  const MemberOptions options;
  EtcdInstance etcd{options};
  TermFence fence{options.data_directory / "term.json"};
  MemberExchange exchange{options, fence, etcd.get_snapshot_path()};
  EtcdGateway gateway{options.credentials_directory};
  EtcdStore store{gateway, [this] { return list_endpoints(); }};
  MemberSupervisor supervisor{options, etcd, exchange, gateway, store};

  /// This node comes first if it is a member, which saves a network round trip.
  std::vector<MemberAddress> list_endpoints() const {
    std::vector<MemberAddress> endpoints = list_participants(exchange.get_member_set());
    std::rotate(endpoints.begin(),
                std::ranges::find(endpoints, options.self.name, &MemberAddress::name),
                endpoints.end());
    return endpoints;
  }
};

MetadataService::MetadataService(MemberOptions options)
    : implementation_(new Implementation{normalize_options(std::move(options))}) {}

MetadataService::~MetadataService() = default;

MetadataStore& MetadataService::get_store() { return implementation_->store; }

Bytes MetadataService::handle_peer_request(ByteView request) {
  return implementation_->exchange.handle_request(request);
}

void MetadataService::admit_leader(const LeaderTerm& term) {
  if (implementation_->fence.admit_term(term)) return;
  throw MetadataUnavailableError(
      "{} follows a newer leader than that of etcd incarnation {}, revision {}",
      implementation_->options.self.name, term.lineage.incarnation, term.revision);
}

void MetadataService::store_leader_term() { implementation_->fence.store_term(); }

MetadataStatus MetadataService::get_status() const {
  return implementation_->supervisor.get_status();
}

void MetadataService::set_members(const std::vector<MemberAddress>& members,
                                  const Transaction::Condition& fence) {
  check_member_count(members);
  MemberExchange& exchange = implementation_->exchange;
  while (true) {
    const std::optional<MetadataEntry> entry = get_store().get_entry(kMemberSetKey);
    if (entry) exchange.adopt_member_set(decode_member_set(entry->value));
    const MemberSet current = exchange.get_member_set();
    if (std::ranges::is_permutation(current.members, members)) return;
    const std::optional<MetadataEntry> fence_entry = get_store().get_entry(fence.key);
    if ((fence_entry ? fence_entry->revision : kAbsentRevision) != fence.expected_revision)
      throw MetadataUnavailableError("the key {} has changed", fence.key);

    const MemberSet next{
        current.version + 1, members,
        current.previous_members.empty() ? current.members : current.previous_members,
        current.recovery_lineage};
    // The next iteration reads the outcome back.
    std::ignore = get_store().commit_transaction(
        {.conditions = {{kMemberSetKey, entry ? entry->revision : kAbsentRevision}, fence},
         .puts = {{kMemberSetKey, encode_member_set(next)}}});
  }
}

void MetadataService::force_recovery() {
  implementation_->exchange.survey_nodes();
  std::vector<std::future<bool>> probes;
  for (const MemberAddress& member : implementation_->list_endpoints()) {
    probes.push_back(std::async(std::launch::async, &EtcdMembership::has_quorum,
                                EtcdMembership(implementation_->gateway, member)));
  }
  if (std::ranges::any_of(probes, [](std::future<bool>& probe) { return probe.get(); })) {
    throw Error("the metadata store has a quorum and needs no recovery");
  }
  if (implementation_->exchange.broadcast_forced_recovery() == 0) {
    throw Error("no metadata member answers; start at least one");
  }
}

}  // namespace orbitwarp
