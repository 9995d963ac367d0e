#include "base/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <system_error>

#include "base/errors.h"
#include "base/files.h"

namespace orbitwarp {
namespace {

/// The first failed write to standard output. The lock of the result stream protects it.
std::error_code output_error;
int result_descriptor = STDOUT_FILENO;
/// Null until reserve_standard_output.
std::FILE* reserved_stream = nullptr;

ssize_t write_output(void* /*cookie*/, const char* data, std::size_t size) {
  try {
    if (!output_error) write_all(result_descriptor, {data, size}, "standard output");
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

void reserve_standard_output() {
  const int descriptor = fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  if (descriptor < 0 || dup2(STDERR_FILENO, STDOUT_FILENO) < 0)
    throw_system_error("cannot duplicate a standard stream");
  result_descriptor = descriptor;
  reserved_stream = std::exchange(stdout, stderr);
}

std::FILE* get_result_stream() { return reserved_stream != nullptr ? reserved_stream : stdout; }

void finish_standard_output() {
  std::fflush(get_result_stream());
  if (output_error && output_error != std::errc::broken_pipe) {
    throw std::system_error(output_error, "cannot write standard output");
  }
}

}  // namespace orbitwarp
