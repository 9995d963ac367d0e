#include "cli/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <system_error>

#include "base/errors.h"
#include "base/files.h"

namespace orbitwarp {
namespace {

/// The first failed write to standard output. The lock of `stdout` protects it.
std::error_code output_error;

ssize_t write_output(void* /*cookie*/, const char* data, std::size_t size) {
  try {
    if (!output_error) write_all(STDOUT_FILENO, {data, size}, "standard output");
  } catch (const std::system_error& error) {
    output_error = error.code();
  }
  return size;
}

ssize_t write_diagnostic(void* /*cookie*/, const char* data, std::size_t size) {
  try {
    write_all(STDERR_FILENO, {data, size}, "standard error");
  } catch (const std::system_error&) {
    // No result depends on a diagnostic, and this failure cannot be reported.
  }
  return size;
}

std::FILE* open_stream(cookie_write_function_t* write_bytes, int buffer_mode) {
  std::FILE* const stream = fopencookie(nullptr, "w", {.write = write_bytes});
  if (stream == nullptr) throw_system_error("cannot open a standard stream");
  std::setvbuf(stream, nullptr, buffer_mode, 0);
  return stream;
}

}  // namespace

void defer_stream_errors() {
  std::signal(SIGPIPE, SIG_IGN);
  // Otherwise a file of the run would get the number of a closed stream, and its messages.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
  // In glibc these are ordinary variables.
  stdout = open_stream(write_output, _IOLBF);
  stderr = open_stream(write_diagnostic, _IONBF);
}

void finish_standard_output() {
  std::fflush(stdout);
  if (output_error && output_error != std::errc::broken_pipe) {
    throw std::system_error(output_error, "cannot write standard output");
  }
}

}  // namespace orbitwarp
