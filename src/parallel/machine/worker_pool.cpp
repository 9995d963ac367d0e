#include "parallel/machine/worker_pool.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ranges>

#include "base/affinity.h"
#include "base/child_process.h"

namespace orbitwarp {

WorkerPool::WorkerPool(const MachineContext& machine)
    : machine_(machine),
      message_arena_(sizeof(WorkerResult) * machine.settings.layout.get_worker_count(),
                     Arena::Sharing::kSharedWithChildren),
      // A fresh mapping holds zeros, so each message starts empty.
      results_(message_arena_.allocate<WorkerResult>(machine.settings.layout.get_worker_count())) {}

WorkerPool::~WorkerPool() {
  for (const auto& [pid, worker] : live_workers_) kill(pid, SIGKILL);
  for (const auto& [pid, worker] : live_workers_) waitpid(pid, nullptr, 0);
}

void WorkerPool::start_worker() {
  const PartitionIndex worker = process_ids_.size();
  const int parent_pid = getpid();
  const int pid = fork();
  if (pid < 0) throw_system_error(fmt::format("cannot start worker process {}", worker));
  if (pid == 0) run_child(worker, parent_pid);
  process_ids_.push_back(pid);
  live_workers_[pid] = worker;
}

void WorkerPool::run_child(PartitionIndex worker, int parent_pid) const {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(EXIT_FAILURE);
  // The control plane and the peers must see these close when the machine process dies.
  close(kControlDescriptor);
  if (machine_.settings.layout.machine_count > 1) close(kPeerListenerDescriptor);
  try {
    const MachineLayout& layout = machine_.settings.layout;
    if (layout.pinned_core_count > 0 && worker < layout.owner_count)
      pin_thread(worker % layout.pinned_core_count);
    run_worker(machine_, worker);
  } catch (const std::exception& error) {
    auto& [is_complete, kind, message] = results_[worker];
    kind = classify_exception(error);
    std::string_view(error.what()).copy(message.data(), message.size() - 1);
    _exit(EXIT_FAILURE);
  }
  results_[worker].is_complete = true;
  _exit(EXIT_SUCCESS);
}

WorkersStarted WorkerPool::get_process_ids() const {
  const auto first_replica = process_ids_.begin() + machine_.settings.layout.owner_count;
  return {{process_ids_.begin(), first_replica}, {first_replica, process_ids_.end()}};
}

std::optional<MachineFailed> WorkerPool::poll_workers() {
  int status = 0;
  for (int pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (!live_workers_.contains(pid)) continue;
    const PartitionIndex worker = live_workers_.extract(pid).mapped();
    if (status != 0 || !results_[worker].is_complete) return describe_failure(worker, status);
  }
  const auto live_ids = std::views::keys(live_workers_);
  pause_detector_.sample_processes({live_ids.begin(), live_ids.end()});
  return std::nullopt;
}

MachineFailed WorkerPool::describe_failure(PartitionIndex worker, int wait_status) const {
  const auto& [is_complete, kind, message] = results_[worker];
  if (message.front() != '\0') return {kind, message.data()};
  return {MachineFailed::Kind::kCrash,
          fmt::format("worker {} (pid {}) {}", worker, process_ids_[worker],
                      describe_wait_status(wait_status)),
          has_ended_itself(wait_status)};
}

}  // namespace orbitwarp
