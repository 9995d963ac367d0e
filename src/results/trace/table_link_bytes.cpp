#include "results/trace/table_link_bytes.h"

#include <algorithm>

#include "base/prefetch.h"
#include "results/trace/column_codec.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {
namespace {

enum { kTable, kSender, kReceiver, kBytes, kColumnCount };

constexpr std::size_t kMaxBlockRows = 16384;
constexpr int kNodeBits = 24;

void code_row(auto& coder, auto& row, const TableLinkBytes& previous) {
  coder.code_offset(kTable, row.table, previous.table);
  coder.code_difference(kSender, row.sender, previous.sender);
  coder.code_difference(kReceiver, row.receiver, previous.receiver);
  coder.code_offset(kBytes, row.bytes);
}

}  // namespace

std::size_t TableLinkCounters::get_first_index(std::uint64_t key) const {
  constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  return fold_product(fold_product(key, kOddMultiplier), kOddMultiplier) & (slots_.size() - 1);
}

inline TableLinkCounters::Slot& TableLinkCounters::find_slot(std::uint64_t key) {
  std::size_t index = get_first_index(key);
  while (slots_[index].key != key && slots_[index].key != 0)
    index = (index + 1) & (slots_.size() - 1);
  return slots_[index];
}

void TableLinkCounters::add_pending_bytes() {
  while (2 * (used_slot_count_ + pending_.size()) > slots_.size()) {
    for (const Slot& slot : std::exchange(slots_, LargeVector<Slot>(2 * slots_.size()))) {
      if (slot.key != 0) find_slot(slot.key) = slot;
    }
  }
  for (const auto& [key, bytes] : pending_) {
    Slot& slot = find_slot(key);
    if (slot.key == 0) ++used_slot_count_;
    slot = {key, slot.bytes + bytes};
  }
  pending_.clear();
}

void TableLinkCounters::add_bytes(std::span<const TableLinkBytes> addends) {
  add_pending_bytes();
  for (const auto& [table, sender, receiver, bytes] : addends) {
    Slot& addend = pending_.emplace_back();
    addend.key = (std::uint64_t{table} << kNodeBits | sender) << kNodeBits | receiver;
    addend.bytes = bytes;
    prefetch(&slots_[get_first_index(addend.key)]);
  }
}

void TableLinkCounters::flush_blocks(Epoch epoch, const ByteSink& sink) {
  add_pending_bytes();
  if (used_slot_count_ == 0) return;
  std::vector<Slot> sums;
  sums.reserve(std::exchange(used_slot_count_, 0));
  for (Slot& slot : slots_) {
    if (slot.key != 0) sums.push_back(std::exchange(slot, {}));
  }
  std::ranges::sort(sums, {}, &Slot::key);
  ColumnEncoder columns(kColumnCount);
  for (std::size_t first = 0; first < sums.size(); first += kMaxBlockRows) {
    TableLinkBytes previous;
    for (const auto& [key, bytes] :
         std::span(sums).subspan(first, std::min(kMaxBlockRows, sums.size() - first))) {
      constexpr NodeId kMask = (1 << kNodeBits) - 1;
      const TableLinkBytes row{.table = static_cast<std::uint16_t>(key >> (2 * kNodeBits)),
                               .sender = static_cast<NodeId>(key >> kNodeBits) & kMask,
                               .receiver = static_cast<NodeId>(key) & kMask,
                               .bytes = bytes};
      code_row(columns, row, std::exchange(previous, row));
    }
    sink(encode_single_page_block(BlockKind::kTableLinkBytes, epoch, columns));
  }
}

std::vector<TableLinkBytes> decode_table_link_block(const BlockLocation& block) {
  ColumnDecoder columns(read_single_page(block), kColumnCount);
  std::vector<TableLinkBytes> rows(columns.count_remaining_values(kBytes));
  TableLinkBytes previous;
  for (TableLinkBytes& row : rows) {
    code_row(columns, row, previous);
    previous = row;
  }
  return rows;
}

}  // namespace orbitwarp
