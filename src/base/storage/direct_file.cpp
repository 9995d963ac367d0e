#include "base/storage/direct_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/storage/disk_reserve.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kBufferBytes = 1 << 20;
constexpr std::size_t kBlockBytes = 4096;

/// A file system without direct I/O rejects the flag, and transfers then use the page cache.
void set_direct_io(const FileDescriptor& file, bool is_enabled) {
  fcntl(file.get(), F_SETFL, is_enabled ? O_DIRECT : 0);
}

/// Calls `transfer`, and repeats it through the page cache if O_DIRECT refuses its alignment, as it
/// does at the end of a file or after a partial write.
template <typename Transfer>
ssize_t transfer_bytes(const FileDescriptor& file, const Transfer& transfer) {
  const ssize_t count = TEMP_FAILURE_RETRY(transfer());
  if (count >= 0 || errno != EINVAL) return count;
  set_direct_io(file, false);
  return TEMP_FAILURE_RETRY(transfer());
}

}  // namespace

DirectBuffer::DirectBuffer(std::size_t size_bytes)
    : arena(size_bytes), bytes(arena.allocate<char>(size_bytes)) {
  if (madvise(bytes.data(), size_bytes, MADV_DONTFORK) != 0) {
    throw_system_error("cannot set MADV_DONTFORK on a file buffer");
  }
}

// A direct read touches its whole buffer, which would dominate the cost of a small file.
DirectFileReader::DirectFileReader(const std::filesystem::path& path)
    : path_(path),
      file_(open_file(path, O_RDONLY)),
      buffer_(std::min(kBufferBytes, round_up(file_size(path) + 1, kBlockBytes))) {
  set_direct_io(file_, true);
}

ByteView DirectFileReader::read_chunk() {
  const ssize_t count = transfer_bytes(
      file_, [&] { return read(file_.get(), buffer_.bytes.data(), buffer_.bytes.size()); });
  if (count < 0) throw_system_error("cannot read " + path_.string());
  return {buffer_.bytes.data(), static_cast<std::size_t>(count)};
}

void DirectFileReader::skip_chunks(std::size_t chunk_count) {
  if (lseek(file_.get(), chunk_count * buffer_.bytes.size(), SEEK_CUR) < 0)
    throw_system_error("cannot seek in " + path_.string());
}

DirectFileWriter::DirectFileWriter(const std::filesystem::path& path)
    : path_(path), file_(open_file(path, O_WRONLY | O_CREAT | O_TRUNC)), buffer_(kBufferBytes) {
  set_direct_io(file_, true);
}

void DirectFileWriter::append(ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t count =
        bytes.copy(buffer_.bytes.data() + buffered_bytes_, kBufferBytes - buffered_bytes_);
    bytes.remove_prefix(count);
    buffered_bytes_ += count;
    if (buffered_bytes_ == kBufferBytes) flush_buffer();
  }
}

void DirectFileWriter::finish() {
  flush_buffer();
  if (fsync(file_.get()) != 0) throw_system_error("cannot sync " + path_.string());
}

void DirectFileWriter::flush_buffer() {
  check_disk_reserve(path_, buffered_bytes_);
  for (ByteView bytes(buffer_.bytes.data(), std::exchange(buffered_bytes_, 0)); !bytes.empty();) {
    const ssize_t count =
        transfer_bytes(file_, [&] { return write(file_.get(), bytes.data(), bytes.size()); });
    if (count < 0) throw_system_error("cannot write " + path_.string());
    bytes.remove_prefix(count);
  }
}

}  // namespace orbitwarp
