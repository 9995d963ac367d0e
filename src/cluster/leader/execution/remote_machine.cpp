#include "cluster/leader/execution/remote_machine.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kRetryInterval = 100ms;

/// A node did not prepare a machine.
class MachineStartError : public Error {
 public:
  explicit MachineStartError(MachineFailed start_failure)
      : Error("{}", start_failure.message), failure(std::move(start_failure)) {}

  MachineFailed failure;
};

template <typename Request>
auto call_start_step(NodeDirectory& nodes, const std::string& node_name, const Request& request,
                     Milliseconds timeout) {
  try {
    return nodes.call_node(nodes.get_node(node_name).endpoint, request, timeout);
  } catch (const std::exception& error) {
    throw MachineStartError({.kind = classify_leader_exception(error).kind,
                             .message = fmt::format("{}: {}", node_name, error.what()),
                             .node_name = node_name});
  }
}

}  // namespace

MachineFailed classify_leader_exception(const std::exception& error) {
  if (const auto* start_error = dynamic_cast<const MachineStartError*>(&error))
    return start_error->failure;
  if (dynamic_cast<const InputError*>(&error) != nullptr)
    return {MachineFailed::Kind::kFatal, error.what()};
  if (is_disk_full_error(error)) return {MachineFailed::Kind::kDiskFull, error.what()};
  return {is_transient_error(error) ? MachineFailed::Kind::kPeerLost : MachineFailed::Kind::kCrash,
          error.what()};
}

struct RemoteMachine::Supervisor {
  NodeDirectory& nodes;
  const Endpoint endpoint;
  const std::string generation;
  std::atomic<TimeNs> committed_ns = 0;
  /// The end of the reported segment before the last one.
  std::atomic<TimeNs> previous_segment_end_ns = 0;
  std::atomic<bool> is_unreachable = false;
  std::mutex handler_mutex;
  /// Empty once the RemoteMachine is destroyed.
  ReportHandler handle_reports;

  std::optional<StartMachineRequest> unsent_start;
  std::uint64_t next_report_index = 0;
  TimeNs last_segment_end_ns = 0;
  SteadyClock::duration unreachable_duration{};

  void forward_reports() {
    while (true) {
      const std::vector<MachineReport> reports = poll_reports();
      for (const MachineReport& report : reports) {
        if (const auto* segment = std::get_if<SegmentWritten>(&report))
          previous_segment_end_ns = std::exchange(last_segment_end_ns, segment->end_ns);
      }
      const std::scoped_lock lock(handler_mutex);
      if (!handle_reports) return;
      handle_reports(reports);
    }
  }

  std::vector<MachineReport> poll_reports() {
    const SteadyClock::time_point start_time = SteadyClock::now();
    const Milliseconds timeout =
        std::clamp(std::chrono::ceil<Milliseconds>(kUnreachableTimeout - unreachable_duration),
                   kHeartbeatTimeout / 2, kHeartbeatTimeout);
    try {
      if (unsent_start) nodes.call_node(endpoint, *unsent_start, timeout);
      unsent_start.reset();
      const ReportBatch batch = nodes.call_node(
          endpoint, PollMachineRequest{generation, next_report_index, committed_ns}, timeout);
      std::vector<MachineReport> reports(batch.reports.size());
      std::ranges::transform(batch.reports, reports.begin(), decode_machine_report);
      // A node that does not have the process answers at once.
      if (batch.next_index == 0 && !reports.empty()) sleep_unless_stopped({}, kRetryInterval);
      next_report_index = batch.next_index;
      unreachable_duration = {};
      return reports;
    } catch (const std::exception& error) {
      sleep_unless_stopped({}, kRetryInterval);
      // A longer time means that the leader itself was suspended.
      unreachable_duration += std::min<SteadyClock::duration>(SteadyClock::now() - start_time,
                                                              timeout + kRetryInterval);
      if (unreachable_duration < kUnreachableTimeout) return {};
      is_unreachable = true;
      return {MachineFailed{MachineFailed::Kind::kPeerLost,
                            fmt::format("the machine is silent: {}", error.what())}};
    }
  }
};

RemoteMachine::RemoteMachine(NodeDirectory& nodes, const std::string& node_name, std::string run_id,
                             std::string generation)
    : nodes_(nodes),
      node_name_(node_name),
      run_id_(std::move(run_id)),
      supervisor_(
          new Supervisor{nodes, nodes.get_node(node_name).endpoint, std::move(generation)}) {}

RemoteMachine::~RemoteMachine() {
  {
    const std::scoped_lock lock(supervisor_->handler_mutex);
    supervisor_->handle_reports = nullptr;
  }
  if (is_released_) return;
  // If this request is lost, the node stops the process once nobody polls it.
  nodes_.post_request(supervisor_->endpoint,
                      StopMachineRequest{supervisor_->generation, nodes_.get_term()});
}

void RemoteMachine::copy_objects(const std::vector<LocatedObject>& objects) {
  call_start_step(nodes_, node_name_,
                  CopyObjectsRequest{.run_id = run_id_, .objects = objects, .is_restart = true},
                  kTransferTimeout);
}

std::uint16_t RemoteMachine::prepare_process(const ObjectInfo& input_bundle, bool has_peers,
                                             bool is_standby) {
  return call_start_step(nodes_, node_name_,
                         PrepareMachineRequest{run_id_, supervisor_->generation, nodes_.get_term(),
                                               input_bundle, has_peers, is_standby},
                         kRequestTimeout);
}

void RemoteMachine::start_process(const MachineJob& job, ReportHandler handle_reports) {
  supervisor_->unsent_start = {encode_machine_job(job)};
  supervisor_->handle_reports = std::move(handle_reports);
  nodes_.start_background_task([supervisor = supervisor_] { supervisor->forward_reports(); });
}

bool RemoteMachine::is_unreachable() const { return supervisor_->is_unreachable; }

void RemoteMachine::request_checkpoint() {
  nodes_.post_request(supervisor_->endpoint, EndSegmentRequest{supervisor_->generation});
}

void RemoteMachine::acknowledge_commit(TimeNs end_ns) {
  // The next poll carries it. That is soon enough for a process with a single unacknowledged
  // segment, because the report of a second one ends the current poll.
  if (supervisor_->committed_ns.exchange(end_ns) >= supervisor_->previous_segment_end_ns) return;
  nodes_.post_request(supervisor_->endpoint,
                      AcknowledgeCommitRequest{supervisor_->generation, end_ns});
}

}  // namespace orbitwarp
