// The requests that every node daemon answers from its own disk and processes.
#pragma once

#include <map>
#include <set>

#include "cluster/protocol/run_record.h"
#include "cluster/rpc/envelope.h"

namespace orbitwarp {

/// An object with the nodes that hold it.
struct LocatedObject {
  ObjectInfo object;
  std::vector<Endpoint> sources;
  ORBITWARP_JSON_MEMBERS(LocatedObject, object, sources)
};

struct NodeReport {
  int pid = 0;
  int etcd_pid = 0;
  std::string metadata_status;
  std::string data_directory;
  std::uint32_t slots = 0;
  std::uint32_t cores = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_total_bytes = 0;
  std::uint64_t disk_free_bytes = 0;
  /// Changes when the daemon restarts or quarantines a corrupt object or history.
  std::uint64_t store_version = 0;
  /// Changes when the daemon restarts.
  std::uint64_t process_nonce = 0;
  /// Why the last test write to the data directory failed.
  std::string disk_error;
  /// DescribeNodeRequest::padding.
  std::string padding{};
  ORBITWARP_JSON_MEMBERS(NodeReport, pid, etcd_pid, metadata_status, data_directory, slots, cores,
                         memory_bytes, disk_total_bytes, disk_free_bytes, store_version,
                         process_nonce, disk_error, padding)
};

struct DescribeNodeRequest {
  static constexpr const char* kMethod = "describe_node";
  using Response = NodeReport;
  /// A node of another name refuses the request.
  std::string name;
  /// Returned as NodeReport::padding, so that large packets travel in both directions.
  std::string padding{};
  ORBITWARP_JSON_MEMBERS(DescribeNodeRequest, name, padding)
};

using NodeNames = std::set<std::string>;
/// By the name of the node.
using NodeEndpoints = std::map<std::string, Endpoint>;

/// The response names those of `targets` that the called node does not reach.
struct ProbeNodeRequest {
  static constexpr const char* kMethod = "probe_node";
  using Response = NodeNames;
  NodeEndpoints targets;
  ORBITWARP_JSON_MEMBERS(ProbeNodeRequest, targets)
};

/// Carries MemberOptions::call_peer. Its argument is the attachment, and its result is one message
/// before the response.
struct MetadataPeerRequest : EmptyMessage {
  static constexpr const char* kMethod = "metadata_peer";
};

/// The response is DiskProbe::is_disk_slow.
struct ProbeDiskRequest : EmptyMessage {
  static constexpr const char* kMethod = "probe_disk";
  using Response = bool;
};

struct ForceRecoveryRequest {
  static constexpr const char* kMethod = "force_recovery";
  using Response = EmptyMessage;
  /// encode_addresses of the nodes in the caller's cluster file.
  std::string nodes;
  ORBITWARP_JSON_MEMBERS(ForceRecoveryRequest, nodes)
};

/// Orders the records of one run, as RunRecord::is_newer_than does.
struct RecordVersion {
  bool is_deleted = false;
  TimeNs committed_ns = 0;
  std::uint64_t sequence = 0;
  ORBITWARP_JSON_MEMBERS(RecordVersion, is_deleted, committed_ns, sequence)

  auto operator<=>(const RecordVersion&) const = default;
};

inline RecordVersion get_record_version(const RunRecord& record) {
  return {record.is_deleted, record.committed_ns, record.sequence};
}

/// Whether `record` lacks the deletion, the committed time or the end state of `other`.
inline bool lacks_progress_of(const RunRecord& record, const RunRecord& other) {
  return !record.is_deleted && (other.is_deleted || record.committed_ns < other.committed_ns ||
                                (other.end_state && !record.end_state));
}

/// What one node holds of one run.
struct RunInventory {
  std::map<std::string, std::uint64_t> object_sizes;
  RecordVersion marker_version;
  ORBITWARP_JSON_MEMBERS(RunInventory, object_sizes, marker_version)

