#pragma once

#include "results/trace/column_codec.h"
#include "results/trace/row_codecs.h"

namespace orbitwarp {

/// Encodes rows into blocks. Between two flushes, they must come in the order of is_row_before.
template <typename Row>
class RowWriter {
 public:
  RowWriter(Epoch epoch, ByteSink sink)
      : sink_(std::move(sink)), block_(RowCodec<Row>::kKind, epoch) {}

  /// The writer must have been flushed.
  void begin_epoch(Epoch epoch) { block_ = BlockBuilder(RowCodec<Row>::kKind, epoch); }

  void write_rows(std::span<const Row> rows) { write_rows(rows, std::identity()); }

  /// Writes `get_row(item)` for each of `rows`.
  template <typename Item>
  void write_rows(std::span<Item> rows, auto get_row) {
    while (!rows.empty()) {
      const std::span page_rows =
          rows.first(std::min({rows.size(), kPageRows - row_count_, kBatchRows}));
      if (row_count_ == 0) flows_.first = get_row(page_rows.front()).flow;
      flows_.end = get_row(page_rows.back()).flow + 1;
      encode_rows(page_rows, get_row);
      row_count_ += page_rows.size();
      if (row_count_ == kPageRows) finish_page();
      if (block_.get_size_bytes() >= kFullBlockBytes) sink_(block_.finish_block());
      rows = rows.subspan(page_rows.size());
    }
  }

  void flush() {
    if (row_count_ > 0) finish_page();
    if (!block_.is_empty()) sink_(block_.finish_block());
  }

 private:
  static constexpr std::size_t kPageRows = 16384;
  /// Each column reserves room for this many values.
  static constexpr std::size_t kBatchRows = 2048;
  /// With one more page, a block stays under 8 MiB.
  static constexpr std::size_t kFullBlockBytes = 6 << 20;

  /// Local copies stay in registers.
  [[gnu::flatten]] void encode_rows(auto rows, auto get_row) {
    ColumnCursors<RowCodec<Row>::kColumnCount> cursors(columns_, rows.size());
    RowCodec<Row> codec = codec_;
    for (const auto& item : rows) {
      const Row& row = get_row(item);
      codec.code_row(cursors, row);
    }
    codec_ = codec;
  }

  void finish_page() {
    block_.add_page(columns_, std::exchange(row_count_, 0), flows_);
    codec_ = {};
  }

  ByteSink sink_;
  BlockBuilder block_;
  // The open page.
  ColumnEncoder columns_{RowCodec<Row>::kColumnCount};
  RowCodec<Row> codec_;
  FlowRange flows_;
  std::size_t row_count_ = 0;
};

}  // namespace orbitwarp
