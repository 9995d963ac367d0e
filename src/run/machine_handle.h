#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <vector>

#include "base/child_process.h"
#include "base/files.h"
#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

/// The control plane's end of parallel/machine/machine_protocol.h. The machine process and its
/// workers end with this object. Not thread-safe.
class MachineHandle {
 public:
  /// `options` may add descriptors.
  explicit MachineHandle(const MachineJob& job, ChildProcessOptions options = {});
  ~MachineHandle();

  /// Waits at most `timeout` for reports. The death of the process is reported as a crash.
  std::vector<MachineReport> read_reports(std::chrono::milliseconds timeout);

  void acknowledge_segment(TimeNs end_ns);
  void request_checkpoint();
  /// Makes a standby take over.
  void send_job(const MachineJob& job);

  /// Does not wait for the exit, as the destructor does.
  void request_exit();

 private:
  void send_pending_output();
  MachineFailed describe_exit();

  FileDescriptor socket_;
  ChildProcess process_;
  Bytes pending_input_;
  Bytes pending_output_;
};

}  // namespace orbitwarp
