#include "results/trace/row_cursor.h"

#include <algorithm>

#include "base/errors.h"
#include "results/trace/row_writer.h"

namespace orbitwarp {
namespace {

/// Sets the fields that are not stored. Returns false if a field is out of range.
bool complete_row(const Flow& /*flow*/, NodeId /*node_count*/, auto& /*row*/) { return true; }

bool complete_row(const Flow& /*flow*/, NodeId node_count, HopRecord& row) {
  return std::max(row.from_node, row.to_node) < node_count;
}

bool complete_row(const Flow& flow, NodeId node_count, PacketRecord& row) {
  if (row.outcome == Outcome::kDelivered) {
    row.last_node = get_packet_destination(flow, row.packet);
  }
  return static_cast<std::size_t>(row.outcome) < kOutcomeNames.size() && row.last_node < node_count;
}

template <typename Row>
void complete_rows(const Scenario& catalog, std::span<Row> rows) {
  const std::span<const Flow> flows = catalog.flows;
  const NodeId node_count = catalog.get_node_count();
  for (Row& row : rows) {
    if (row.flow >= flows.size() || !complete_row(flows[row.flow], node_count, row)) {
      throw Error("the trace has an invalid row for flow {}", row.flow);
    }
  }
}

/// Decodes the rows of `flows` from pages that are in order.
template <typename Row>
class PageStream {
 public:
  PageStream(std::vector<PageLocation> pages, FlowRange flows)
      : pages_(std::move(pages)), flows_(flows) {}

  const Row& get_row() const { return row_; }
  std::size_t get_memory_bytes() const { return sizeof *this + columns_.get_memory_bytes(); }

  /// Returns false after the last row.
  bool read_next_row() {
    do {
      while (remaining_rows_ == 0) {
        if (next_page_ == pages_.size()) return false;
        open_page(pages_[next_page_++]);
      }
      --remaining_rows_;
      decode_row();
    } while (row_.flow < flows_.first);
    return row_.flow < flows_.end;
  }

 private:
  /// A local row stays in registers. Copying one that was just written field by field would stall.
  [[gnu::flatten]] void decode_row() {
    Row row;
    codec_.code_row(columns_, row);
    row_ = row;
  }

  void open_page(const PageLocation& page) {
    columns_ = ColumnDecoder(read_page(page), RowCodec<Row>::kColumnCount);
    codec_ = {};
    remaining_rows_ = page.entry.row_count;
  }

  std::vector<PageLocation> pages_;
  FlowRange flows_;
  std::size_t next_page_ = 0;
  std::uint32_t remaining_rows_ = 0;
  Row row_;
  ColumnDecoder columns_;
  RowCodec<Row> codec_;
};

template <typename Row>
__uint128_t get_merge_key(const Row& row) {
  return get_row_key(row);
}

/// The last sample of a transfer can have the time of the one before.
__uint128_t get_merge_key(const TcpSampleRecord& row) {
  return get_row_key(row) << 32 | static_cast<std::uint32_t>(row.acked_bytes);
}

}  // namespace

/// A k-way merge on a binary heap of streams.
template <typename Row>
class RowCursor<Row>::Merger {
 public:
  Merger(const Scenario& catalog, FlowRange flows) : catalog_(catalog), flows_(flows) {}

  /// Returns the memory that the stream holds, in bytes.
  std::size_t add_stream(std::vector<PageLocation> pages) {
    auto stream = std::make_unique<PageStream<Row>>(std::move(pages), flows_);
    if (!stream->read_next_row()) return 0;
    const std::size_t memory_bytes = stream->get_memory_bytes();
    heap_.push_back({get_merge_key(stream->get_row()), std::move(stream)});
    std::ranges::push_heap(heap_, std::greater(), &HeapEntry::key);
    return memory_bytes;
  }

