// A child process that cannot outlive its parent.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace orbitwarp {

/// The path of the running program, even if its file has since been replaced.
inline constexpr const char* kOwnProgramPath = "/proc/self/exe";

struct ChildProcessOptions {
  /// The absolute path of the program, then its arguments.
  std::vector<std::string> arguments;
  /// Maps a descriptor of the child to one of the parent. Besides these, the child inherits only
  /// the standard streams.
  std::map<int, int> descriptors;
  /// If empty, that of the parent.
  std::filesystem::path working_directory;
  bool inherits_environment = true;
  /// Further variables, each as NAME=VALUE.
  std::vector<std::string> added_environment;
  /// Added to the parent's nice value.
  int nice_increment = 0;
};

/// Starts a process that does outlive its parent, as the leader of a new session.
pid_t start_daemon(const ChildProcessOptions& options);

/// For example "was killed by signal 9 (Killed)".
std::string describe_wait_status(int wait_status);
/// False if the signal that ended the process must have come from outside, such as SIGKILL.
bool has_ended_itself(int wait_status);

/// The child has its own process group, so a terminal's SIGINT reaches only the parent. It receives
/// SIGKILL when this object is destroyed, and when the *thread* that created it exits. If the
/// program cannot be executed, the exit status is 127.
class ChildProcess {
 public:
  explicit ChildProcess(const ChildProcessOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }

  /// Returns the status of waitpid(2), or nothing if the child still runs after `timeout`.
  std::optional<int> wait_for_exit(std::chrono::milliseconds timeout = {});

 private:
  pid_t pid_ = 0;
  std::optional<int> wait_status_;
};

}  // namespace orbitwarp
