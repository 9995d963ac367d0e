#include "cluster/node/records/history_quarantine.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <set>

#include "base/compression.h"
#include "base/files.h"
#include "base/nonce.h"
#include "cluster/node/records/checksum_vfs.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kQuarantineExtension = ".corrupt";
constexpr const char* kSalvagedExtension = ".salvaged";
constexpr std::uint64_t kPagesPerRequest = 256;
constexpr ByteView kZstdMagic = "\x28\xb5\x2f\xfd";
/// SQLite ends the first part of a row that exceeds its page with the number of an overflow page,
/// which in turn starts with the number of the next one, or 0.
constexpr std::size_t kPageNumberBytes = 4;
/// Bounds the time of a request for a file that is corrupt throughout, or has no page checksums.
constexpr std::size_t kMaxFailedRepairs = 8;
/// "run-" and 16 hexadecimal digits.
constexpr std::size_t kRunIdBytes = 20;
/// An entry of the index of the ids starts with the size of its header and the type of the id, a
/// blob of kRunIdBytes. The type of the row id and then the id itself follow.
constexpr ByteView kIndexEntryPrefix = "\x03\x34";
constexpr std::size_t kIndexEntryHeaderBytes = 3;

bool is_run_id(ByteView text) {
  constexpr ByteView kPrefix = "run-";
  return text.size() == kRunIdBytes && text.starts_with(kPrefix) &&
         text.find_first_not_of("0123456789abcdef", kPrefix.size()) == ByteView::npos;
}

/// Finds the records in a database file by their zstd frames, which have checksums. It trusts none
/// of SQLite's structures, so damage costs only the records that it touches. A single flipped bit
/// in a page costs none.
class RecordScanner {
 public:
  explicit RecordScanner(const fs::path& path)
      : file_(open_file(path, O_RDONLY)),
        page_count_((file_size(path) + kDatabasePageBytes - 1) / kDatabasePageBytes) {}

  std::uint64_t get_page_count() const { return page_count_; }

  void scan_page(std::uint64_t page_index, SalvagedRecords& salvaged) const {
    const Bytes page = read_page(page_index);
    for (std::size_t offset = 0; (offset = page.find(kZstdMagic, offset)) != Bytes::npos;
         ++offset) {
      if (const std::optional<Bytes> text = decompress_row(ByteView(page).substr(offset)))
        salvaged.records.push_back(decode_run_record(*text));
    }
    // An id has no checksum of its own.
    if (!is_page_intact(page, page_index * kDatabasePageBytes)) return;
    for (std::size_t offset = 0;
         (offset = page.find(kIndexEntryPrefix, offset)) < page.size() - kIndexEntryHeaderBytes;
         ++offset) {
      Bytes id = page.substr(offset + kIndexEntryHeaderBytes, kRunIdBytes);
      if (is_run_id(id)) salvaged.indexed_ids.push_back(std::move(id));
    }
  }

 private:
  /// What cannot be read is zero.
  Bytes read_page(std::uint64_t page_index) const {
    if (corrupt_pages_.contains(page_index)) return corrupt_pages_.at(page_index);
    const std::uint64_t offset = page_index * kDatabasePageBytes;
    Bytes page(kDatabasePageBytes, '\0');
    std::ignore = pread(file_.get(), page.data(), page.size(), offset);
    if (failed_repair_count_ < kMaxFailedRepairs && !is_page_intact(page, offset)) {
      failed_repair_count_ += !repair_flipped_bit(page, offset);
      corrupt_pages_[page_index] = page;
    }
    return page;
  }

  std::optional<std::uint64_t> parse_page_index(ByteView bytes) const {
    std::uint32_t number = 0;
    std::memcpy(&number, bytes.data(), kPageNumberBytes);
    number = be32toh(number);
    return number > 1 && number <= page_count_ ? std::optional(number - 1) : std::nullopt;
  }

  Bytes read_overflow_pages(std::uint64_t first_index, std::size_t reserved_bytes) const {
    Bytes content;
    std::set<std::uint64_t> visited_indices;
    for (std::optional index = first_index; index && visited_indices.insert(*index).second;) {
      const Bytes page = read_page(*index);
      content.append(page, kPageNumberBytes, page.size() - kPageNumberBytes - reserved_bytes);
      index = parse_page_index(page);
    }
    return content;
  }

  /// `bytes` reaches from the start of a frame to the end of its page.
  std::optional<Bytes> decompress_row(ByteView bytes) const {
    if (std::optional<Bytes> text = decompress_first_frame(bytes)) return text;
    for (std::size_t size = 0; size + kPageNumberBytes <= bytes.size(); ++size) {
      const std::optional<std::uint64_t> overflow_index = parse_page_index(bytes.substr(size));
      if (!overflow_index) continue;
      // The pages of format version 1 have no checksum.
      for (const std::size_t reserved_bytes : {kPageChecksumBytes, 0}) {
        if (std::optional<Bytes> text =
                decompress_first_frame(Bytes(bytes.substr(0, size)) +
                                       read_overflow_pages(*overflow_index, reserved_bytes)))
          return text;
      }
    }
    return std::nullopt;
  }

  const FileDescriptor file_;
  const std::uint64_t page_count_;
  /// By page index, after the attempt to repair them.
  mutable std::map<std::uint64_t, Bytes> corrupt_pages_;
  mutable std::size_t failed_repair_count_ = 0;
};

}  // namespace

SalvagedRecords scan_history_file(const fs::path& path, std::uint64_t first_page_index) {
  const RecordScanner scanner(path);
  const std::uint64_t end_index =
      std::min(first_page_index + kPagesPerRequest, scanner.get_page_count());
  SalvagedRecords salvaged;
  for (std::uint64_t index = first_page_index; index < end_index; ++index)
    scanner.scan_page(index, salvaged);
  if (end_index < scanner.get_page_count()) salvaged.next_page_index = end_index;
  return salvaged;
}

HistoryQuarantine::HistoryQuarantine(fs::path database_path)
    : database_path_(std::move(database_path)) {}

void HistoryQuarantine::add_database() const {
  if (!exists(database_path_)) return;
  rename_durably(database_path_, fmt::format("{}.{:016x}{}", database_path_.string(),
                                             generate_nonce(), kQuarantineExtension));
}

std::vector<std::string> HistoryQuarantine::list_files() const {
  std::vector<std::string> names;
  if (!exists(database_path_.parent_path())) return names;
  for (const fs::directory_entry& entry : fs::directory_iterator(database_path_.parent_path())) {
    const fs::path& path = entry.path();
    if (path.extension() == kQuarantineExtension && path.stem().stem() == database_path_.filename())
      names.push_back(path.filename());
  }
  return names;
}

fs::path HistoryQuarantine::get_path(const std::string& file_name) const {
  if (std::ranges::count(list_files(), file_name) == 0)
    throw InputError("\"{}\" is not a quarantined copy of the history", file_name);
  return database_path_.parent_path() / file_name;
}

SalvagedRecords HistoryQuarantine::salvage_records(const SalvageHistoryRequest& request) const {
  return scan_history_file(get_path(request.file_name), request.first_page_index);
}

void HistoryQuarantine::release_file(const ReleaseHistoryRequest& request) const {
  const fs::path path = get_path(request.file_name);
  if (request.keeps_file) {
    rename_durably(path, fs::path(path).replace_extension(kSalvagedExtension));
  } else {
    fs::remove(path);
  }
}

}  // namespace orbitwarp
