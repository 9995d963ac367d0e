#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/stopwatch.h"
#include "machine/machine_protocol.h"
#include "worker/worker.h"

namespace orbitwarp {

/// Forks and supervises the worker processes of one machine. They are killed when it is destroyed,
/// and when the thread that started them ends.
class WorkerPool {
 public:
  explicit WorkerPool(const MachineContext& machine);
  ~WorkerPool();

  /// Starts the next worker. The process must have no other thread.
  void start_worker();

  WorkersStarted get_process_ids() const;

  /// Takes note of the workers that ended, stopped or continued, and returns the first failure.
  std::optional<MachineFailed> poll_workers();

  /// The workers that have been stopped by a signal for at least a second.
  std::vector<int> find_stopped_workers() const;

 private:
  struct WorkerError {
    MachineFailed::Kind kind;
    std::array<char, 1023> message;
  };

  [[noreturn]] void run_child(PartitionIndex worker, int parent_pid) const;
  MachineFailed describe_failure(PartitionIndex worker, int wait_status) const;

  const MachineContext& machine_;
  Arena message_arena_;
  /// By worker: the exception that ended it.
  std::span<WorkerError> errors_;
  /// By worker.
  std::vector<int> process_ids_;
  /// By process id: the workers that have not been reaped.
  std::map<int, PartitionIndex> live_workers_;
  std::map<int, Stopwatch> stopped_workers_;
};

}  // namespace orbitwarp
