// The framing of trace objects. A block is a header, its pages, and a directory of the pages.
// docs/formats.md specifies the bytes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/files.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// The numeric values are stored.
enum class BlockKind : std::uint16_t {
  kCatalog,
  kLinks,
  kLinkCounters,
  kPackets,
  kHops,
  kRtt,
  kTcpSamples,
  kTransfers,
  kSeries,
  kTcpHeaders,
  kLinkAttributes,
  // Release 0.4.0 also wrote blocks of kind 11, which no reader needs.
  kLinkConditions = 12,
};

/// The flows in [first, end).
struct FlowRange {
  FlowId first = 0;
  FlowId end = std::numeric_limits<FlowId>::max();

  bool overlaps(const FlowRange& other) const { return first < other.end && other.first < end; }
};

struct BlockHeader {
  static constexpr std::uint32_t kMagic = 0x4254574f;  // "OWTB"
  static constexpr std::uint16_t kFormatVersion = 1;

  std::uint32_t magic = kMagic;
  std::uint16_t format_version = kFormatVersion;
  BlockKind kind = BlockKind::kCatalog;
  Epoch epoch = 0;
  FlowRange flows;
  std::uint32_t page_count = 0;
  /// The size of the whole block.
  std::uint64_t size_bytes = 0;
  std::uint64_t directory_checksum = 0;
  /// Covers the fields above.
  std::uint64_t header_checksum = 0;
};

struct PageEntry {
  FlowRange flows;
  std::uint32_t row_count = 0;
  std::uint32_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

class ColumnEncoder;

class BlockBuilder {
 public:
  BlockBuilder(BlockKind kind, Epoch epoch);

  bool is_empty() const { return directory_.empty(); }
  std::size_t get_size_bytes() const { return bytes_.size(); }

  /// Takes the values of `columns`. Pages must be added in the order of their flows.
  void add_page(ColumnEncoder& columns, std::uint32_t row_count, FlowRange flows);

  /// Requires a page. The builder is empty afterwards.
  Bytes finish_block();

 private:
  BlockKind kind_;
  Epoch epoch_;
  Bytes bytes_;
  std::vector<PageEntry> directory_;
};

/// A block of a kind that has no rows per flow.
Bytes encode_single_page_block(BlockKind kind, Epoch epoch, ColumnEncoder& columns);

/// A file of blocks. It is opened for each read, so any number of them can be in use.
struct TraceFile {
  std::filesystem::path path;
  /// Keeps an unlinked temporary file alive.
  FileDescriptor descriptor;
};

std::shared_ptr<const TraceFile> create_temporary_trace_file();

struct BlockLocation {
  std::shared_ptr<const TraceFile> file;
  std::uint64_t offset = 0;
  BlockHeader header;
};

struct PageLocation {
  std::shared_ptr<const TraceFile> file;
  std::uint64_t offset = 0;
  PageEntry entry;
};

// These check the checksum of what they read, and throw Error with the file's name and the offset.

std::vector<BlockLocation> list_file_blocks(const std::shared_ptr<const TraceFile>& file);
/// The pages of `block` that may hold rows of `flows`.
std::vector<PageLocation> list_block_pages(const BlockLocation& block, FlowRange flows = {});
Bytes read_page(const PageLocation& page);
Bytes read_single_page(const BlockLocation& block);

}  // namespace orbitwarp
