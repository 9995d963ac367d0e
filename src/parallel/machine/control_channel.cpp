#include "parallel/machine/control_channel.h"

#include <unistd.h>

#include <array>

#include "base/files.h"

namespace orbitwarp {

std::optional<std::string> ControlChannel::read_line(std::chrono::milliseconds timeout) {
  while (unread_.find('\n') == std::string::npos) {
    if (is_closed_ || !wait_until_readable(kControlDescriptor, timeout)) return std::nullopt;
    std::array<char, 4096> buffer;
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(kControlDescriptor, buffer.data(), buffer.size()));
    is_closed_ = count <= 0;
    if (!is_closed_) unread_.append(buffer.data(), count);
  }
  std::string line = unread_.substr(0, unread_.find('\n'));
  unread_.erase(0, line.size() + 1);
  return line;
}

void ControlChannel::send_report(const MachineReport& report) {
  const std::string line = encode_machine_report(report) + '\n';
  const std::scoped_lock lock(write_mutex_);
  try {
    write_all(kControlDescriptor, line, "the control socket");
  } catch (const std::system_error&) {
    // read_line sees the closed socket too, and the process then exits.
  }
}

}  // namespace orbitwarp
