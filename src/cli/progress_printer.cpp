#include "cli/progress_printer.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cmath>
#include <iostream>
#include <utility>

namespace orbitwarp {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

std::string format_progress(const RunStatus& status, std::string_view durability) {
  const auto convert_to_seconds = [](TimeNs time_ns) {
    return static_cast<double>(time_ns) / kSecond;
  };
  std::string line =
      fmt::format("{}: {:g} of {:g} s {}", get_state_name(status.state),
                  convert_to_seconds(status.committed_ns), convert_to_seconds(status.duration_ns),
                  status.is_output_lost ? "lost" : durability);
  if (status.state == RunState::kRunning) {
    line += fmt::format(", at {:.1f} s, {:.2f} M events/s", convert_to_seconds(status.simulated_ns),
                        status.events_per_s / 1e6);
  }
  if (status.simulated_s_per_s)
    line += fmt::format(", {:.3g} x real time", *status.simulated_s_per_s);
  if (status.remaining_wall_s) {
    const long long remaining_s = std::llround(*status.remaining_wall_s);
    line += fmt::format(", {}:{:02} left", remaining_s / 60, remaining_s % 60);
  }
  if (const std::size_t count = status.mirrors.size(); count > 0)
    line += fmt::format(", {} mirror{}", count, count > 1 ? "s" : "");
  // A local run has no id, and only one machine.
  if (!status.id.empty() && !status.limiting_machine.empty())
    line += fmt::format(", limited by {}: {}", status.limiting_machine, status.limiting_cause);
  if (!status.reason.empty()) line += fmt::format(" ({})", status.reason);
  return line;
}

ProgressPrinter::ProgressPrinter(std::string durability)
    : durability_(std::move(durability)), is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressPrinter::~ProgressPrinter() {
  if (is_terminal_) std::cerr << kEraseLine;
}

void ProgressPrinter::print_status(const RunStatus& status) {
  const bool has_new_state = std::exchange(last_state_, status.state) != status.state;
  if (!has_new_state && SteadyClock::now() < next_print_time_) return;
  next_print_time_ = SteadyClock::now() + (is_terminal_ ? 200ms : 900ms);
  const std::string line = format_progress(status, durability_);
  if (is_terminal_) std::cerr << kEraseLine;
  if (!is_terminal_ || (has_new_state && !status.reason.empty())) {
    std::cerr << line + "\n";
  } else {
    // Line wrapping is disabled meanwhile, because a wrapped line cannot be erased.
    std::cerr << "\x1b[?7l" + line + "\x1b[?7h";
  }
}

}  // namespace orbitwarp
