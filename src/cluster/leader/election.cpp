#include "cluster/leader/election.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

constexpr std::chrono::seconds kLeaseTime = 7s;
constexpr Milliseconds kCampaignInterval = 250ms;
/// While there is a leader. Each read costs the etcd members milliseconds of CPU time, which delays
/// their workers.
constexpr Milliseconds kTermPollInterval = 1s;
/// Short enough that a paused leader shows as a halt within 3 seconds.
constexpr Milliseconds kStatusTimeout = 1s;

[[noreturn]] void throw_without_leader() {
  throw UnavailableError("the nodes are electing a leader, which needs two nodes");
}

}  // namespace

bool Election::register_node() {
  MetadataStore& store = host_.metadata.get_store();
  const std::string key = kNodeKeyPrefix + host_.self.name;
  const MetadataEntry entry = store.get_entry(key).value_or(MetadataEntry{key, own_record_});
  NodeRecord record = nlohmann::json::parse(entry.value);
  record.endpoint = get_endpoint(host_.self);
  if (record.membership == Membership::kRemoved) {
    spdlog::warn("this node was removed; `orbitwarp cluster undrain {}` admits it again",
                 record.name);
  }
  const Transaction registration{.conditions = {{key, entry.revision}},
                                 .puts = {{key, encode_json(record)}}};
  return store.commit_transaction(registration).outcome == TransactionOutcome::kCommitted;
}

void Election::campaign() {
  for (bool is_registered = false;;
       std::this_thread::sleep_for(known_leader_.load() ? kTermPollInterval : kCampaignInterval)) {
    try {
      is_registered = is_registered || register_node();
      const std::optional<MetadataEntry> leader = host_.metadata.get_store().get_entry(kLeaderKey);
      known_leader_ = leader ? std::make_shared<const NodeRecord>(
                                   nlohmann::json::parse(leader->value).get<NodeRecord>())
                             : nullptr;
      if (!leader && host_.metadata.get_status().is_voter) serve_term(kAbsentRevision);
      // The key of an earlier term of this node need not expire first.
      if (leader && leader->value == own_record_) serve_term(leader->revision);
    } catch (const MetadataUnavailableError&) {
      // The metadata service logs why.
    } catch (const std::exception& error) {
      spdlog::warn("election: {}", error.what());
    }
  }
}

void Election::serve_term(Revision expected_revision) {
  MetadataStore& store = host_.metadata.get_store();
  const LeaseId lease = store.grant_lease(kLeaseTime);
  const TransactionResult election =
      store.commit_transaction({.conditions = {{kLeaderKey, expected_revision}},
                                .puts = {{kLeaderKey, own_record_, lease}},
                                .deleted_keys = {kLeaderReadyKey}});
  if (election.outcome == TransactionOutcome::kCommitted) {
    spdlog::info("this node is the leader");
    holds_lease_ = true;
    const std::jthread lease_keeper(std::bind_front(&Election::keep_lease, this), lease);
    const auto leader = std::make_shared<Leader>(host_, election.revision);
    leader_ = leader;
    const Transaction announcement{.puts = {{kLeaderReadyKey, own_record_, lease}}};
    for (bool is_announced = false; holds_lease_ && !leader->has_lost_leadership();
         std::this_thread::sleep_for(kTermPollInterval)) {
      try {
        is_announced = is_announced || store.commit_transaction(announcement).outcome ==
                                           TransactionOutcome::kCommitted;
        leader->refresh_nodes();
        leader->add_metadata_members();
      } catch (const std::exception& error) {
        spdlog::warn("leader: {}", error.what());
      }
    }
    spdlog::warn("this node is no longer the leader");
    leader_.store(nullptr);
    leader->stop();
  }
  store.revoke_lease(lease);
}

/// The lease only limits how long a dead leader blocks the others. Safety rests on revisions.
void Election::keep_lease(const std::stop_token& stop_token, LeaseId lease) {
  SteadyClock::time_point renewal_time = SteadyClock::now();
  while (holds_lease_ && sleep_unless_stopped(stop_token, 1s)) {
    try {
      holds_lease_ = host_.metadata.get_store().renew_lease(lease);
      renewal_time = SteadyClock::now();
    } catch (const std::exception&) {
      holds_lease_ = !has_elapsed(renewal_time, kLossTimeout);
    }
  }
}

nlohmann::json Election::route_request(const RequestEnvelope& request) {
  if (const std::shared_ptr<Leader> leader = leader_) return leader->handle_request(request);
  const std::shared_ptr<const NodeRecord> leader = known_leader_;
  if (!leader || request.is_forwarded) throw_without_leader();
  RunStatusRequest status_request;
  if (request.method == RunStatusRequest::kMethod) request.body.get_to(status_request);
  try {
    return clients_.get_client(leader->endpoint)
        .call_envelope({request.method, request.body, request.attachment, /*is_forwarded=*/true},
                       status_request.run_id ? kStatusTimeout + status_request.get_max_wait()
                                             : kRequestTimeout);
  } catch (const UnavailableError&) {
    if (!status_request.run_id) throw;
    return std::vector{get_status_without_leader(*status_request.run_id, *leader)};
  }
}

RunStatus Election::get_status_without_leader(const std::string& run_id, const NodeRecord& leader) {
  MetadataStore& store = host_.metadata.get_store();
  const std::optional<MetadataEntry> ready = store.get_entry(kLeaderReadyKey);
  if (!ready || ready->value != encode_json(leader)) throw_without_leader();
  const std::optional<MetadataEntry> stored = store.get_entry(kRunKeyPrefix + run_id);
  if (!stored) throw_without_leader();
  const RunRecord record = decode_run_record(stored->value);
  if (record.is_deleted) throw InputError("there is no run \"{}\"", record.id);
  // The leader may have stopped before the markers, without which the time must not be reported.
  std::vector<NodeState> targets;
  for (const MemberAddress& node : host_.cluster.nodes) {
    if (node.name != leader.name) targets.push_back({{node.name, get_endpoint(node)}});
  }
  std::ranges::rotate(targets, std::ranges::find(targets, host_.self.name, &NodeState::name));
  targets.push_back({leader});
  std::size_t marker_count = 0;
  for (auto node = targets.begin(); marker_count < kCopyCount; ++node) {
    if (node == targets.end()) throw_without_leader();
    try {
      clients_.get_client(node->endpoint).call_method(StoreMarkerRequest{record}, kStatusTimeout);
      ++marker_count;
    } catch (const Error&) {
      // The next node is tried.
    }
  }
  RunStatus status = record.get_status();
  if (record.needs_execution())
    status.reason = fmt::format("the coordinator on {} is silent", leader.name);
  return status;
}

}  // namespace orbitwarp
