#include "results/trace/trace_block.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <cerrno>

#include "base/byte_stream.h"
#include "base/hash.h"
#include "results/trace/column_codec.h"

namespace orbitwarp {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(BlockHeader) == 48 && std::has_unique_object_representations_v<BlockHeader>);
static_assert(sizeof(PageEntry) == 24 && std::has_unique_object_representations_v<PageEntry>);

std::uint64_t hash_header(const BlockHeader& header) {
  return hash_bytes(view_bytes(header).substr(0, offsetof(BlockHeader, header_checksum)));
}

[[noreturn]] void throw_corruption(const TraceFile& file, std::uint64_t offset, ByteView reason) {
  throw Error("{} is corrupt at offset {}: {}", file.path.string(), offset, reason);
}

Bytes read_range(const TraceFile& file, std::uint64_t offset, std::size_t size_bytes) {
  const FileDescriptor descriptor = open_file(file.path, O_RDONLY);
  Bytes bytes(size_bytes, '\0');
  for (std::size_t filled = 0; filled < size_bytes;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(descriptor.get(), bytes.data() + filled, size_bytes - filled, offset + filled));
    if (count < 0) throw_system_error("cannot read " + file.path.string());
    if (count == 0) throw_corruption(file, offset, "the file is truncated");
    filled += count;
  }
  return bytes;
}

BlockHeader read_header(const TraceFile& file, std::uint64_t offset, std::uint64_t file_size) {
  const auto header =
      ByteReader(read_range(file, offset, sizeof(BlockHeader))).read_value<BlockHeader>();
  if (header.magic != BlockHeader::kMagic || header.header_checksum != hash_header(header)) {
    throw_corruption(file, offset, "wrong block header checksum");
  }
  if (header.format_version != BlockHeader::kFormatVersion) {
    throw Error("{} has trace format version {}, and this release reads version {}",
                file.path.string(), header.format_version, BlockHeader::kFormatVersion);
  }
  if (header.page_count == 0 || header.size_bytes > file_size - offset ||
      header.size_bytes < sizeof header + header.page_count * sizeof(PageEntry)) {
    throw_corruption(file, offset, "the block is truncated");
  }
  return header;
}

}  // namespace

BlockBuilder::BlockBuilder(BlockKind kind, Epoch epoch) : kind_(kind), epoch_(epoch) {}

void BlockBuilder::add_page(ColumnEncoder& columns, std::uint32_t row_count, FlowRange flows) {
  if (is_empty()) bytes_.resize(sizeof(BlockHeader));
  // Growing a large block by steps would copy it twice.
  constexpr std::size_t kMaxBlockBytes = 8 << 20;
  if (bytes_.size() > kMaxBlockBytes / 64) bytes_.reserve(kMaxBlockBytes);
  const std::size_t offset = bytes_.size();
  columns.finish_page(bytes_);
  const ByteView page = ByteView(bytes_).substr(offset);
  directory_.push_back(
      {flows, row_count, static_cast<std::uint32_t>(page.size()), hash_bytes(page)});
}

Bytes BlockBuilder::finish_block() {
  bytes_.append(view_range_bytes(directory_));
  BlockHeader header{.kind = kind_,
                     .epoch = epoch_,
                     .flows = {directory_.front().flows.first, directory_.back().flows.end},
                     .page_count = static_cast<std::uint32_t>(directory_.size()),
                     .size_bytes = bytes_.size(),
                     .directory_checksum = hash_bytes(view_range_bytes(directory_))};
  header.header_checksum = hash_header(header);
  bytes_.replace(0, sizeof header, view_bytes(header));
  directory_.clear();
  return std::exchange(bytes_, {});
}

Bytes encode_single_page_block(BlockKind kind, Epoch epoch, ColumnEncoder& columns) {
  BlockBuilder builder(kind, epoch);
  builder.add_page(columns, 0, FlowRange{});
  return builder.finish_block();
}

std::shared_ptr<const TraceFile> create_temporary_trace_file() {
  std::string path = std::filesystem::temp_directory_path() / "orbitwarp-merge-XXXXXX";
  FileDescriptor descriptor(mkostemp(path.data(), O_CLOEXEC));
  if (descriptor.get() < 0) throw_system_error("cannot create " + path);
  std::filesystem::remove(path);
  return std::make_shared<TraceFile>(
      TraceFile{fmt::format("/proc/self/fd/{}", descriptor.get()), std::move(descriptor)});
}

std::vector<BlockLocation> list_file_blocks(const std::shared_ptr<const TraceFile>& file) {
  const std::uint64_t file_size = std::filesystem::file_size(file->path);
  std::vector<BlockLocation> blocks;
  for (std::uint64_t offset = 0; offset < file_size; offset += blocks.back().header.size_bytes) {
    blocks.push_back({file, offset, read_header(*file, offset, file_size)});
  }
  return blocks;
}

std::vector<PageLocation> list_block_pages(const BlockLocation& block, FlowRange flows) {
  const std::size_t directory_size = block.header.page_count * sizeof(PageEntry);
  const std::uint64_t directory_offset = block.offset + block.header.size_bytes - directory_size;
  const Bytes directory = read_range(*block.file, directory_offset, directory_size);
  if (hash_bytes(directory) != block.header.directory_checksum) {
    throw_corruption(*block.file, directory_offset, "wrong page directory checksum");
  }
  std::vector<PageLocation> pages;
  std::uint64_t offset = block.offset + sizeof(BlockHeader);
  for (ByteReader reader(directory); !reader.is_empty();) {
    const auto entry = reader.read_value<PageEntry>();
    if (entry.flows.overlaps(flows)) pages.push_back({block.file, offset, entry});
    offset += entry.size_bytes;
  }
  if (offset != directory_offset) {
    throw_corruption(*block.file, block.offset, "the page sizes do not add up to the block size");
  }
  return pages;
}

Bytes read_page(const PageLocation& page) {
  Bytes bytes = read_range(*page.file, page.offset, page.entry.size_bytes);
  if (hash_bytes(bytes) != page.entry.checksum) {
    throw_corruption(*page.file, page.offset, "wrong page checksum");
  }
  return bytes;
}

Bytes read_single_page(const BlockLocation& block) {
  const std::vector<PageLocation> pages = list_block_pages(block);
  if (pages.size() != 1) throw_corruption(*block.file, block.offset, "expected one page");
  return read_page(pages.front());
}

}  // namespace orbitwarp
