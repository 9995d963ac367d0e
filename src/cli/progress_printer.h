#pragma once

#include <string>

#include "run/run_status.h"
#include "run/timing.h"

namespace orbitwarp {

/// One line such as "running: 45 of 1200 s saved, 48.1 M events/s, 0:57 left". `durability` says
/// what holds for the committed time.
std::string format_progress(const RunStatus& status, std::string_view durability);

/// Shows a run's progress on standard error: in place on a terminal, otherwise one line a second.
/// The reason for a halt or a restart stays visible.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(std::string durability);
  ~ProgressPrinter();

  void print_status(const RunStatus& status);

 private:
  std::string durability_;
  bool is_terminal_;
  RunState last_state_ = RunState::kRunning;
  SteadyClock::time_point next_print_time_;
};

}  // namespace orbitwarp
