// Sequential file I/O that bypasses the page cache where the file system allows it.
//
// Allocating cache pages for a run's output costs more CPU time than encoding that output, and the
// thread that pays it delays every worker. A cached page would also hide a corrupt block on disk.
#pragma once

#include <filesystem>

#include "base/arena.h"
#include "base/files.h"

namespace orbitwarp {

/// Memory that meets the requirements of O_DIRECT: aligned to a page, and not copied by fork(2).
struct DirectBuffer {
  explicit DirectBuffer(std::size_t size_bytes);

  Arena arena;
  std::span<char> bytes;
};

class DirectFileReader {
 public:
  explicit DirectFileReader(const std::filesystem::path& path);

  /// Empty at the end of the file. Valid until the next call.
  ByteView read_chunk();
  void skip_chunks(std::size_t chunk_count);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  DirectBuffer buffer_;
};

class DirectFileWriter {
 public:
  /// Creates or truncates `path`.
  explicit DirectFileWriter(const std::filesystem::path& path);

  void append(ByteView bytes);
  /// Makes the content durable. After a failure the file must be discarded, because fsync(2)
  /// reports a lost write only once.
  void finish();

 private:
  void flush_buffer();

  std::filesystem::path path_;
  FileDescriptor file_;
  DirectBuffer buffer_;
  std::size_t buffered_bytes_ = 0;
};

}  // namespace orbitwarp
