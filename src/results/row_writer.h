#pragma once

#include "results/column_codec.h"
#include "results/row_codecs.h"

namespace orbitwarp {

/// Encodes rows into blocks. Between two flushes, they must come in the order of is_row_before.
template <typename Row>
class RowWriter {
 public:
  RowWriter(Epoch epoch, ByteSink sink)
      : sink_(std::move(sink)), block_(RowCodec<Row>::kKind, epoch) {}

  /// The writer must have been flushed.
  void begin_epoch(Epoch epoch) { block_ = BlockBuilder(RowCodec<Row>::kKind, epoch); }

  void write_rows(std::span<const Row> rows) {
    while (!rows.empty()) {
      const std::span page_rows = rows.first(std::min(rows.size(), kPageRows - row_count_));
      if (row_count_ == 0) flows_.first = page_rows.front().flow;
      flows_.end = page_rows.back().flow + 1;
      encode_rows(page_rows);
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
  /// With one more page, a block stays under 8 MiB.
  static constexpr std::size_t kFullBlockBytes = 6 << 20;

  [[gnu::flatten]] void encode_rows(std::span<const Row> rows) {
    for (const Row& row : rows) codec_.code_row(columns_, row);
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
