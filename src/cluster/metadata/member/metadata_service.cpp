#include "cluster/metadata/member/metadata_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "cluster/metadata/client/etcd_store.h"
#include "cluster/metadata/member/member_supervisor.h"

namespace orbitwarp {
namespace {

/// A member whose sessions fail this often during a forced recovery prevents it.
constexpr std::uint64_t kMaxSessionFailures = 5;
constexpr std::chrono::milliseconds kQuorumPollInterval{200};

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

  bool has_quorum() {
    std::vector<std::future<bool>> probes;
    for (const MemberAddress& member : list_endpoints()) {
      probes.push_back(std::async(std::launch::async, &EtcdMembership::has_quorum,
                                  EtcdMembership(gateway, member)));
    }
    return std::ranges::any_of(probes, [](std::future<bool>& probe) { return probe.get(); });
  }

  /// Removes the members of an unfinished change from Raft if they do not participate in `next`.
  /// They stop their etcd when they learn of it, so the quorum must not need them by then.
  void remove_abandoned_members(std::vector<MemberAddress> members, const MemberSet& next) {
    const std::vector<MemberAddress> participants = list_participants(next);
    std::erase_if(members, [&](const MemberAddress& member) {
      return contains_member(participants, member.name);
    });
    if (members.empty()) return;
    for (const MemberAddress& contact : participants) {
      EtcdMembership membership(gateway, contact);
      if (!membership.has_quorum()) continue;
      try {
        std::vector<RaftMember> abandoned = membership.list_members();
        std::erase_if(abandoned, [&](const RaftMember& member) {
          return !contains_peer_url(members, member.peer_url);
        });
        return membership.remove_members(std::move(abandoned), members);
      } catch (const Error& error) {
        throw MetadataUnavailableError("{}", error.what());
      }
    }
  }

  /// `initial_states` precede the forced recovery. Withdraws it, and throws Error, if it fails.
  void wait_for_recovery(MemberStates initial_states) {
    const auto deadline = std::chrono::steady_clock::now() + kForcedRecoveryDuration;
    for (; !has_quorum(); std::this_thread::sleep_for(kQuorumPollInterval)) {
      bool has_failed = std::chrono::steady_clock::now() > deadline;
      std::vector<std::string> descriptions;
      for (const auto& [name, state] : exchange.collect_states()) {
        const std::uint64_t initial_count = initial_states[name].failure_count;
        has_failed |= state.failure_count >= initial_count + kMaxSessionFailures;
        const std::string& cause =
            state.failure_count > initial_count ? state.last_failure : state.restore_obstacle;
        descriptions.push_back(cause.empty() ? name : fmt::format("{} ({})", name, cause));
      }
      if (!has_failed) continue;
      exchange.withdraw_forced_recovery();
      throw Error(
          "etcd has no quorum yet. The restore needs each member that answers: {}. Stop the node "
          "of any whose disk has failed, and repeat the command",
          fmt::join(descriptions, ", "));
    }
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

RestoreLeaseHolder& MetadataService::get_lease_holder() {
  return implementation_->exchange.get_lease_holder();
}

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
        current.recovery_lineage, current.earlier_recovery_ids};
    implementation_->remove_abandoned_members(current.members, next);
    // The next iteration reads the outcome back.
    std::ignore = get_store().commit_transaction(
        {.conditions = {{kMemberSetKey, entry ? entry->revision : kAbsentRevision}, fence},
         .puts = {{kMemberSetKey, encode_member_set(next)}}});
  }
}

void MetadataService::force_recovery(const std::vector<MemberAddress>& nodes) {
  MemberStates initial_states = implementation_->exchange.survey_nodes(/*includes_lease=*/false);
  if (implementation_->has_quorum()) {
    throw Error("the metadata store has a quorum and needs no recovery");
  }
  if (implementation_->exchange.broadcast_forced_recovery(nodes) == 0) {
    throw Error("no metadata member answers; start at least one");
  }
  implementation_->wait_for_recovery(std::move(initial_states));
}

}  // namespace orbitwarp
