#pragma once

#include <set>

#include "cluster/node/records/history_store.h"
#include "cluster/node/report_log.h"
#include "cluster/protocol/bandwidth_probe.h"
#include "cluster/protocol/core_probe_request.h"
#include "cluster/protocol/orphan_requests.h"
#include "cluster/protocol/range_requests.h"
#include "simulation/storage_checker.h"
#include "simulation/virtual_time.h"

namespace orbitwarp {

struct FakeDisk {
  /// By run id and name.
  std::map<std::string, std::map<std::string, Bytes>> objects;
  std::map<std::string, RunRecord> markers;
  std::vector<HistoryBatch> history_batches;
};

/// What outlasts a node's daemon.
struct FakeMachine {
  std::string name;
  bool runs_etcd = false;
  FakeDisk disk;
  ThreadGroup threads;
  Milliseconds write_duration = 2ms;
  /// How long a copy waits for a source that is unreachable.
  Milliseconds source_timeout = 3s;
  /// Of each input bundle.
  Milliseconds upload_duration = 0ms;
  std::size_t upload_count = 0;
  /// The rates of each copy from and to this node.
  double send_bytes_per_s = std::numeric_limits<double>::infinity();
  double receive_bytes_per_s = std::numeric_limits<double>::infinity();
  /// In copies to other nodes.
  std::uint64_t sent_bytes = 0;
  /// By suffix, such as "trace": the size to which its machine processes pad their objects.
  std::map<std::string, std::size_t> object_sizes;
  /// Its machine processes send heartbeats, but complete no segment.
  bool blocks_segment_writes = false;
  /// The count for jobs that cut their epochs. It divides a second, and is equal on all nodes.
  TimeNs segments_per_epoch = 1;
  /// How many segments its machine processes write in each second.
  unsigned segments_per_second = 1;
  /// If set, each segment is reported as planned for 10 s, and this many times slower than
  /// predicted.
  std::optional<double> pace_error;
  /// The pace factor of its last job.
  double pace_factor = 0;
  std::size_t checkpoint_request_count = 0;
  std::uint32_t slots_per_core = 1;
  std::uint64_t memory_bytes = 1ULL << 40;
  std::uint64_t used_disk_bytes = 0;
  /// If not 0, its machine processes report this time before their first events.
  double startup_s = 0;
  /// The standbys that have taken over.
  std::size_t takeover_count = 0;
  bool is_disk_full = false;
  /// By method.
  std::map<std::string, std::size_t> request_counts;
  Milliseconds response_delay = 0ms;
  /// Requests with this method fail as they would because of a defect of the program.
  std::string failing_method;
  /// The test write fails with this, and so does every other write.
  std::string disk_error;
  /// Its machine processes end with this failure instead of writing a segment.
  std::optional<MachineFailed> process_failure;
  /// Its machine processes refuse the inputs.
  bool lacks_library = false;
  /// Its machine processes reach no peer, although its daemon does.
  bool blocks_run_ports = false;
  /// Its machine processes write no segment, like those whose next checkpoint is far away.
  bool withholds_segments = false;
  /// The frames of these nodes' machine processes do not reach its own.
  std::set<std::string> unheard_names;
  /// Its machine processes report a wrong digest for the segment that ends then.
  std::optional<TimeNs> wrong_segment_end_ns;
  /// It cannot connect to these nodes, although they can connect to it.
  std::set<std::string> unreachable_names;
  /// No other node and no client can connect to it.
  bool drops_connections = false;
  /// Its election and its leader reach etcd, but no other node.
  bool drops_outgoing_calls = false;
  std::set<std::string> scrubbed_run_ids;
  /// Of its restore lease.
  std::optional<SteadyClock::time_point> lease_renewal_time;
  std::map<std::string, std::string> lease_values;
  /// Of the checkpoints of two time ranges.
  std::size_t equal_comparison_count = 0;
  /// What a probe of its cores measures.
  CoreMeasurement cores{.stall_share = 0.02, .step_s = 1e-6};
  /// For which probes have occupied its cores.
  Milliseconds probed_duration = 0ms;
  /// If set, its machine processes report their usage: the stalls and speed of `cores`, and this
  /// share of waiting for other machines.
  std::optional<double> network_share;
  /// Added to each message of the calls that it serves.
  Milliseconds extra_latency = 0ms;
};

class FakeNode;

/// Returns the daemon with the given name, if the caller reaches it now and it is not paused.
using PeerFinder = std::function<FakeNode*(const std::string&)>;

/// A node daemon from its start until its crash, without its Election. It answers the requests of
/// node_requests.h, history_requests.h and range_requests.h, and its machine processes take a
/// second per epoch.
class FakeNode {
 public:
  static constexpr std::uint32_t kCoreCount = 4;

