#pragma once

#include <cstdint>

namespace orbitwarp {

enum class PartitionMode : std::uint8_t {
  /// Follows the predicted load and the short links.
  kDynamic,
  /// Keeps the first dynamic partition.
  kStatic,
  /// Draws a new partition for each epoch, for tests.
  kRandom,
  /// Equal ranges of ids, whatever the geometry: the baseline of journal/partitioning.md.
  kById,
};

}  // namespace orbitwarp
