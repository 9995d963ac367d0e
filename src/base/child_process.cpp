#include "base/child_process.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/errors.h"

namespace orbitwarp {
namespace {

constexpr int kExecFailedStatus = 127;
constexpr std::chrono::milliseconds kPollInterval{1};

/// Async-signal-safe. Covers all descriptors but the standard streams. close_range would need Linux
/// 5.11 and glibc 2.34.
bool set_close_on_exec() {
  const int directory = open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 4096 + sizeof(dirent64)> buffer;
  long size_bytes = 0;
  while ((size_bytes = syscall(SYS_getdents64, directory, buffer.data(),
                               buffer.size() - sizeof(dirent64))) > 0) {
    for (long offset = 0; offset < size_bytes;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      offset += entry->d_reclen;
      int descriptor = 0;
      std::from_chars(entry->d_name, &buffer[offset], descriptor);
      if (descriptor > STDERR_FILENO && fcntl(descriptor, F_SETFD, FD_CLOEXEC) != 0) return false;
    }
  }
  return size_bytes == 0;
}

/// Async-signal-safe. Overwrites the values of `descriptors`.
bool install_descriptors(std::map<int, int>& descriptors) {
  if (!set_close_on_exec()) return false;
  // A source may equal another entry's target, so all sources first move above all targets.
  for (auto& [target, source] : descriptors) {
    source = fcntl(source, F_DUPFD_CLOEXEC, descriptors.rbegin()->first + 1);
  }
  for (const auto& [target, source] : descriptors) {
    if (dup2(source, target) < 0) return false;
  }
  return true;
}

/// Async-signal-safe.
bool configure_signals(pid_t parent_pid, bool is_daemon) {
  sigset_t empty_set;
  sigemptyset(&empty_set);
  if (sigprocmask(SIG_SETMASK, &empty_set, nullptr) != 0) return false;
  if (is_daemon) return setsid() >= 0;
  return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && setpgid(0, 0) == 0;
}

pid_t spawn_process(const ChildProcessOptions& options, bool is_daemon) {
  const std::string& program = options.arguments.front();
  ChildProcessOptions child = options;
  if (program == kOwnProgramPath) child.arguments[0] = std::filesystem::read_symlink(program);
  std::vector<char*> arguments(child.arguments.size() + 1, nullptr);
  for (std::size_t i = 0; i < child.arguments.size(); ++i) arguments[i] = child.arguments[i].data();
  std::vector<char*> environment;
  for (char** variable = environ; child.inherits_environment && *variable != nullptr; ++variable)
    environment.push_back(*variable);
  for (std::string& variable : child.added_environment) environment.push_back(variable.data());
  environment.push_back(nullptr);
  const pid_t parent_pid = getpid();

  const pid_t pid = fork();
  if (pid < 0) throw_system_error("cannot start " + program);
  if (pid > 0) return pid;

  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + child.nice_increment);
  if (configure_signals(parent_pid, is_daemon) && install_descriptors(child.descriptors) &&
      (child.working_directory.empty() || chdir(child.working_directory.c_str()) == 0)) {
    execve(program.c_str(), arguments.data(), environment.data());
  }
  _exit(kExecFailedStatus);
}

}  // namespace

pid_t start_daemon(const ChildProcessOptions& options) {
  return spawn_process(options, /*is_daemon=*/true);
}

std::string describe_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  const int signal_number = WTERMSIG(wait_status);
  return fmt::format("was killed by signal {} ({})", signal_number, strsignal(signal_number));
}

bool has_ended_itself(int wait_status) {
  constexpr std::array kFaultSignals = {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
  return WIFEXITED(wait_status) || std::ranges::count(kFaultSignals, WTERMSIG(wait_status)) > 0;
}

ChildProcess::ChildProcess(const ChildProcessOptions& options)
    : pid_(spawn_process(options, /*is_daemon=*/false)) {}

ChildProcess::~ChildProcess() {
  if (wait_status_) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

std::optional<int> ChildProcess::wait_for_exit(std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!wait_status_) {
    int status = 0;
    const pid_t result = waitpid(pid_, &status, WNOHANG);
    if (result < 0) throw_system_error(fmt::format("cannot wait for process {}", pid_));
    if (result == pid_) return wait_status_ = status;
    if (std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  return wait_status_;
}

}  // namespace orbitwarp
