#include "cluster/leader/election.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/leader.h"
#include "cluster/leader/leader_transport.h"
#include "cluster/metadata/member/member_state.h"

namespace orbitwarp {
namespace {

constexpr std::chrono::seconds kLeaseTime = 7s;
/// Each read costs the etcd members milliseconds of CPU time, which delays their workers.
constexpr Milliseconds kPollInterval = 500ms;
/// A leader that reaches etcd deletes a challenge within kPollInterval.
constexpr Milliseconds kChallengeTimeout = 3 * kPollInterval;
/// Short enough that a paused leader shows as a halt within 3 seconds.
constexpr Milliseconds kStatusTimeout = 1s;
/// A busy machine can miss a single probe.
constexpr int kMaxUnreachableCount = 3;
/// A further round of probes can still withdraw the offer that follows.
constexpr int kMaxIsolatedCount = 2;
constexpr Milliseconds kIsolationCheckInterval = 2s;
/// Exceeds a jumbo frame, so that a probe fails on a link that drops only large packets.
constexpr std::size_t kProbePaddingBytes = 10'000;
/// One answer suffices, so a large cluster first probes this many nodes.
constexpr std::size_t kProbeSampleSize = 4;
/// Covers three attempts of a write.
constexpr Milliseconds kMaxWriteDuration = 6s;

struct LeaderEntries {
  std::optional<MetadataEntry> leader;
  std::optional<MetadataEntry> challenge;
};

LeaderEntries read_leader_entries(MetadataStore& store) {
  LeaderEntries entries;
  // kLeaderKey is a prefix of kLeaderChallengeKey.
  for (const MetadataEntry& entry : store.get_range(kLeaderKey)) {
    if (entry.key == kLeaderKey) entries.leader = entry;
    if (entry.key == kLeaderChallengeKey) entries.challenge = entry;
  }
  return entries;
}

[[noreturn]] void throw_without_leader() {
  throw UnavailableError("the nodes are electing a leader, which needs two nodes");
}

}  // namespace

Election::Election(LeaderHost host)
    : host_(std::move(host)),
      thread_("election", kPollInterval / 2, std::bind_front(&Election::campaign, this)) {}

LeaderHost Election::create_leader_host() const {
  LeaderHost host = host_;
  host.create_transport = [this] {
    return std::make_unique<LeaderTransport>(host_.create_transport(), term_);
  };
  return host;
}

void Election::check_previous_endpoint(const Endpoint& endpoint) {
  const DescribeNodeRequest request{host_.self.name};
  if (!transport_->is_node_reachable(request.name, endpoint)) return;
  // Both endpoints may belong to this process.
  if (transport_->call_method(endpoint, request, kHeartbeatTimeout).store_version ==
      transport_->call_method(get_endpoint(host_.self), request, kHeartbeatTimeout).store_version)
    return;
  // A process that had the name first gets it back once the other one stops.
  has_name_conflict_ = registered_revision_ == kAbsentRevision;
  throw Error("{}", describe_name_conflict(request.name, endpoint.host, endpoint.port));
}

bool Election::register_node() {
  if (has_name_conflict_) return false;
  if (!store_.get_entry(kLineageKey))
    throw Error("the cluster's etcd belongs to an earlier release; upgrade all nodes together");
  const std::string key = kNodeKeyPrefix + host_.self.name;
  const MetadataEntry entry = store_.get_entry(key).value_or(MetadataEntry{key, own_record_});
  NodeRecord record = nlohmann::json::parse(entry.value);
  if (record.endpoint != get_endpoint(host_.self)) check_previous_endpoint(record.endpoint);
  record.endpoint = get_endpoint(host_.self);
  if (record.membership == Membership::kRemoved) {
    spdlog::warn("this node was removed; `orbitwarp cluster undrain {}` admits it again",
                 record.name);
  }
  if (entry.revision != kAbsentRevision && entry.value == encode_json(record)) return true;
  const Transaction registration{.conditions = {{key, entry.revision}},
                                 .puts = {{key, encode_json(record)}}};
  return store_.commit_transaction(registration).outcome == TransactionOutcome::kCommitted;
}

void Election::campaign(const std::stop_token& stop_token) {
  if (host_.metadata.get_status().has_unconfirmed_address) return;
  const bool is_voter =
      host_.metadata.get_status().is_voter && SteadyClock::now() >= next_candidacy_time_.load();
  // The probe is first, so that it overlaps etcd's own election if that node also led etcd.
  const std::shared_ptr<const NodeRecord> probed = known_leader_;
  NodeNames unreachable_nodes;
  if (is_voter && probed && !transport_->is_node_reachable(probed->name, probed->endpoint))
    unreachable_nodes.insert(probed->name);
  const std::optional<MetadataEntry> entry = refresh_known_leader();
  if (!entry || registered_revision_ != entry->revision) {
    if (!register_node()) return;
    registered_revision_ = entry ? entry->revision : kAbsentRevision;
  }
  if (!entry) {
    if (is_voter) serve_term(stop_token, {{kLeaderKey, kAbsentRevision}}, unreachable_nodes);
    return;
  }
  const NodeRecord leader = nlohmann::json::parse(entry->value);
  if (entry->value == own_record_) {
    // The key of an earlier term of this node need not expire first.
    if (SteadyClock::now() >= next_candidacy_time_.load())
      serve_term(stop_token, {{kLeaderKey, entry->revision}});
  } else if (is_voter && is_term_offered_) {
    accept_offer(stop_token, *entry);
  } else if (unreachable_nodes.contains(leader.name)) {
    challenge_leader(stop_token, leader.name, entry->revision);
    // If another node has won, requests must not wait for a further probe of the old leader.
    refresh_known_leader();
  } else {
    sleep_unless_stopped(stop_token, is_voter ? kPollInterval / 2
                                              : get_etcd_poll_interval(3 * kPollInterval / 2,
                                                                       host_.cluster.nodes.size()));
  }
}

void Election::challenge_leader(const std::stop_token& stop_token, const std::string& leader_name,
                                Revision leader_revision) {
  // If this fails, another node's challenge serves as well.
  std::ignore = store_.commit_transaction(
      {.conditions = {{kLeaderKey, leader_revision}, {kLeaderChallengeKey, kAbsentRevision}},
       .puts = {{kLeaderChallengeKey, own_record_}}});
  const std::optional<MetadataEntry> challenge = store_.get_entry(kLeaderChallengeKey);
  if (!challenge || nlohmann::json::parse(challenge->value).at("name") == leader_name) return;
  NodeNames unreachable_nodes = find_unreachable_nodes(stop_token);
  unreachable_nodes.insert(leader_name);
  if (stop_token.stop_requested()) return;
  serve_term(stop_token,
             {{kLeaderKey, leader_revision}, {kLeaderChallengeKey, challenge->revision}},
             unreachable_nodes);
}

void Election::accept_offer(const std::stop_token& stop_token, const MetadataEntry& leader) {
  const std::optional<MetadataEntry> offer = store_.get_entry(kLeaderChallengeKey);
  if (!offer) return;
  // A leader whose fault has ended deletes its offer meanwhile.
  bool has_answer = false;
  NodeNames unreachable_nodes;
  run_concurrently(2, [&](std::size_t index) {
    if (index == 0) has_answer = reaches_other_node(*transport_, kHeartbeatTimeout);
    if (index == 1) unreachable_nodes = find_unreachable_nodes(stop_token);
  });
  if (!has_answer || stop_token.stop_requested()) return;
  serve_term(stop_token, {{kLeaderKey, leader.revision}, {kLeaderChallengeKey, offer->revision}},
             unreachable_nodes);
}

NodeNames Election::find_unreachable_nodes(const std::stop_token& stop_token) {
  NodeEndpoints nodes;
  for (const MemberAddress& node : host_.cluster.nodes) nodes[node.name] = get_endpoint(node);
  NodeNames names;
  run_concurrently(2, [&](std::size_t index) {
    if (index == 0) names = transport_->find_unreachable_nodes(nodes);
    if (index == 1) sleep_unless_stopped(stop_token, kChallengeTimeout);
  });
  return names;
}

std::optional<MetadataEntry> Election::refresh_known_leader() {
  const auto [entry, challenge] = read_leader_entries(store_);
  is_term_offered_ = entry && challenge && challenge->value == entry->value;
  set_known_leader(entry ? std::make_shared<const NodeRecord>(
                               nlohmann::json::parse(entry->value).get<NodeRecord>())
                         : nullptr);
  return entry;
}

void Election::set_known_leader(const std::shared_ptr<const NodeRecord>& leader) {
  const std::shared_ptr<const NodeRecord> previous = known_leader_.exchange(leader);
  if (previous && (!leader || leader->name != previous->name))
    transport_->cancel_calls(previous->endpoint);
}

std::optional<Revision> Election::commit_election(const Transaction& election) {
  for (bool has_unknown_attempt = false;; has_unknown_attempt = true) {
    const TransactionResult result = store_.commit_transaction(election);
    if (result.outcome == TransactionOutcome::kCommitted) return result.revision;
    if (result.outcome == TransactionOutcome::kConflict) return std::nullopt;
    // Aborting the election would cost another probe and another challenge.
    const std::optional<MetadataEntry> entry = store_.get_entry(kLeaderKey);
    if (entry && entry->value == own_record_ &&
        entry->revision != election.conditions.front().expected_revision)
      return entry->revision;
    if (has_unknown_attempt) return std::nullopt;
  }
}

void Election::serve_term(const std::stop_token& stop_token,
                          std::vector<Transaction::Condition> conditions,
                          const NodeNames& unreachable_nodes) {
  const std::optional<MetadataEntry> lineage = store_.get_entry(kLineageKey);
  conditions.push_back({kLineageKey, lineage ? lineage->revision : kAbsentRevision});
  const LeaseId lease = store_.grant_lease(kLeaseTime);
  const std::optional<Revision> revision =
      commit_election({.conditions = std::move(conditions),
                       .puts = {{kLeaderKey, own_record_, lease}},
                       .deleted_keys = {kLeaderReadyKey, kLeaderChallengeKey}});
  if (revision) {
    spdlog::info("this node is the leader");
    term_ = {lineage ? nlohmann::json::parse(lineage->value).get<Lineage>() : Lineage(), *revision};
    set_known_leader(nullptr);
    host_leader(stop_token, lease, *revision, unreachable_nodes);
    spdlog::warn("this node is no longer the leader");
  }
  store_.revoke_lease(lease);
}

void Election::host_leader(const std::stop_token& stop_token, LeaseId lease, Revision revision,
                           const NodeNames& unreachable_nodes) {
  holds_term_ = true;
  isolated_count_ = 0;
  const std::stop_callback on_stop(stop_token, [this] { holds_term_ = false; });
  const Thread term_thread(
      [&](const std::stop_token& token) { defend_term(token, lease, revision); });
  const Thread reachability_thread(std::bind_front(&Election::monitor_reachability, this));
  const Thread isolation_thread(std::bind_front(&Election::monitor_isolation, this));
  const auto leader = std::make_shared<Leader>(leader_host_, revision, unreachable_nodes);
  leader_ = leader;
  const Transaction announcement{.conditions = {{kLeaderKey, revision}},
                                 .puts = {{kLeaderReadyKey, own_record_, lease}}};
  for (bool is_announced = false; holds_term_ && !leader->has_lost_leadership();
       sleep_unless_stopped(stop_token, 2 * kPollInterval)) {
    try {
      is_announced = is_announced || store_.commit_transaction(announcement).outcome ==
                                         TransactionOutcome::kCommitted;
      leader->refresh_nodes();
      leader->add_metadata_members();
    } catch (const std::exception& error) {
      spdlog::warn("leader: {}", error.what());
    }
  }
  leader_.store(nullptr);
  leader->stop();
}

void Election::defend_term(const std::stop_token& stop_token, LeaseId lease, Revision revision) {
  SteadyClock::time_point renewal_time = SteadyClock::now();
  // Another leader's writes would fare no better while etcd is slow or down.
  SteadyClock::time_point responsive_since = renewal_time;
  while (holds_term_ && sleep_unless_stopped(stop_token, kPollInterval)) {
    const SteadyClock::time_point request_time = SteadyClock::now();
    try {
      if (!store_.renew_lease(lease)) holds_term_ = false;
      renewal_time = SteadyClock::now();
      const auto [leader, challenge] = read_leader_entries(store_);
      if (leader && leader->revision != revision) holds_term_ = false;
      if (has_elapsed(request_time, kChallengeTimeout)) responsive_since = SteadyClock::now();
      const bool offers_term =
          isolated_count_ >= kMaxIsolatedCount || has_stalled_write(responsive_since);
      if (offers_term && !(challenge && challenge->value == own_record_)) {
        std::ignore = store_.commit_transaction(
            {.conditions = {{kLeaderKey, revision}}, .puts = {{kLeaderChallengeKey, own_record_}}});
      } else if (challenge && !offers_term) {
        is_challenged_ = true;
        std::ignore = store_.commit_transaction(
            {.conditions = {{kLeaderKey, revision}}, .deleted_keys = {kLeaderChallengeKey}});
      }
    } catch (const std::exception&) {
      responsive_since = SteadyClock::now();
      if (has_elapsed(renewal_time, kLossTimeout)) holds_term_ = false;
    }
  }
}

bool Election::has_stalled_write(SteadyClock::time_point since) const {
  const std::shared_ptr<Leader> leader = leader_;
  const std::optional write_time = leader ? leader->get_oldest_write_time() : std::nullopt;
  return write_time && has_elapsed(std::max(*write_time, since), kMaxWriteDuration);
}

bool Election::is_unreachable() {
  const std::vector<NodeRecord> nodes = read_node_records(store_);
  const ProbeNodeRequest request{.targets = {{host_.self.name, get_endpoint(host_.self)}}};
  std::atomic<std::size_t> success_count = 0;
  std::atomic<std::size_t> failure_count = 0;
  run_concurrently(nodes.size(), [&](std::size_t index) {
    if (nodes[index].name == host_.self.name) return;
    try {
      const bool is_reached =
          transport_->call_method(nodes[index].endpoint, request, 2 * kHeartbeatTimeout).empty();
      ++(is_reached ? success_count : failure_count);
    } catch (const Error&) {
      // A node that is down could not take over.
    }
  });
  return failure_count >= kCopyCount && failure_count > success_count;
}

void Election::monitor_reachability(const std::stop_token& stop_token) {
  for (int count = 0; count < kMaxUnreachableCount;) {
    if (!sleep_unless_stopped(stop_token, kPollInterval)) return;
    try {
      if (is_challenged_.exchange(false) || count > 0) count = is_unreachable() ? count + 1 : 0;
    } catch (const std::exception&) {
      // Without etcd, defend_term ends the term.
    }
  }
  next_candidacy_time_ = SteadyClock::now() + 2 * kLeaseTime;
  holds_term_ = false;
  // This comes last, since the log may be on a disk that hangs.
  spdlog::warn("this node resigns as the leader, because the other nodes get no answer from it");
}

bool Election::reaches_other_node(NodeTransport& transport, Milliseconds timeout) {
  std::vector<NodeRecord> nodes = read_node_records(store_);
  std::erase_if(nodes, [&](const NodeRecord& node) { return node.name == host_.self.name; });
  std::atomic<bool> has_answer = false;
  const auto probe_nodes = [&](std::size_t node_count, Milliseconds probe_timeout) {
    run_concurrently(node_count, [&](std::size_t index) {
      try {
        const DescribeNodeRequest request{nodes[index].name, std::string(kProbePaddingBytes, ' ')};
        transport.call_method(nodes[index].endpoint, request, probe_timeout);
        has_answer = true;
        isolated_count_ = 0;
      } catch (const Error&) {
        // Another node may answer.
      }
    });
  };
  if (nodes.size() > 2 * kProbeSampleSize) probe_nodes(kProbeSampleSize, timeout / 4);
  if (!has_answer) probe_nodes(nodes.size(), timeout);
  return has_answer;
}

void Election::monitor_isolation(const std::stop_token& stop_token) {
  // The end of the term must not wait for the probe of a silent node.
  const std::unique_ptr<NodeTransport> transport = host_.create_transport();
  const std::stop_callback on_stop(stop_token, [&] { transport->shut_down(); });
  while (sleep_unless_stopped(stop_token,
                              isolated_count_ > 0 ? kPollInterval : kIsolationCheckInterval)) {
    try {
      // Only another member of etcd could lead.
      if (host_.metadata.get_status().members.size() == 1) {
        isolated_count_ = 0;
      } else if (!reaches_other_node(*transport, kHeartbeatTimeout) &&
                 !stop_token.stop_requested() && ++isolated_count_ == kMaxIsolatedCount) {
        spdlog::warn("this node offers its term as the leader, because it reaches no other node");
      }
    } catch (const std::exception&) {
      // Without etcd, defend_term ends the term.
    }
  }
}

nlohmann::json Election::route_request(const RequestEnvelope& request) {
  if (const std::shared_ptr<Leader> leader = leader_) return leader->handle_request(request);
  const std::shared_ptr<const NodeRecord> leader = known_leader_;
  if (!leader || request.is_forwarded) throw_without_leader();
  RunStatusRequest status_request;
  if (request.method == RunStatusRequest::kMethod) request.body.get_to(status_request);
  const Milliseconds status_timeout = kStatusTimeout + status_request.get_max_wait();
  const SteadyClock::time_point status_deadline = SteadyClock::now() + status_timeout;
  try {
    return transport_->call_envelope(
        leader->endpoint, {request.method, request.body, request.attachment, /*is_forwarded=*/true},
        status_request.run_id ? status_timeout
                              : kRequestTimeout + get_max_upload_duration(request));
  } catch (const UnavailableError&) {
    if (!status_request.run_id) throw;
    // The client asks further nodes meanwhile, and those may reach the leader.
    const auto delay = std::chrono::ceil<Milliseconds>(status_deadline - SteadyClock::now());
    if (delay > 0ms) sleep_unless_stopped({}, delay);
    return std::vector{get_status_without_leader(*status_request.run_id, *leader)};
  }
}

RunRecord Election::read_previous_commit(const RunRecord& record,
                                         const std::vector<NodeRecord>& nodes) {
  // A prefix of the id precedes it.
  const ListMarkersRequest request{record.id.substr(0, record.id.size() - 1)};
  RunRecord newest;
  for (const NodeRecord& node : nodes) {
    std::vector<RunRecord> markers =
        transport_->call_method(node.endpoint, request, kStatusTimeout);
    // A node removes a marker once its history has the record.
    std::ranges::move(
        transport_->call_method(node.endpoint, QueryHistoryRequest{.run_ids = {record.id}},
                                kStatusTimeout),
        std::back_inserter(markers));
    for (const RunRecord& marker : markers) {
      if (marker.id == record.id && marker.is_newer_than(newest)) newest = marker;
    }
  }
  if (newest.id.empty() || newest.committed_ns >= record.committed_ns ||
      record.end_state == RunState::kCancelled || record.is_deleted || newest.is_deleted)
    throw_without_leader();
  return newest;
}

RunStatus Election::get_status_without_leader(const std::string& run_id, const NodeRecord& leader) {
  const std::optional<MetadataEntry> ready = store_.get_entry(kLeaderReadyKey);
  if (!ready || ready->value != encode_json(leader)) throw_without_leader();
  const std::optional<MetadataEntry> stored = store_.get_entry(kRunKeyPrefix + run_id);
  if (!stored) throw_without_leader();
  RunRecord record = decode_run_record(stored->value);
  // The leader may have stopped before the markers, without which the time must not be reported.
  // Its own node does not count: with only one other node, it may report the earlier time.
  std::vector<NodeRecord> targets = read_node_records(store_);
  std::erase_if(targets, [&](const NodeRecord& node) { return node.name == leader.name; });
  std::ranges::rotate(targets, std::ranges::find(targets, host_.self.name, &NodeRecord::name));
  // A restore lease needs an external marker, and at most two of the targets are etcd members.
  const std::size_t required_count =
      kCopyCount + (targets.size() + 1 >= RestoreLeaseIssuer::kMinNodeCount);
  std::size_t marker_count = 0;
  if (targets.size() < kCopyCount) {
    targets.push_back(leader);
    record = read_previous_commit(record, targets);
    marker_count = kCopyCount;
  }
  for (auto node = targets.begin(); marker_count < required_count; ++node) {
    if (node == targets.end()) throw_without_leader();
    try {
      transport_->call_method(node->endpoint, StoreMarkerRequest{record}, kStatusTimeout);
      ++marker_count;
    } catch (const UnavailableError&) {
      // The next node is tried.
    } catch (const Error&) {
      // The node may have a newer record than `record`.
      throw_without_leader();
    }
  }
  if (record.is_deleted) throw_unknown_run(record.id);
  RunStatus status = record.get_status();
  if (record.needs_execution()) {
    if (record.needs_recomputation) status.state = RunState::kHalted;
    status.reason = fmt::format("the coordinator on {} is silent", leader.name);
  }
  return status;
}

}  // namespace orbitwarp