  /// Empty after the last row. Valid until the next call.
  std::span<const Row> read_batch() {
    std::size_t row_count = 0;
    while (row_count < batch_.size() && !heap_.empty()) {
      PageStream<Row>& stream = *heap_.front().stream;
      // A stream often has several consecutive rows, such as the hops of a packet in one worker.
      const __uint128_t max_key = get_second_key();
      bool has_row = false;
      do {
        batch_[row_count++] = stream.get_row();
        has_row = stream.read_next_row();
      } while (has_row && row_count < batch_.size() && get_merge_key(stream.get_row()) <= max_key);
      if (has_row) {
        heap_.front().key = get_merge_key(stream.get_row());
        sift_down();
      } else {
        std::ranges::pop_heap(heap_, std::greater(), &HeapEntry::key);
        heap_.pop_back();
      }
    }
    const std::span<Row> rows(batch_.data(), row_count);
    complete_rows(catalog_, rows);
    return rows;
  }

  /// Moves all remaining rows into a temporary file, and returns its pages.
  std::vector<PageLocation> spill_rows() {
    const std::shared_ptr<const TraceFile> file = create_temporary_trace_file();
    RowWriter<Row> writer(0, [&](ByteView block) {
      write_all(file->descriptor.get(), block, "a temporary file in TMPDIR");
    });
    while (!heap_.empty()) writer.write_rows(read_batch());
    writer.flush();
    std::vector<PageLocation> pages;
    for (const BlockLocation& block : list_file_blocks(file)) {
      std::ranges::move(list_block_pages(block), std::back_inserter(pages));
    }
    return pages;
  }

 private:
  static constexpr std::size_t kBatchRows = 256;

  struct HeapEntry {
    __uint128_t key = 0;
    std::unique_ptr<PageStream<Row>> stream;
  };

  __uint128_t get_second_key() const {
    if (heap_.size() == 1) return ~__uint128_t{0};
    return heap_.size() == 2 ? heap_[1].key : std::min(heap_[1].key, heap_[2].key);
  }

  /// Unlike pop_heap with push_heap, this stops at once while one stream stays the least.
  void sift_down() {
    for (std::size_t parent = 0, child = 1; child < heap_.size(); child = 2 * parent + 1) {
      if (child + 1 < heap_.size()) child += heap_[child + 1].key < heap_[child].key ? 1 : 0;
      if (heap_[parent].key <= heap_[child].key) return;
      std::swap(heap_[parent].key, heap_[child].key);
      heap_[parent].stream.swap(heap_[child].stream);
      parent = child;
    }
  }

  const Scenario& catalog_;
  FlowRange flows_;
  std::vector<HeapEntry> heap_;
  std::array<Row, kBatchRows> batch_;
};

template <typename Row>
RowCursor<Row>::RowCursor(const Scenario& catalog, std::span<const BlockLocation> blocks,
                          FlowRange flows, std::size_t memory_limit_bytes)
    : merger_(std::make_unique<Merger>(catalog, flows)) {
  std::vector<std::vector<PageLocation>> spilled_streams;
  std::size_t memory_bytes = 0;
  for (const BlockLocation& block : blocks) {
    if (!block.header.flows.overlaps(flows)) continue;
    if (memory_bytes > memory_limit_bytes) {
      spilled_streams.push_back(merger_->spill_rows());
      memory_bytes = 0;
    }
    memory_bytes += merger_->add_stream(list_block_pages(block, flows));
  }
  for (std::vector<PageLocation>& pages : spilled_streams) merger_->add_stream(std::move(pages));
  read_batch();
}

template <typename Row>
RowCursor<Row>::RowCursor(RowCursor&&) noexcept = default;

template <typename Row>
RowCursor<Row>::~RowCursor() = default;

template <typename Row>
void RowCursor<Row>::read_batch() {
  rows_ = merger_->read_batch();
}

template class RowCursor<PacketRecord>;
template class RowCursor<HopRecord>;
template class RowCursor<RttRecord>;
template class RowCursor<TcpSampleRecord>;
template class RowCursor<TransferRecord>;
template class RowCursor<SeriesRecord>;
template class RowCursor<TcpHeaderRecord>;

}  // namespace orbitwarp
