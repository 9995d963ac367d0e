#pragma once

#include <array>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "engine/core/outbox.h"
#include "engine/units/unit_map.h"

namespace orbitwarp {

inline constexpr ReceiverIndex kNoReceiver = std::numeric_limits<ReceiverIndex>::max();

/// The partitions that need the packets which one unit of a partition sends to another unit.
struct ReceiverList {
  /// Receivers of the partition's Outbox, each at most once.
  std::vector<ReceiverIndex> others;
  bool includes_sender = false;

  bool is_local() const { return includes_sender && others.empty(); }
  auto operator<=>(const ReceiverList&) const = default;
};
/// Fills `receivers`, which is empty. `sender` runs in this partition, and differs from `receiver`.
using ListUnitReceivers =
    std::function<void(UnitId sender, UnitId receiver, ReceiverList& receivers)>;
using RunsUnit = std::function<bool(UnitId unit)>;

/// The compact form of a ReceiverList.
struct LinkReceivers {
  /// Either may be kNoReceiver.
  std::array<ReceiverIndex, 2> others = {kNoReceiver, kNoReceiver};
  /// The range of UnitTable::get_further_receivers.
  std::uint32_t first_further = 0;
  std::uint32_t further_count : 31 = 0;
  bool includes_sender : 1 = false;
};

/// The LinkReceivers of one transmitter. The default row keeps all packets in the partition.
struct ReceiverRow {
  static constexpr int kReceiverBits = 13;
  static constexpr ReceiverIndex kNoOnlyReceiver = (1 << kReceiverBits) - 1;

  std::uint32_t first_index = 0;
  /// Bit `code` is set if only this partition needs the packets with that next route code.
  std::uint16_t local_codes = 0;
  /// There is an entry for each slot of the next router, instead of one for all.
  bool depends_on_slot : 1 = false;
  /// That router has a unit for each port.
  bool has_port_units : 1 = false;
  /// Some entry includes the sender.
  bool includes_sender : 1 = true;
  /// The one partition that needs all packets, if that is another one and its index fits.
  std::uint16_t only_receiver : kReceiverBits = kNoOnlyReceiver;

  bool is_local() const { return first_index == 0; }
};

/// The units of one worker during one epoch: which ones it runs, and who needs their packets.
class UnitTable {
 public:
  /// The arguments must outlive the epoch. `runs_unit` is not called unless `map` has divisions.
  void begin_epoch(const UnitMap& map, const RunsUnit& runs_unit,
                   const ListUnitReceivers& list_receivers);

  const UnitMap& get_map() const { return *map_; }
  /// `unit` belongs to a node of this worker.
  bool is_local(UnitId unit) const { return !map_->has_divisions() || is_local_[unit]; }
  bool is_local_endpoint(NodeId site, std::uint32_t endpoint_id) const {
    return !map_->is_divided(site) || is_local_[map_->get_endpoint_unit(site, endpoint_id)];
  }

  /// The row for the packets that `sender` sends to `node`.
  ReceiverRow find_row(UnitId sender, NodeId node);
  const LinkReceivers& get_receivers(std::uint32_t index) const { return entries_[index]; }
  std::span<const ReceiverIndex> get_further_receivers(const LinkReceivers& receivers) const {
    return std::span(further_receivers_).subspan(receivers.first_further, receivers.further_count);
  }

  /// Identifies the receivers of the packets that a local endpoint creates. It is 0 if only this
  /// worker needs them.
  std::uint16_t find_export_index(NodeId site, std::uint32_t endpoint_id);
  const LinkReceivers& get_export_receivers(std::uint16_t export_index) const {
    return entries_[export_entries_[export_index]];
  }

 private:
  /// A row with the receivers of `first_unit`, or of all units of that router if `includes_all`.
  ReceiverRow add_row(UnitId sender, UnitId first_unit, bool includes_all);
  /// ReceiverRow::local_codes of `lists`, which are indexed by the slots of `router`.
  std::uint16_t find_local_codes(NodeId router, std::span<const ReceiverList> lists) const;
  void add_entry(const ReceiverList& list);

  const UnitMap* map_ = nullptr;
  const ListUnitReceivers* list_receivers_ = nullptr;
  std::vector<bool> is_local_;
  std::vector<LinkReceivers> entries_;
  std::vector<ReceiverIndex> further_receivers_;
  /// By the sender and the receiver, for the units that many terminals share.
  std::unordered_map<std::uint64_t, ReceiverRow> shared_rows_;
  /// The first entry of each distinct row. Equal rows share their entries, which then stay cached.
  std::map<std::vector<ReceiverList>, std::uint32_t> first_indices_;
  /// By export index: that in `entries_`.
  std::vector<std::uint32_t> export_entries_;
  /// By endpoint group.
  std::unordered_map<UnitId, std::uint16_t> export_indices_;
  /// By slot. They keep their capacity.
  std::vector<ReceiverList> lists_;
};

}  // namespace orbitwarp
