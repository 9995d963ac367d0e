// Replaces src/base/failpoint.cpp in the test program `orbitwarp_failpoints`.
#include "base/failpoint.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace orbitwarp {
namespace {

std::filesystem::path get_failpoint_path(std::string_view name) {
  const char* directory = std::getenv("ORBITWARP_FAILPOINTS");
  return directory == nullptr ? std::filesystem::path() : std::filesystem::path(directory) / name;
}

}  // namespace

bool is_failpoint_active(std::string_view name) {
  return access(get_failpoint_path(name).c_str(), F_OK) == 0;
}

void crash_at_failpoint(std::string_view name) {
  if (unlink(get_failpoint_path(name).c_str()) == 0) raise(SIGKILL);
}

std::optional<std::uint64_t> read_failpoint_value(std::string_view name) {
  std::ifstream file(get_failpoint_path(name));
  if (!file) return std::nullopt;
  std::uint64_t value = 0;
  file >> value;
  return value;
}

void pause_at_failpoint(std::string_view name) {
  if (name.starts_with("before_epoch_") && is_failpoint_active("slow_epochs")) usleep(60'000);
  if (name == "step" && is_failpoint_active("slow_steps")) usleep(10'000);
  while (is_failpoint_active(name)) usleep(10'000);
}

}  // namespace orbitwarp

/// While the failpoint "slow_disk" is active, the syncs of all its processes take turns, and each
/// lasts as long as three operations of a disk with 10 IOPS.
extern "C" int fsync(int descriptor) {
  const int lock = open(orbitwarp::get_failpoint_path("slow_disk").c_str(), O_RDONLY | O_CLOEXEC);
  if (lock >= 0) {
    flock(lock, LOCK_EX);
    usleep(300'000);
    close(lock);
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
