#include "cluster/node/directory_confirmation.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/tls/credentials.h"
#include "cluster/node/node_identity.h"
#include "cluster/node/node_lock.h"
#include "cluster/node/records/marker_store.h"
#include "cluster/protocol/metadata_keys.h"
#include "cluster/protocol/node_transport.h"
#include "run/timing.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;
using RecordsById = std::map<std::string, RunRecord>;

constexpr Milliseconds kRetryInterval = 200ms;
/// While all other nodes answer. Their etcd may be waiting for this node.
constexpr Milliseconds kLeaderTimeout = 30s;
constexpr const char* kAdvice = "If it does belong to this cluster, delete node.json in it";

/// The markers, and the records in the first pages of the history.
RecordsById read_sample_records(const fs::path& data_directory) {
  RecordsById records;
  if (const fs::path path = data_directory / kMarkerDirectoryName; exists(path))
    records = read_marker_files(path);
  if (const fs::path path = data_directory / kHistoryFileName; exists(path)) {
    for (const RunRecord& record : scan_history_file(path, 0).records)
      records.emplace(record.id, record);
  }
  return records;
}

/// One key gives a run the same id in every cluster.
bool is_same_submission(const RunRecord& left, const RunRecord& right) {
  return std::tie(left.submission_time_s, left.submission_index, left.input_bundle) ==
         std::tie(right.submission_time_s, right.submission_index, right.input_bundle);
}

bool knows_any_run(NodeTransport& transport, const Endpoint& node, const RecordsById& records) {
  const auto is_known = [&](const RunRecord& record) {
    return records.contains(record.id) && is_same_submission(record, records.at(record.id));
  };
  QueryHistoryRequest query;
  for (const auto& [id, record] : records) query.run_ids.push_back(id);
  // In this order, since a node removes a marker once its history has the record.
  return std::ranges::any_of(transport.read_markers(node), is_known) ||
         std::ranges::any_of(transport.call_method(node, query, kRequestTimeout), is_known);
}

/// Returns nothing if `node` reaches no leader.
std::optional<nlohmann::json> query_cluster_status(NodeTransport& transport, const Endpoint& node) {
  try {
    return std::make_optional(transport.call_method(node, ClusterStatusRequest(), kRequestTimeout));
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

void confirm_data_directory(const fs::path& data_directory, const std::string& node_name,
                            const ClusterFile& cluster) {
  const fs::path credentials_directory = cluster.get_credentials_directory();
  if (!lacks_cluster_id(data_directory, cluster.find_node(node_name).name,
                        read_cluster_id(credentials_directory)))
    return;
  const FileDescriptor lock = lock_node_directory(data_directory);
  const RecordsById records = read_sample_records(data_directory);
  if (records.empty()) return;
  TlsNodeTransport transport(create_tls_context(credentials_directory));
  SteadyClock::time_point leader_wait_start_time = SteadyClock::now();
  for (std::vector<std::string> logged_names;; std::this_thread::sleep_for(kRetryInterval)) {
    std::vector<std::string> pending_names;
    for (const MemberAddress& node : cluster.nodes) {
      if (node.name == node_name) continue;
      try {
        transport.call_method(get_endpoint(node), DescribeNodeRequest{node.name},
                              kHeartbeatTimeout);
        // One other node cannot elect a leader.
        const bool needs_leader = cluster.nodes.size() > 2;
        const auto status =
            needs_leader ? query_cluster_status(transport, get_endpoint(node)) : std::nullopt;
        if (knows_any_run(transport, get_endpoint(node), records)) return;
        if (status) leader_wait_start_time = SteadyClock::now();
        // The leader's check stores the markers of all records in etcd again.
        if (needs_leader && (!status || status->at("is_checking_copies")))
          pending_names.push_back(node.name);
      } catch (const Error&) {
        pending_names.push_back(node.name);
        leader_wait_start_time = SteadyClock::now();
      }
    }
    if (pending_names.empty()) {
      throw InputError(
          "{} belongs to another cluster, since no other node knows any of its runs; check --data "
          "and --cluster. {}",
          data_directory.string(), kAdvice);
    }
    if (has_elapsed(leader_wait_start_time, kLeaderTimeout)) {
      throw InputError(
          "no other node knows any run in {}, and they have no leader that could confirm one; "
          "check --data and --cluster. {}",
          data_directory.string(), kAdvice);
    }
    if (std::exchange(logged_names, pending_names) != pending_names) {
      spdlog::warn(
          "waiting for {} to confirm the runs in {}, which has no cluster id. {}, and restart the "
          "node",
          fmt::join(pending_names, ", "), data_directory.string(), kAdvice);
    }
  }
}

}  // namespace orbitwarp
