#include "cli/stop_signals.h"

#include <atomic>
#include <csignal>
#include <initializer_list>

namespace orbitwarp {
namespace {

std::atomic<bool> has_received_signal = false;

}  // namespace

void catch_stop_signals() {
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int) { has_received_signal = true; });
  }
}

bool is_stop_requested() { return has_received_signal; }

}  // namespace orbitwarp
