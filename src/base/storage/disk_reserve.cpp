#include "base/storage/disk_reserve.h"

#include <fmt/core.h>

#include <atomic>
#include <system_error>

#include "base/files.h"

namespace orbitwarp {
namespace {

/// Each concurrent writer can pass the reserve by one chunk.
constexpr std::size_t kChunkBytes = 1 << 20;

std::atomic<bool> is_reserve_enabled = false;

}  // namespace

void enable_disk_reserve() { is_reserve_enabled = true; }

void check_disk_reserve(const std::filesystem::path& path, std::uint64_t size_bytes) {
  if (!is_reserve_enabled || space(path).available >= kDiskReserveBytes + size_bytes) return;
  throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                          fmt::format("cannot write {} bytes to {} and keep {} MiB of disk free",
                                      size_bytes, path.string(), kDiskReserveBytes >> 20));
}

void write_file_above_reserve(const std::filesystem::path& path, ByteView content) {
  stream_file_durably(path, [&](const ByteSink& sink) {
    for (std::size_t offset = 0; offset < content.size(); offset += kChunkBytes) {
      check_disk_reserve(path.parent_path(), content.size() - offset);
      sink(content.substr(offset, kChunkBytes));
    }
  });
}

}  // namespace orbitwarp
