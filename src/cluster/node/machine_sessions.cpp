#include "cluster/node/machine_sessions.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/storage/object_file.h"
#include "cluster/node/report_log.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "run/generation_monitor.h"
#include "run/machine_handle.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

/// A machine process whose coordinator has not polled it for this long is an orphan. That leaves
/// time for a new leader to adopt it.
constexpr Milliseconds kOrphanTimeout = 2 * kLossTimeout;
/// A process that waits for an acknowledgement or a stop gets it at most this late.
constexpr Milliseconds kControlInterval = 10ms;
/// Saturated workers must not delay the daemon or etcd.
constexpr int kWorkerNiceIncrement = 5;

/// Returns the write end of a pipe whose content goes to the run's log.
FileDescriptor open_log_pipe(const NodeStore& store, const std::string& run_id) {
  std::array<int, 2> descriptors;
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) throw_system_error("cannot create the log's pipe");
  FileDescriptor write_end(descriptors[1]);
  std::thread(&NodeStore::copy_output_to_log, &store, run_id, FileDescriptor(descriptors[0]))
      .detach();
  return write_end;
}

}  // namespace

struct MachineSessions::Session {
  std::string run_id;
  FileDescriptor listener;
  /// Of the leader that may stop the process.
  std::atomic<std::uint64_t> term = 0;

  std::mutex mutex;
  std::condition_variable changed;
  std::optional<MachineJob> job;
  bool is_stopped = false;
  bool requests_checkpoint = false;
  SteadyClock::time_point last_poll_time;
  ReportLog reports;

  void request_stop() {
    const std::scoped_lock lock(mutex);
    is_stopped = true;
    changed.notify_all();
  }
};

FileDescriptor MachineSessions::listen_for_peers() const {
  for (std::uint16_t port = cluster_.first_run_port;; ++port) {
    try {
      return create_listener({cluster_.listen_address, port});
    } catch (const std::system_error&) {
      if (port == 0 || port + 1 == cluster_.first_run_port + kRunPortCount) throw;
    }
  }
}

void MachineSessions::unpack_inputs(const PrepareMachineRequest& request) const {
  // Every start compares the files with the bundle, so they need not survive a power loss.
  const SyncSuspension sync_suspension;
  const Bytes bundle = read_object(store_.get_run_directory(request.run_id) / kObjectDirectoryName,
                                   request.input_bundle);
  write_input_files(store_.create_run_subdirectory(request.run_id, kInputDirectoryName),
                    decode_input_bundle(bundle));
}

void MachineSessions::stop_earlier_generations(const std::string& run_id,
                                               const std::string& generation) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, session] : sessions_) {
    if (session->run_id == run_id &&
        find_generation_counter(name) < find_generation_counter(generation))
      session->request_stop();
  }
}

std::uint16_t MachineSessions::prepare_machine(const PrepareMachineRequest& request) {
  unpack_inputs(request);
  const auto session = std::make_shared<Session>();
  session->run_id = request.run_id;
  session->term = request.term;
  if (request.has_peers) session->listener = listen_for_peers();
  if (!request.is_standby) stop_earlier_generations(request.run_id, request.generation);
  {
    const std::scoped_lock lock(mutex_);
    sessions_[request.generation] = session;
  }
  // The machine process dies with the thread that starts it.
  std::thread([this, session, generation = request.generation] {
    try {
      supervise_machine(*session);
    } catch (const std::exception& error) {
      store_.append_log(session->run_id, error.what());
    }
    const std::scoped_lock lock(mutex_);
    sessions_.erase(generation);
  }).detach();
  return request.has_peers ? get_listener_port(session->listener) : 0;
}

