// A failed write to standard output or standard error must neither end a command that is still
// working, as SIGPIPE or an exception would, nor hide that its output is incomplete.
#pragma once

namespace orbitwarp {

/// Ignores SIGPIPE, and replaces `stdout` and `stderr` with streams on which every write succeeds.
void defer_stream_errors();

/// Flushes `stdout`. Throws std::system_error if any write to it has failed, unless a reader such
/// as `head` has closed its pipe.
void finish_standard_output();

}  // namespace orbitwarp