  bool has_object(const ObjectInfo& object) const {
    const auto entry = object_sizes.find(object.name);
    return entry != object_sizes.end() && entry->second == object.size_bytes;
  }
};

struct ListObjectsRequest {
  static constexpr const char* kMethod = "list_objects";
  using Response = RunInventory;
  std::string run_id;
  ORBITWARP_JSON_MEMBERS(ListObjectsRequest, run_id)
};

/// The response has hash_bytes of the id of each run that has a directory on the node.
struct ListRunsRequest : EmptyMessage {
  static constexpr const char* kMethod = "list_runs";
  using Response = std::vector<std::uint64_t>;
};

/// Follows the name of a copy that failed its checksum, until the object has two intact copies.
inline constexpr const char* kCorruptObjectSuffix = ".corrupt";

/// The node quarantines those of its copies that are unreadable or fail their checksum.
struct ScrubObjectsRequest {
  static constexpr const char* kMethod = "scrub_objects";
  using Response = EmptyMessage;
  std::string run_id;
  std::vector<ObjectInfo> objects;
  ORBITWARP_JSON_MEMBERS(ScrubObjectsRequest, run_id, objects)
};

/// The attachment is the content. A node that has other content under that name refuses it.
struct StoreObjectRequest {
  static constexpr const char* kMethod = "store_object";
  using Response = EmptyMessage;
  std::string run_id;
  ObjectInfo object;
  ORBITWARP_JSON_MEMBERS(StoreObjectRequest, run_id, object)
};

/// The response follows the chunks of the content and an empty message.
struct ReadObjectRequest {
  static constexpr const char* kMethod = "read_object";
  std::string run_id;
  ObjectInfo object;
  /// Selects every `stripe_count`-th chunk. The node can verify the content only if that is 1.
  std::uint32_t stripe_index = 0;
  std::uint32_t stripe_count = 1;
  ORBITWARP_JSON_MEMBERS(ReadObjectRequest, run_id, object, stripe_index, stripe_count)
};

/// Makes the node hold a durable and intact copy of each object.
struct CopyObjectsRequest {
  static constexpr const char* kMethod = "copy_objects";
  using Response = EmptyMessage;
  std::string run_id;
  std::vector<LocatedObject> objects;
  /// The node has just verified and synced these objects, so it skips those that it still has.
  bool is_repeated = false;
  /// The objects are for the start of a machine process, so no further copy from their sources is
  /// expected.
  bool is_restart = false;
  ORBITWARP_JSON_MEMBERS(CopyObjectsRequest, run_id, objects, is_repeated, is_restart)
};

/// A node refuses it if its marker or history has a newer record than `record_version`.
struct RemoveObjectsRequest {
  static constexpr const char* kMethod = "remove_objects";
  using Response = EmptyMessage;
  std::string run_id;
  /// Of the record according to which the objects are not needed.
  RecordVersion record_version;
  /// Absent: all files of a deleted run but its marker.
  std::optional<std::vector<std::string>> names;
  ORBITWARP_JSON_MEMBERS(RemoveObjectsRequest, run_id, record_version, names)
};

/// The node keeps the newest marker, and refuses a record that lacks the progress of its own.
struct StoreMarkerRequest {
  static constexpr const char* kMethod = "store_marker";
  using Response = EmptyMessage;
  RunRecord record;
  ORBITWARP_JSON_MEMBERS(StoreMarkerRequest, record)
};

/// Returns the markers that follow `previous_id`, in the order of their ids.
struct ListMarkersRequest {
  static constexpr const char* kMethod = "list_markers";
  static constexpr std::size_t kMaxCount = 1000;
  using Response = std::vector<RunRecord>;
  std::string previous_id;
  ORBITWARP_JSON_MEMBERS(ListMarkersRequest, previous_id)
};

struct ReadLogRequest {
  static constexpr const char* kMethod = "read_log";
  using Response = std::string;
  std::string run_id;
  ORBITWARP_JSON_MEMBERS(ReadLogRequest, run_id)
};

/// Unpacks the inputs, which the node holds, and returns the port on which the run will listen.
struct PrepareMachineRequest {
  static constexpr const char* kMethod = "prepare_machine";
  using Response = std::uint16_t;
  std::string run_id;
  std::string generation;
  /// NodeDirectory::get_term of the leader.
  std::uint64_t term = 0;
  ObjectInfo input_bundle;
  bool has_peers = false;
  /// The node stops the run's earlier generations at once, or else when this one takes over.
  bool is_standby = false;
  ORBITWARP_JSON_MEMBERS(PrepareMachineRequest, run_id, generation, term, input_bundle, has_peers,
                         is_standby)
};

/// A process that has a job ignores it, unless it is a standby and this is its final job.
struct StartMachineRequest {
  static constexpr const char* kMethod = "start_machine";
  using Response = EmptyMessage;
  /// An encoded MachineJob without its directories.
  std::string job;
  ORBITWARP_JSON_MEMBERS(StartMachineRequest, job)
};

struct ReportBatch {
  /// Encoded MachineReports.
  std::vector<std::string> reports;
  /// The `first_index` of the next poll.
  std::uint64_t next_index = 0;
  ORBITWARP_JSON_MEMBERS(ReportBatch, reports, next_index)
};

/// Reads the ReportLog of a machine process. A process that is not polled is stopped.
struct PollMachineRequest {
  static constexpr const char* kMethod = "poll_machine";
  using Response = ReportBatch;
  std::string generation;
  std::uint64_t first_index = 0;
  TimeNs committed_ns = 0;
  ORBITWARP_JSON_MEMBERS(PollMachineRequest, generation, first_index, committed_ns)
};

struct AcknowledgeCommitRequest {
  static constexpr const char* kMethod = "acknowledge_commit";
  using Response = EmptyMessage;
  std::string generation;
  TimeNs committed_ns = 0;
  ORBITWARP_JSON_MEMBERS(AcknowledgeCommitRequest, generation, committed_ns)
};

/// See kCheckpointRequestLine.
struct EndSegmentRequest {
  static constexpr const char* kMethod = "end_segment";
  using Response = EmptyMessage;
  std::string generation;
  ORBITWARP_JSON_MEMBERS(EndSegmentRequest, generation)
};

/// Ignored if the process belongs to a leader of another `term`.
struct StopMachineRequest {
  static constexpr const char* kMethod = "stop_machine";
  using Response = EmptyMessage;
  std::string generation;
  std::uint64_t term = 0;
  ORBITWARP_JSON_MEMBERS(StopMachineRequest, generation, term)
};

struct ClaimedMachine {
  std::string run_id;
  std::string generation;
  /// The encoded MachineJob. Empty if the process was only prepared.
  std::string job;
  /// The latest commit that the process knows of.
  TimeNs committed_ns = 0;
  ORBITWARP_JSON_MEMBERS(ClaimedMachine, run_id, generation, job, committed_ns)
};

/// Transfers the machine processes of the node to the leader of `term`, apart from those of a later
/// leader.
struct ClaimMachinesRequest {
  static constexpr const char* kMethod = "claim_machines";
  using Response = std::vector<ClaimedMachine>;
  std::uint64_t term = 0;
  ORBITWARP_JSON_MEMBERS(ClaimMachinesRequest, term)
};

}  // namespace orbitwarp
