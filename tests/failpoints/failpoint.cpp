// Replaces src/base/failpoint.cpp in the test program `orbitwarp_failpoints`.
#include "base/failpoint.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>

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

void pause_at_failpoint(std::string_view name) {
  while (is_failpoint_active(name)) usleep(10'000);
}

}  // namespace orbitwarp
