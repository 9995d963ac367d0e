#pragma once

#include <array>

#include "engine/host/tcp/pooled_state.h"
#include "engine/host/tcp/segment_window.h"

namespace orbitwarp {

/// The segments that a receiver holds beyond a gap, and their SACK blocks (RFC 2018). An insertion
/// takes amortized constant time.
class ReassemblyBuffer : public PooledState {
 public:
  explicit ReassemblyBuffer(SegmentNumber next_expected) {
    run_lengths_.erase_before(next_expected);
  }

  SegmentNumber get_next_expected() const { return run_lengths_.get_begin(); }
  bool is_empty() const { return run_lengths_.get_size() == 0; }
  /// For prefetching: the entry of the segment that will probably arrive next.
  const void* get_expected_entry() const { return &run_lengths_[run_lengths_.get_end()]; }

  /// Calls `visit(segment)` for each segment that the buffer holds.
  void for_each_segment(auto visit) const {
    for (auto segment = run_lengths_.get_begin(); segment < run_lengths_.get_end(); ++segment) {
      if (run_lengths_[segment] != 0) visit(segment);
    }
  }

  /// Requires `segment >= get_next_expected()`. Returns false for a duplicate, which changes
  /// nothing.
  bool insert_segment(SegmentNumber segment);
  /// True if inserting `segment` would move the second most recent block to the last position.
  bool displaces_recent_block(SegmentNumber segment) const;
  /// Fills the free blocks of `ack` with the most recently changed ones, newest first.
  void write_sack_blocks(TcpHeader& ack) const;

  void serialize_state(TcpStateArchive& archive);

 private:
  std::uint32_t get_run_length(SegmentNumber segment);
  void update_recent_blocks(SegmentRange run);

  /// 0 for a missing segment. The first and last entry of a run of received segments hold its
  /// length.
  SegmentWindow<std::uint32_t, 16> run_lengths_;
  /// Unused elements are empty ranges at the end.
  std::array<SegmentRange, kMaxSackBlocks> recent_blocks_{};
};

}  // namespace orbitwarp
