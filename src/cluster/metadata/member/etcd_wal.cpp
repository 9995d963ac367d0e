#include "cluster/metadata/member/etcd_wal.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <set>
#include <vector>

#include "base/errors.h"
#include "base/files.h"
#include "base/nonce.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

// A file is a sequence of frames: a 64-bit little-endian header, a walpb.Record, and padding to a
// multiple of 8 bytes. The header holds the record's size, and in its top byte 0x80 plus the size
// of the padding, if any.
constexpr std::size_t kFrameHeaderBytes = 8;
constexpr int kPaddingShift = 56;

enum RecordType : std::uint8_t { kMetadata = 1, kEntry, kHardState, kChecksumSeed, kSnapshot };

// Field numbers of etcdserverpb.Metadata, walpb.Record, raftpb.Entry, raftpb.HardState and
// walpb.Snapshot.
enum MetadataField : std::uint8_t { kMetadataMemberId = 1 };
enum RecordField : std::uint8_t { kRecordType = 1, kRecordChecksum, kRecordData };
enum EntryField : std::uint8_t { kEntryTerm = 2, kEntryIndex };
enum HardStateField : std::uint8_t { kHardStateTerm = 1, kHardStateCommit = 3 };
enum SnapshotField : std::uint8_t { kSnapshotIndex = 1, kSnapshotTerm };

struct Record {
  std::uint64_t type = 0;
  /// CRC-32C of the data of this record and of all earlier ones.
  std::uint32_t checksum = 0;
  ByteView data;
  std::size_t frame_bytes = 0;
};

struct LogSummary {
  struct File {
    fs::path path;
    std::size_t valid_bytes = 0;
  };
  std::vector<File> files;
  LogPosition last_position;
  std::uint32_t checksum = 0;
};

constexpr std::array<std::uint32_t, 256> kCrc32cTable = [] {
  std::array<std::uint32_t, 256> table{};
  for (std::uint32_t byte = 0; byte < table.size(); ++byte) {
    std::uint32_t remainder = byte;
    for (int bit = 0; bit < 8; ++bit) remainder = (remainder >> 1) ^ ((remainder & 1) * 0x82f63b78);
    table[byte] = remainder;
  }
  return table;
}();

std::uint32_t extend_crc32c(std::uint32_t checksum, ByteView data) {
  std::uint32_t state = ~checksum;
  for (const unsigned char byte : data) state = kCrc32cTable[(state ^ byte) & 0xff] ^ (state >> 8);
  return ~state;
}

std::uint64_t get_varint_field(ByteView message, protozero::pbf_tag_type field) {
  protozero::pbf_reader reader(message.data(), message.size());
  return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

ByteView get_bytes_field(ByteView message, protozero::pbf_tag_type field) {
  protozero::pbf_reader reader(message.data(), message.size());
  if (!reader.next(field, protozero::pbf_wire_type::length_delimited)) return {};
  const protozero::data_view view = reader.get_view();
  return {view.data(), view.size()};
}

std::size_t get_padding_bytes(std::size_t record_bytes) { return (8 - record_bytes % 8) % 8; }

/// Returns nothing at preallocated space or a truncated frame.
std::optional<Record> decode_frame(ByteView bytes) {
  if (bytes.size() < kFrameHeaderBytes) return std::nullopt;
  std::uint64_t header = 0;
  std::memcpy(&header, bytes.data(), kFrameHeaderBytes);
  const std::size_t record_bytes = header & ((std::uint64_t{1} << kPaddingShift) - 1);
  const std::size_t frame_bytes =
      kFrameHeaderBytes + record_bytes + get_padding_bytes(record_bytes);
  if (record_bytes == 0 || frame_bytes > bytes.size()) return std::nullopt;
  const ByteView message = bytes.substr(kFrameHeaderBytes, record_bytes);
  return Record{get_varint_field(message, kRecordType),
                static_cast<std::uint32_t>(get_varint_field(message, kRecordChecksum)),
                get_bytes_field(message, kRecordData), frame_bytes};
}

/// Extends `checksum`, which is that of the previous record.
Bytes encode_frame(std::uint64_t type, ByteView data, std::uint32_t& checksum) {
  checksum = extend_crc32c(checksum, data);
  Bytes record;
  protozero::pbf_writer record_writer(record);
  record_writer.add_uint64(kRecordType, type);
  record_writer.add_uint32(kRecordChecksum, checksum);
  record_writer.add_bytes(kRecordData, Bytes(data));

  const std::uint64_t padding_bytes = get_padding_bytes(record.size());
  const std::uint64_t header =
      record.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << kPaddingShift);
  return Bytes(view_bytes(header)) + record + Bytes(padding_bytes, '\0');
}

