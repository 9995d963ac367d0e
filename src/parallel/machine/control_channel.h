#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <string>

#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

/// The machine process's end of the control socket.
class ControlChannel {
 public:
  /// Returns the next line, or nothing after `timeout` or once the socket is closed.
  std::optional<std::string> read_line(std::chrono::milliseconds timeout);

  bool is_closed() const { return is_closed_; }

  /// Thread-safe. A report to a closed socket is discarded.
  void send_report(const MachineReport& report);

 private:
  std::string unread_;
  bool is_closed_ = false;
  std::mutex write_mutex_;
};

}  // namespace orbitwarp