  FakeNode(FakeMachine& machine, StorageChecker& checker, PeerFinder find_peer);

  nlohmann::json handle_request(const RequestEnvelope& request);
  void crash() { has_crashed_ = true; }
  bool has_crashed() const { return has_crashed_; }
  std::size_t count_processes() const { return processes_.size(); }
  bool has_standby() const;

 private:
  struct Process {
    std::string run_id;
    std::uint64_t term = 0;
    std::optional<MachineJob> job;
    TimeNs time_ns = 0;
    ReportLog reports;
    MachineUsage usage{};
    SteadyClock::time_point poll_time = SteadyClock::now();
    /// A time range that starts from an empty network has a wrong state, and writes wrong output,
    /// for this many further epochs. It is the content of its checkpoints.
    std::uint64_t wrong_epoch_count = 0;
  };

  template <typename Request>
  void add_handler(typename Request::Response (FakeNode::*handler)(const Request&));
  void wait_for_write();
  TimeNs get_segment_ns(const MachineJob& job) const;
  void store_object(const std::string& run_id, const std::string& name, ByteView content);
  const Bytes* find_object(const std::string& run_id, const std::string& name);
  std::optional<RunRecord> find_marker(const std::string& run_id);
  Milliseconds get_transfer_duration(const FakeNode& source, std::uint64_t size_bytes) const;
  Bytes download_object(const std::string& run_id, const LocatedObject& located);

  NodeReport describe_node(const DescribeNodeRequest& request);
  NodeNames probe_node(const ProbeNodeRequest& request);
  bool probe_bandwidth(const ProbeBandwidthRequest& request);
  ProbeCoresRequest::Response probe_cores(const ProbeCoresRequest& request);
  RunInventory list_objects(const ListObjectsRequest& request);
  EmptyMessage copy_objects(const CopyObjectsRequest& request);
  EmptyMessage link_objects(const LinkObjectsRequest& request);
  EmptyMessage remove_objects(const RemoveObjectsRequest& request);
  OrphanListing list_orphans(const ListOrphansRequest&);
  EmptyMessage remove_orphans(const RemoveOrphansRequest& request);
  bool probe_disk(const ProbeDiskRequest&);
  EmptyMessage store_marker(const StoreMarkerRequest& request);
  std::vector<RunRecord> list_markers(const ListMarkersRequest& request);
  EmptyMessage store_history(const StoreHistoryRequest& request);

  std::uint16_t prepare_machine(const PrepareMachineRequest& request);
  EmptyMessage start_machine(const StartMachineRequest& request);
  ReportBatch poll_machine(const PollMachineRequest& request);
  EmptyMessage acknowledge_commit(const AcknowledgeCommitRequest& request);
  EmptyMessage end_segment(const EndSegmentRequest& request);
  EmptyMessage stop_machine(const StopMachineRequest& request);
  std::vector<ClaimedMachine> claim_machines(const ClaimMachinesRequest& request);
  bool compare_checkpoints(const CompareCheckpointsRequest& request);
  ObjectInfo merge_statistics(const MergeStatisticsRequest& request);
  void run_process(const std::string& generation, Process& process);
  std::vector<std::uint32_t> find_silent_peers(const MachineJob& job) const;
  /// The usage of one step.
  MachineUsage get_usage(const MachineJob& job) const;
  void write_segment(Process& process);

  FakeMachine& machine_;
  FakeDisk& disk_ = machine_.disk;
  StorageChecker& checker_;
  const PeerFinder find_peer_;
  const std::uint64_t store_version_ = draw_index(UINT64_MAX);
  const std::uint64_t process_nonce_ = store_version_;
  bool has_crashed_ = false;
  OrphanListing orphans_;
  HistoryStore history_{":memory:"};
  std::map<std::string, std::function<nlohmann::json(const RequestEnvelope&)>> handlers_;
  /// By generation.
  std::map<std::string, std::shared_ptr<Process>> processes_;
  ConditionVariable report_added_;
  TaskGroup process_threads_;
};

}  // namespace orbitwarp
