#include "run/monitored_machine.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// Two polls of a machine process.
constexpr Milliseconds kMaxHolderSilence = 600ms;

}  // namespace

MonitoredMachine::MonitoredMachine(const MachineInfo& info, std::uint32_t machine_index,
                                   CommitPosition start)
    : start_(start), comparison_(start.time_ns) {
  for (std::uint32_t index = 0; index < info.get_copy_count(); ++index)
    copies_.push_back({.id = {machine_index, index}, .name = info.get_address(index).name});
}

std::vector<const MonitoredCopy*> MonitoredMachine::list_live_copies() const {
  std::vector<const MonitoredCopy*> live_copies;
  for (const MonitoredCopy& copy : copies_) {
    if (!copy.is_dropped) live_copies.push_back(&copy);
  }
  return live_copies;
}

const MonitoredCopy* MonitoredMachine::find_other_copy(const MonitoredCopy& copy) const {
  if (!has_mirror() || std::ranges::any_of(copies_, &MonitoredCopy::is_dropped)) return nullptr;
  return &copies_[1 - copy.id.copy_index];
}

TimeNs MonitoredMachine::get_simulated_ns() const {
  return std::ranges::max_element(copies_, {}, &MonitoredCopy::simulated_ns)->simulated_ns;
}

std::uint64_t MonitoredMachine::count_packet_events() const {
  std::uint64_t event_count = 0;
  for (const MonitoredCopy& copy : copies_)
    event_count = std::max({event_count, copy.heartbeat.packet_events, copy.segment_packet_events});
  return event_count;
}

const MonitoredCopy& MonitoredMachine::find_holder(const SegmentShare& share) const {
  return *std::ranges::find(copies_, share.node_name, &MonitoredCopy::name);
}

void MonitoredMachine::add_share(const MonitoredCopy& copy, const SegmentShare& share) {
  if (has_mirror()) comparison_.add_share(copy.id.copy_index, share);
  if (share.get_end_position() > committed_) {
    shares_.push_back(share);
  } else if (share.get_end_position() > start_) {
    // Of an earlier segment, another leader may have committed this very share.
    add_unused_objects(share);
  }
}

const SegmentShare* MonitoredMachine::find_next_share(CommitPosition start) const {
  const auto next = std::ranges::find_if(shares_, [&](const SegmentShare& share) {
    return share.get_end_position() > start && !find_holder(share).is_dropped;
  });
  return next == shares_.end() ? nullptr : &*next;
}

void MonitoredMachine::replace_lost_share(SegmentShare& share) const {
  const auto has_responsive_holder = [&](const SegmentShare& candidate) {
    const MonitoredCopy& holder = find_holder(candidate);
    return !holder.is_dropped && !has_elapsed(holder.last_report_time, kMaxHolderSilence);
  };
  if (has_responsive_holder(share)) return;
  const auto other = std::ranges::find_if(shares_, [&](const SegmentShare& candidate) {
    return candidate.end_ns == share.end_ns && has_responsive_holder(candidate);
  });
  if (other != shares_.end()) share = *other;
}

void MonitoredMachine::record_commit(const SegmentShare& share) {
  committed_ = share.get_end_position();
  for (const SegmentShare& other : shares_) {
    if (other.end_ns == share.end_ns && other.node_name != share.node_name)
      add_unused_objects(other);
  }
  std::erase_if(shares_, [&](const SegmentShare& other) { return other.end_ns <= share.end_ns; });
}

void MonitoredMachine::add_unused_objects(const SegmentShare& share) {
  unused_objects_.insert(unused_objects_.end(), {share.trace, share.statistics});
  if (share.checkpoint) unused_objects_.push_back(*share.checkpoint);
}

}  // namespace orbitwarp
