#include "cluster/node/records/checksum_vfs.h"

#include <sqlite3.h>

#include <array>
#include <cstring>
#include <mutex>

#include "base/hash.h"

namespace orbitwarp {
namespace {

constexpr int kHeaderBytes = 100;

struct Page {
  std::array<char, kDatabasePageBytes - kPageChecksumBytes> content;
  std::uint64_t checksum;

  std::uint64_t compute_checksum(sqlite3_int64 offset) const {
    return hash_bytes({content.data(), content.size()}, offset);
  }
};
static_assert(sizeof(Page) == kDatabasePageBytes);

sqlite3_vfs* default_vfs = nullptr;
const sqlite3_io_methods* default_methods = nullptr;

int read_page(sqlite3_file* file, void* buffer, int size_bytes, sqlite3_int64 offset) {
  // SQLite reads the header before it rolls back a torn write, and later again with its page.
  if (offset + size_bytes <= kHeaderBytes)
    return default_methods->xRead(file, buffer, size_bytes, offset);
  const int offset_in_page = offset % kDatabasePageBytes;
  const sqlite3_int64 page_offset = offset - offset_in_page;
  Page page;
  const int result = default_methods->xRead(file, &page, sizeof page, page_offset);
  if (result != SQLITE_OK && result != SQLITE_IOERR_SHORT_READ) return result;
  if (offset_in_page + size_bytes > kDatabasePageBytes ||
      page.checksum != page.compute_checksum(page_offset))
    return SQLITE_CORRUPT;
  std::memcpy(buffer, reinterpret_cast<const char*>(&page) + offset_in_page, size_bytes);
  return SQLITE_OK;
}

int write_page(sqlite3_file* file, const void* buffer, int size_bytes, sqlite3_int64 offset) {
  if (size_bytes != kDatabasePageBytes) return SQLITE_CORRUPT;
  Page page;
  std::memcpy(&page, buffer, sizeof page);
  page.checksum = page.compute_checksum(offset);
  return default_methods->xWrite(file, &page, sizeof page, offset);
}

int open_file(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags,
              int* output_flags) {
  const int result = default_vfs->xOpen(default_vfs, path, file, flags, output_flags);
  if (result != SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) return result;
  static const sqlite3_io_methods kMethods = [&] {
    default_methods = file->pMethods;
    sqlite3_io_methods methods = *default_methods;
    // Later versions can map the file, which bypasses xRead.
    methods.iVersion = 1;
    methods.xRead = read_page;
    methods.xWrite = write_page;
    return methods;
  }();
  file->pMethods = &kMethods;
  return SQLITE_OK;
}

}  // namespace

bool is_page_intact(ByteView content, std::uint64_t offset) {
  Page page;
  if (content.size() < sizeof page) return false;
  std::memcpy(&page, content.data(), sizeof page);
  return page.checksum == page.compute_checksum(offset);
}

bool repair_flipped_bit(Bytes& page, std::uint64_t offset) {
  for (char& byte : page) {
    const char original = byte;
    for (int bit_index = 0; bit_index < 8; ++bit_index) {
      byte = static_cast<char>(original ^ (1 << bit_index));
      if (is_page_intact(page, offset)) return true;
    }
    byte = original;
  }
  return false;
}

const char* register_checksum_vfs() {
  static sqlite3_vfs vfs;
  static std::once_flag registration;
  std::call_once(registration, [] {
    default_vfs = sqlite3_vfs_find(nullptr);
    vfs = *default_vfs;
    vfs.zName = "orbitwarp-checksums";
    vfs.xOpen = open_file;
    sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
  });
  return vfs.zName;
}

}  // namespace orbitwarp
