// Replaces src/parallel/machine/worker_pool.cpp. ThreadSanitizer sees only one process, so the
// workers run as threads of the machine process. An exception in one of them aborts that process.
#include <unistd.h>

#include <thread>

#include "base/errors.h"
#include "parallel/machine/worker_pool.h"

namespace orbitwarp {

WorkerPool::WorkerPool(const MachineContext& machine)
    : machine_(machine), message_arena_(sizeof(WorkerResult), Arena::Sharing::kPrivate) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::start_worker() {
  if (machine_.planner.get_forwarder() != nullptr)
    throw Error("threads cannot share the scratch space of a per-packet routing scheme");
  std::thread(run_worker, std::cref(machine_), process_ids_.size()).detach();
  process_ids_.push_back(getpid());
}

WorkersStarted WorkerPool::get_process_ids() const { return {process_ids_}; }

// NOLINTBEGIN(readability-convert-member-functions-to-static)
std::optional<MachineFailed> WorkerPool::poll_workers() { return std::nullopt; }

// NOLINTEND(readability-convert-member-functions-to-static)

}  // namespace orbitwarp
