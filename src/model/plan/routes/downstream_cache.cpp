#include "model/plan/routes/downstream_cache.h"

namespace orbitwarp {
namespace {

/// 128 MiB.
constexpr std::size_t kMaxSlotCount = 1 << 22;

}  // namespace

void DownstreamCache::insert_entry(std::uint64_t key, PortIndex planned_port,
                                   std::span<const DownstreamPort> downstream_ports) {
  Entry entry{.key = key, .planned_port = static_cast<std::uint16_t>(planned_port)};
  for (const auto [port, path_weight] : downstream_ports) {
    if (entry.port_count == kMaxPorts || port > UINT8_MAX || path_weight > UINT32_MAX) return;
    entry.ports[entry.port_count] = port;
    entry.path_weights[entry.port_count++] = path_weight;
  }
  if (2 * entry_count_ == kMaxSlotCount) return;
  // A collision costs a mispredicted branch, so the table stays sparse while it can grow.
  if (4 * entry_count_ == slots_.size() && slots_.size() < kMaxSlotCount) {
    for (const Entry& old_slot : std::exchange(slots_, LargeVector<Entry>(2 * slots_.size()))) {
      if (old_slot.key != 0) find_slot(old_slot.key) = old_slot;
    }
  }
  find_slot(key) = entry;
  ++entry_count_;
}

}  // namespace orbitwarp
