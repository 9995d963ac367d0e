#pragma once

#include <memory>
#include <span>
#include <vector>

#include "results/trace/records.h"
#include "results/trace/trace_block.h"

namespace orbitwarp {

/// Merges blocks of one kind into the stored order of their rows: by flow, then by packet and hop,
/// time, or transfer. Throws Error on corrupt data. A row's ids are valid for the catalog.
template <typename Row>
class RowCursor {
 public:
  static constexpr std::size_t kDefaultMemoryLimitBytes = 128 << 20;

  /// Holds one page per block. Where those exceed `memory_limit_bytes`, groups of blocks are first
  /// merged into a temporary file. `catalog` must outlive the cursor.
  RowCursor(const Scenario& catalog, std::span<const BlockLocation> blocks, FlowRange flows,
            std::size_t memory_limit_bytes = kDefaultMemoryLimitBytes);
  RowCursor(RowCursor&&) noexcept;
  ~RowCursor();

  bool has_row() const { return !rows_.empty(); }
  const Row& get_row() const { return rows_.front(); }
  void advance() {
    rows_ = rows_.subspan(1);
    if (rows_.empty()) read_batch();
  }

 private:
  class Merger;

  void read_batch();

  std::unique_ptr<Merger> merger_;
  std::span<const Row> rows_;
};

}  // namespace orbitwarp
