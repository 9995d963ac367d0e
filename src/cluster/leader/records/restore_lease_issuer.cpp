#include "cluster/leader/records/restore_lease_issuer.h"

#include "cluster/leader/copy_writer.h"
#include "cluster/metadata/member/member_state.h"
#include "cluster/protocol/restore_lease_requests.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kRenewalInterval = 1s;
constexpr std::size_t kConcurrentWriteCount = 8;

/// For a lease that has started by now. The margin covers the different rates of the clocks.
SteadyClock::time_point compute_expiry_time() {
  return SteadyClock::now() + kRestoreLeaseDuration + 1s;
}

/// Returns once one of `targets` has executed `request`, with its NodeReport::store_version.
template <typename Request>
std::uint64_t call_any_node(NodeDirectory& nodes, const std::vector<NodeState>& targets,
                            const Request& request) {
  const auto store_version = std::make_shared<std::atomic<std::uint64_t>>();
  const auto call_target = [&nodes, request, store_version](const NodeRecord& node) {
    *store_version = nodes.write_to_node(node, request);
  };
  try {
    store_copies(nodes, {targets.begin(), targets.end()}, 1, kWriteHedgeDelay, call_target);
    return *store_version;
  } catch (const Error& error) {
    throw UnavailableError("only etcd members have the latest changes: {}", error.what());
  }
}

}  // namespace

RestoreLeaseIssuer::RestoreLeaseIssuer(const LeaderContext& leader, FencedStore& store,
                                       const MetadataCluster& metadata)
    : leader_(leader),
      store_(store),
      metadata_(metadata),
      expiry_time_(leader.nodes.count_nodes() < kMinNodeCount ? SteadyClock::time_point()
                                                              : compute_expiry_time()),
      thread_("restore lease", kRenewalInterval,
              [this](const std::stop_token&) { renew_lease(); }) {}

std::vector<NodeState> RestoreLeaseIssuer::list_holders() const {
  const MetadataStatus metadata = metadata_.get_status();
  std::vector<NodeState> nodes = leader_.nodes.list_nodes();
  std::erase_if(nodes, [&](const NodeState& node) {
    return contains_member(metadata.members, node.name) ||
           contains_member(metadata.previous_members, node.name);
  });
  return nodes;
}

std::vector<NodeState> RestoreLeaseIssuer::rank_holders() const {
  std::vector<NodeState> nodes = list_holders();
  std::erase_if(nodes, [](const NodeState& node) { return !node.is_up(); });
  std::ranges::stable_sort(nodes, {}, &NodeState::slow_until_time);
  return nodes;
}

void RestoreLeaseIssuer::store_external_markers() {
  // A node may have been removed, have become a member or have lost its disk since it stored one.
  RunTable::StoreVersions store_versions;
  for (const NodeState& holder : list_holders()) {
    if (holder.report) store_versions.insert(holder.report->store_version);
  }
  const std::vector<RunRecord> records = leader_.runs.list_records_without_marker(store_versions);
  if (records.empty()) return;
  const std::vector<NodeState> holders = rank_holders();
  for_each_concurrently(records, kConcurrentWriteCount, [&](const RunRecord& record) {
    leader_.runs.record_marker_location(
        record, call_any_node(leader_.nodes, holders, StoreMarkerRequest{record}));
  });
}

void RestoreLeaseIssuer::confirm_writes(bool has_changed_nodes) {
  const SteadyClock::time_point expiry_time = expiry_time_;
  if (expiry_time == SteadyClock::time_point()) return;
  // If the quorum has outlasted the lease, no restore can rely on that lease.
  if (SteadyClock::now() > expiry_time) return store_.confirm_leadership();
  // The first attempt fails if a later record of a run has reached the holders meanwhile.
  for (int attempt = 0; attempt < 2 && !has_changed_nodes; ++attempt) {
    try {
      return store_external_markers();
    } catch (const UnavailableError&) {
      // A revocation needs no disk.
    }
  }
  // A restore needs the lease of every holder, and the next renewal covers all earlier writes.
  call_any_node(leader_.nodes, rank_holders(), RevokeLeaseRequest());
}

void RestoreLeaseIssuer::renew_lease() {
  NodeDirectory& nodes = leader_.nodes;
  const std::vector<NodeState> holders = list_holders();
  if (nodes.count_nodes() < kMinNodeCount || !std::ranges::all_of(holders, &NodeState::is_up))
    return;
  // If this fails, the lease must expire, so that clients get answers again.
  store_external_markers();
  std::vector<LeaseRenewal> renewals(holders.size());
  const auto get_renewal = [&](const NodeState& holder) -> LeaseRenewal& {
    return renewals[&holder - holders.data()];
  };
  for_each_concurrently(holders, kMaxConcurrentCallCount, [&](const NodeState& holder) {
    get_renewal(holder) =
        nodes.call_node(holder.endpoint, BeginLeaseRenewalRequest(), kHeartbeatTimeout);
  });
  // The lease has then started before the term of the next leader.
  store_.confirm_leadership();
  expiry_time_ = compute_expiry_time();
  // These are the changes that clients may have seen while the previous lease had expired.
  store_external_markers();
  RestoreLeaseContent content{holders.size()};
  for (const std::string& prefix : {kNodeKeyPrefix, kRecoveriesKey}) {
    for (const MetadataEntry& entry : store_.get_store().get_range(prefix))
      content.values[entry.key] = entry.value;
  }
  // The content grows with the node count, so sending it each time would take quadratic traffic.
  const std::uint64_t content_hash = content.compute_hash();
  for_each_concurrently(holders, kMaxConcurrentCallCount, [&](const NodeState& holder) {
    FinishLeaseRenewalRequest request{get_renewal(holder).token};
    if (get_renewal(holder).content_hash != content_hash) request.content = content;
    nodes.call_node(holder.endpoint, request, kHeartbeatTimeout);
  });
}

}  // namespace orbitwarp
