#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/stopwatch.h"

namespace orbitwarp {

/// Finds the processes that the kernel does not let run: stopped by a signal or a debugger, frozen,
/// or in one uninterruptible sleep. A process that computes, waits for a core or waits for another
/// process is not paused.
class PauseDetector {
 public:
  /// Reads the state of each process, unless the last call was a moment ago.
  void sample_processes(const std::vector<int>& process_ids);
  /// Those that have not run for a second.
  std::vector<int> list_paused_processes() const;

 private:
  struct Pause {
    /// The kernel's counts of context switches.
    std::string switch_counts;
    Stopwatch stopwatch;
  };

  Stopwatch sample_stopwatch_;
  std::map<int, Pause> pauses_;
};

}  // namespace orbitwarp
