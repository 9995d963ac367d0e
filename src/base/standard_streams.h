// A failed write to standard output or standard error must neither end a command that is still
// working, as SIGPIPE or an exception would, nor hide that its output is incomplete.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <utility>

namespace orbitwarp {

/// Ignores SIGPIPE, and replaces `stdout` and `stderr` with streams on which every write succeeds.
void defer_stream_errors();

/// Leaves the standard output to print_result alone. From now on `stdout` and descriptor 1, also in
/// child processes, lead to standard error. A command calls it before it can load a plugin.
void reserve_standard_output();

/// The line-buffered stream of the standard output with which the program started.
std::FILE* get_result_stream();

template <typename... Arguments>
void print_result(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print(get_result_stream(), format, std::forward<Arguments>(arguments)...);
}

/// Flushes the results. Throws std::system_error if any write of them has failed, unless a reader
/// such as `head` has closed its pipe.
void finish_standard_output();

}  // namespace orbitwarp