Bytes encode_hard_state(const LogPosition& committed) {
  Bytes hard_state;
  protozero::pbf_writer writer(hard_state);
  writer.add_uint64(kHardStateTerm, committed.term);
  writer.add_uint64(kHardStateCommit, committed.index);
  return hard_state;
}

/// Returns false if the record is corrupt.
bool apply_record(const Record& record, LogSummary& summary) {
  // A file starts with the checksum of its predecessors, the oldest of which may have been purged.
  const bool is_first_record = record.type == kChecksumSeed && summary.checksum == 0;
  if (!is_first_record && record.checksum != extend_crc32c(summary.checksum, record.data)) {
    return false;
  }
  if (record.type == kEntry) {
    // An entry replaces all earlier ones with the same or a greater index.
    summary.last_position = {get_varint_field(record.data, kEntryTerm),
                             get_varint_field(record.data, kEntryIndex)};
  } else if (record.type == kSnapshot) {
    // A snapshot from the leader is ahead of the entries. A local one is not.
    summary.last_position =
        std::max(summary.last_position, {get_varint_field(record.data, kSnapshotTerm),
                                         get_varint_field(record.data, kSnapshotIndex)});
  }
  summary.checksum = record.checksum;
  return true;
}

/// Returns the size of the valid prefix of `content`.
std::size_t scan_file(ByteView content, LogSummary& summary) {
  std::size_t offset = 0;
  try {
    while (const std::optional<Record> record = decode_frame(content.substr(offset))) {
      if (!apply_record(*record, summary)) break;
      offset += record->frame_bytes;
    }
  } catch (const protozero::exception&) {
    // A torn record ends the log.
  }
  return offset;
}

LogSummary scan_log(const fs::path& wal_directory) {
  LogSummary summary;
  for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(wal_directory), {})) {
    if (path.extension() != ".wal") continue;
    const std::size_t valid_bytes = scan_file(read_file(path), summary);
    if (valid_bytes == 0) break;
    summary.files.push_back({path, valid_bytes});
  }
  return summary;
}

}  // namespace

LogPosition read_last_log_position(const fs::path& wal_directory) {
  return scan_log(wal_directory).last_position;
}

void release_preallocated_space(const fs::path& wal_directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(wal_directory)) {
    if (entry.path().extension() == ".tmp") fs::remove(entry);
  }
  LogSummary summary;
  try {
    summary = scan_log(wal_directory);
  } catch (const std::system_error&) {
    // Another member's snapshot can still replace an unreadable log.
  }
  if (summary.files.empty()) return;
  // etcd has truncated the earlier files itself.
  const auto& [path, valid_bytes] = summary.files.back();
  fs::resize_file(path, std::max(valid_bytes, read_file(path).find_last_not_of('\0') + 1));
}

void copy_log_as_committed(const fs::path& wal_directory, const fs::path& output_directory) {
  const LogSummary summary = scan_log(wal_directory);
  if (summary.files.empty()) throw Error("{} holds no valid record", wal_directory.string());
  fs::create_directories(output_directory);
  const std::uint64_t member_id = generate_nonce();
  std::uint32_t checksum = 0;
  for (const LogSummary::File& file : summary.files) {
    const Bytes original = read_file(file.path);
    Bytes content;
    for (std::size_t offset = 0; offset < file.valid_bytes;) {
      const Record record = decode_frame(ByteView(original).substr(offset)).value();
      offset += record.frame_bytes;
      Bytes data(record.data);
      // Of a field that occurs twice in a message, the last value holds.
      if (record.type == kMetadata)
        protozero::pbf_writer(data).add_uint64(kMetadataMemberId, member_id);
      content += encode_frame(record.type, data, checksum);
    }
    if (&file == &summary.files.back())
      content += encode_frame(kHardState, encode_hard_state(summary.last_position), checksum);
    write_file_durably(output_directory / file.path.filename(), content, 0600);
  }
}

}  // namespace orbitwarp
