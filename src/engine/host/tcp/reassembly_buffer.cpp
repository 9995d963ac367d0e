#include "engine/host/tcp/reassembly_buffer.h"

#include <utility>

namespace orbitwarp {

bool ReassemblyBuffer::insert_segment(SegmentNumber segment) {
  while (run_lengths_.get_end() <= segment) run_lengths_.push_back(0);
  if (run_lengths_[segment] != 0) return false;
  const SegmentRange run{segment - get_run_length(segment - 1),
                         segment + 1 + get_run_length(segment + 1)};
  for (const SegmentNumber member : {run.begin, segment, run.end - 1}) {
    run_lengths_[member] = run.end - run.begin;
  }
  if (run.begin == get_next_expected()) run_lengths_.erase_before(run.end);
  update_recent_blocks(run);
  return true;
}

bool ReassemblyBuffer::displaces_recent_block(SegmentNumber segment) const {
  const auto is_separate = [&](const SegmentRange& block) {
    return block.begin < block.end && (segment + 1 < block.begin || block.end < segment);
  };
  return segment != get_next_expected() && is_separate(recent_blocks_[0]) &&
         is_separate(recent_blocks_[1]);
}

void ReassemblyBuffer::write_sack_blocks(TcpHeader& ack) const {
  unsigned index = ack.get_first_sack_index();
  for (const SegmentRange& block : recent_blocks_) {
    if (block.begin < block.end && index < kMaxSackBlocks) ack.set_sack_block(index++, block);
  }
}

void ReassemblyBuffer::serialize_state(TcpStateArchive& archive) {
  run_lengths_.serialize_state(archive);
  archive(recent_blocks_);
}

std::uint32_t ReassemblyBuffer::get_run_length(SegmentNumber segment) {
  const bool is_stored = run_lengths_.get_begin() <= segment && segment < run_lengths_.get_end();
  return is_stored ? run_lengths_[segment] : 0;
}

void ReassemblyBuffer::update_recent_blocks(SegmentRange run) {
  const auto old_blocks = std::exchange(recent_blocks_, {});
  unsigned block_count = 0;
  if (run.begin > get_next_expected()) recent_blocks_[block_count++] = run;
  for (const SegmentRange& block : old_blocks) {
    const bool is_merged = run.begin <= block.begin && block.end <= run.end;
    if (!is_merged && block_count < kMaxSackBlocks) recent_blocks_[block_count++] = block;
  }
}

}  // namespace orbitwarp
