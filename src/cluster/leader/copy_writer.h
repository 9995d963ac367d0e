// Writes data to a number of nodes, and hedges against slow ones.
#pragma once

#include "cluster/leader/node_directory.h"

namespace orbitwarp {

/// A node that has not confirmed a small write after this long is assisted by the next one.
inline constexpr Milliseconds kWriteHedgeDelay = 300ms;

/// A copy of `size_bytes` is late after this long, at 20 MB/s.
inline Milliseconds get_max_copy_duration(std::uint64_t size_bytes) {
  return Milliseconds(size_bytes / 20'000);
}

/// The node from which the targets of a copy download.
struct CopySource {
  NodeRecord node;
  std::uint64_t size_bytes = 0;
  /// The targets cannot use another node instead.
  bool is_only_holder = false;
};

/// Calls `store(node)` for the first `count` of `targets` at once, and returns when `count` calls
/// have succeeded. The next target is called after each failure, when the last one becomes slow,
/// and after `hedge_delay`, which then doubles. With a `source`, that delay only starts a
/// bandwidth probe of an unused target, which is called if it would be faster, and a copy from the
/// only holder also probes the disks of the pending targets. A call may outlast
/// this function, so `store` must own what it uses. Throws DiskFullError or UnavailableError if
/// the targets run out, or once the only holder is down.
void store_copies(NodeDirectory& nodes, std::vector<NodeRecord> targets, std::size_t count,
                  Milliseconds hedge_delay, const std::function<void(const NodeRecord&)>& store,
                  const std::optional<CopySource>& source = {});

}  // namespace orbitwarp
