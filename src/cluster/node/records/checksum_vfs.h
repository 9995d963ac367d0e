// An SQLite VFS that detects every change of a database file that it did not make.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace orbitwarp {

inline constexpr int kDatabasePageBytes = 4096;
/// The last bytes of a page, which the database must reserve: the XXH3-64 of the others, seeded
/// with the page's offset in the file.
inline constexpr int kPageChecksumBytes = 8;

/// `content` starts with the page that is at `offset` in the file.
bool is_page_intact(ByteView content, std::uint64_t offset);

/// Inverts the one bit of the corrupt `page` with which its checksum is right. Returns false, and
/// leaves it unchanged, if there is none. This computes up to 32,768 checksums.
bool repair_flipped_bit(Bytes& page, std::uint64_t offset);

/// Returns the name of the VFS. With it, reading a page whose checksum is wrong is SQLITE_CORRUPT.
const char* register_checksum_vfs();

}  // namespace orbitwarp
