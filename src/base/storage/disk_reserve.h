// The free space that a node withholds from runs, so that etcd and the commit markers can still be
// written on a disk that runs have filled.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/bytes.h"

namespace orbitwarp {

/// Exceeds the 64 MB that etcd allocates for each further file of its log.
inline constexpr std::int64_t kDiskReserveBytes = 64 << 20;

/// Makes the functions below apply the reserve in this process, and so ObjectWriter too.
void enable_disk_reserve();

/// Throws std::system_error with ENOSPC unless the file system of `path`, which must exist, takes
/// `size_bytes` without the reserve.
void check_disk_reserve(const std::filesystem::path& path, std::uint64_t size_bytes);

/// write_file_durably with check_disk_reserve.
void write_file_above_reserve(const std::filesystem::path& path, ByteView content);

}  // namespace orbitwarp
