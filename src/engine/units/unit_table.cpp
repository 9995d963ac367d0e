#include "engine/units/unit_table.h"

#include <algorithm>

#include "base/errors.h"
#include "engine/core/event.h"

namespace orbitwarp {

void UnitTable::begin_epoch(const UnitMap& map, const RunsUnit& runs_unit,
                            const ListUnitReceivers& list_receivers) {
  map_ = &map;
  list_receivers_ = &list_receivers;
  is_local_.resize(map.units.size());
  for (UnitId unit = 0; unit < is_local_.size(); ++unit) is_local_[unit] = runs_unit(unit);
  entries_.assign(1, {.includes_sender = true});
  further_receivers_.clear();
  shared_rows_.clear();
  first_indices_.clear();
  export_entries_.assign(1, 0);
  export_indices_.clear();
}

void UnitTable::add_entry(const ReceiverList& list) {
  LinkReceivers& entry = entries_.emplace_back();
  const std::size_t count = std::min(list.others.size(), entry.others.size());
  std::copy_n(list.others.begin(), count, entry.others.begin());
  entry.first_further = further_receivers_.size();
  entry.further_count = list.others.size() - count;
  entry.includes_sender = list.includes_sender;
  further_receivers_.insert(further_receivers_.end(), list.others.begin() + count,
                            list.others.end());
}

std::uint16_t UnitTable::find_local_codes(NodeId router,
                                          std::span<const ReceiverList> lists) const {
  const std::size_t port_count = map_->routers[router].port_count;
  std::uint16_t codes = 0;
  for (std::uint32_t code = 0; code < kDownlinkCode; ++code)
    codes |= (lists[code < port_count ? 1 + code : 0].is_local() ? 1 : 0) << code;
  const bool has_local_downlinks =
      std::ranges::all_of(lists.subspan(1 + port_count), &ReceiverList::is_local);
  return codes | (has_local_downlinks ? 1 : 0) << kDownlinkCode;
}

ReceiverRow UnitTable::add_row(UnitId sender, UnitId first_unit, bool includes_all) {
  const std::size_t count = includes_all ? map_->get_slot_count(first_unit) : 1;
  if (lists_.size() < count) lists_.resize(count);
  const std::span lists(lists_.data(), count);
  for (std::size_t slot = 0; slot < count; ++slot) {
    const UnitId receiver = map_->get_unit(first_unit, slot);
    ReceiverList& list = lists[slot];
    // No packet at a router goes to a group of terminals.
    if (slot > 0 && map_->get_kind(receiver) == UnitKind::kTerminalGroup) {
      list = lists.front();
      continue;
    }
    list.others.clear();
    list.includes_sender = receiver == sender;
    if (receiver != sender && (slot == 0 || map_->may_reach(sender, receiver)))
      (*list_receivers_)(sender, receiver, list);
  }
  const bool is_uniform = std::ranges::count(lists, lists.front()) == std::ssize(lists);
  if (is_uniform && lists.front().is_local()) return {};
  const auto [entry, is_new] = first_indices_.try_emplace(
      {lists.begin(), is_uniform ? lists.begin() + 1 : lists.end()}, entries_.size());
  if (is_new) {
    for (const ReceiverList& list : entry->first) add_entry(list);
  }
  const ReceiverList& first = lists.front();
  const bool has_only_receiver = is_uniform && !first.includes_sender && first.others.size() == 1;
  return {
      .first_index = entry->second,
      .local_codes = is_uniform ? std::uint16_t{0} : find_local_codes(first_unit, lists),
      .depends_on_slot = !is_uniform,
      .has_port_units = !is_uniform && map_->routers[first_unit].port_count > 0,
      .includes_sender = std::ranges::any_of(lists, &ReceiverList::includes_sender),
      .only_receiver = static_cast<std::uint16_t>(std::min(
          has_only_receiver ? first.others.front() : kNoReceiver, ReceiverRow::kNoOnlyReceiver))};
}

ReceiverRow UnitTable::find_row(UnitId sender, NodeId node) {
  const UnitId receiver = map_->get_node_unit(node);
  const bool includes_all = map_->is_divided(node);
  if (!is_local(sender) || (receiver == sender && !includes_all)) return {};
  const UnitKind kind = map_->get_kind(sender);
  if (kind == UnitKind::kBase || kind == UnitKind::kPort)
    return add_row(sender, receiver, includes_all);
  const auto [entry, is_new] = shared_rows_.try_emplace(std::uint64_t{sender} << 32 | receiver);
  if (is_new) entry->second = add_row(sender, receiver, includes_all);
  return entry->second;
}

std::uint16_t UnitTable::find_export_index(NodeId site, std::uint32_t endpoint_id) {
  if (!map_->is_divided(site)) return 0;
  const UnitId unit = map_->get_endpoint_unit(site, endpoint_id);
  if (map_->get_kind(unit) != UnitKind::kEndpointGroup) return 0;
  const auto [entry, is_new] = export_indices_.try_emplace(unit);
  if (!is_new) return entry->second;
  const ReceiverRow row = add_row(unit, map_->units[unit].parent, false);
  if (row.is_local()) return 0;
  if (export_entries_.size() > std::numeric_limits<std::uint16_t>::max()) {
    throw Error("a process has over {} groups of detached endpoints",
                std::numeric_limits<std::uint16_t>::max());
  }
  export_entries_.push_back(row.first_index);
  return entry->second = export_entries_.size() - 1;
}

}  // namespace orbitwarp