void MachineSessions::supervise_machine(Session& session) const {
  std::unique_lock lock(session.mutex);
  session.changed.wait_for(lock, kOrphanTimeout, [&] { return session.job || session.is_stopped; });
  if (!session.job) return;
  const MachineJob first_job = *session.job;
  bool is_standby = first_job.is_standby;
  lock.unlock();

  const FileDescriptor log = open_log_pipe(store_, session.run_id);
  ChildProcessOptions options{
      .descriptors = {{STDOUT_FILENO, log.get()}, {STDERR_FILENO, log.get()}},
      .nice_increment = kWorkerNiceIncrement};
  if (session.listener.get() >= 0)
    options.descriptors[kPeerListenerDescriptor] = session.listener.get();
  MachineHandle machine(first_job, options);
  for (TimeNs acknowledged_ns = 0;;) {
    const std::vector<MachineReport> reports = machine.read_reports(kControlInterval);
    const std::scoped_lock report_lock(session.mutex);
    if (session.is_stopped || has_elapsed(session.last_poll_time, kOrphanTimeout)) return;
    for (const MachineReport& report : reports) session.reports.add_report(report);
    if (!reports.empty()) session.changed.notify_all();
    if (std::exchange(is_standby, session.job->is_standby) != session.job->is_standby)
      machine.send_job(*session.job);
    const TimeNs committed_ns = session.reports.get_committed_ns();
    if (std::exchange(acknowledged_ns, committed_ns) != committed_ns)
      machine.acknowledge_segment(committed_ns);
    if (std::exchange(session.requests_checkpoint, false)) machine.request_checkpoint();
  }
}

std::shared_ptr<MachineSessions::Session> MachineSessions::find_session(
    const std::string& generation) {
  const std::scoped_lock lock(mutex_);
  const auto entry = sessions_.find(generation);
  return entry == sessions_.end() ? nullptr : entry->second;
}

bool MachineSessions::has_sessions() {
  const std::scoped_lock lock(mutex_);
  return !sessions_.empty();
}

void MachineSessions::start_machine(MachineJob job) {
  const std::shared_ptr<Session> session = find_session(job.generation);
  if (!session) return;  // The first poll reports it.
  job.input_directory = store_.get_run_directory(session->run_id) / kInputDirectoryName;
  job.object_directory = store_.get_run_directory(session->run_id) / kObjectDirectoryName;
  job.credentials_directory = cluster_.get_credentials_directory();
  if (!job.is_standby) stop_earlier_generations(session->run_id, job.generation);
  const std::scoped_lock lock(session->mutex);
  if (!session->job || (session->job->is_standby && !job.is_standby)) session->job = std::move(job);
  session->last_poll_time = SteadyClock::now();
  session->changed.notify_all();
}

ReportBatch MachineSessions::poll_machine(const PollMachineRequest& request) {
  const std::shared_ptr<Session> session = find_session(request.generation);
  if (!session) return describe_missing_process();
  std::unique_lock lock(session->mutex);
  session->reports.acknowledge_commit(request.committed_ns);
  session->last_poll_time = SteadyClock::now();
  session->changed.wait_for(lock, kMaxReportWait, [&] {
    return session->reports.has_urgent_report(request.first_index) || session->is_stopped;
  });
  if (session->is_stopped) return describe_missing_process();
  return session->reports.read_reports(request.first_index);
}

void MachineSessions::acknowledge_commit(const AcknowledgeCommitRequest& request) {
  if (const std::shared_ptr<Session> session = find_session(request.generation)) {
    const std::scoped_lock lock(session->mutex);
    session->reports.acknowledge_commit(request.committed_ns);
  }
}

void MachineSessions::end_segment(const EndSegmentRequest& request) {
  if (const std::shared_ptr<Session> session = find_session(request.generation)) {
    const std::scoped_lock lock(session->mutex);
    session->requests_checkpoint = true;
  }
}

void MachineSessions::stop_machine(const StopMachineRequest& request) {
  const std::shared_ptr<Session> session = find_session(request.generation);
  if (session && session->term == request.term) session->request_stop();
}

std::vector<ClaimedMachine> MachineSessions::claim_machines(const ClaimMachinesRequest& request) {
  std::vector<ClaimedMachine> machines;
  const std::scoped_lock lock(mutex_);
  for (const auto& [generation, session] : sessions_) {
    const std::scoped_lock session_lock(session->mutex);
    if (session->is_stopped || session->term > request.term) continue;
    session->term = request.term;
    session->last_poll_time = SteadyClock::now();
    machines.push_back({session->run_id, generation,
                        session->job ? encode_machine_job(*session->job) : "",
                        session->reports.get_committed_ns()});
  }
  return machines;
}

}  // namespace orbitwarp
