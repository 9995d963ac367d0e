#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "parallel/machine/machine_protocol.h"
#include "parallel/machine/pause_detector.h"
#include "parallel/worker/worker.h"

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

  /// Takes note of the workers that ended or are paused, and returns the first failure.
  std::optional<MachineFailed> poll_workers();

  std::vector<int> list_paused_workers() const { return pause_detector_.list_paused_processes(); }

 private:
  struct WorkerResult {
    /// Exit status 0 does not prove it, since a plugin can call `exit`.
    bool is_complete;
    MachineFailed::Kind kind;
    std::array<char, 1022> message;
  };

  [[noreturn]] void run_child(PartitionIndex worker, int parent_pid) const;
  MachineFailed describe_failure(PartitionIndex worker, int wait_status) const;

  const MachineContext& machine_;
  Arena message_arena_;
  /// By worker. The message is that of the exception that ended it.
  std::span<WorkerResult> results_;
  /// By worker.
  std::vector<int> process_ids_;
  /// By process id: the workers that have not been reaped.
  std::map<int, PartitionIndex> live_workers_;
  PauseDetector pause_detector_;
};

}  // namespace orbitwarp
