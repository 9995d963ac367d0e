// Satellite positions in single precision, laid out for SIMD, and the kernels that test them. Every
// kernel errs only toward keeping a satellite, so no link depends on its rounding.
#pragma once

#include <array>
#include <bit>
#include <span>
#include <vector>

#include "model/plan/links/site_cluster_index.h"

namespace orbitwarp {

/// One bit per lane.
using LaneMask = std::uint32_t;
inline constexpr std::size_t kBlockLaneCount = 32;

struct alignas(64) PositionLanes {
  std::array<float, kBlockLaneCount> x{};
  std::array<float, kBlockLaneCount> y{};
  std::array<float, kBlockLaneCount> z{};
};

/// An unused lane is at the centre of the Earth, where no site can see it.
struct SatelliteBlock {
  /// At the boundaries of the epoch.
  PositionLanes start;
  PositionLanes end;
  std::array<NodeId, kBlockLaneCount> satellites{};
  std::uint32_t size = 0;
};

using SatelliteBlocks = std::vector<SatelliteBlock>;

/// How one site sees the satellites of one block.
struct BlockVisibility {
  /// Upper bounds of the sines of the elevations at the start, as the bits of floats.
  std::array<std::int32_t, kBlockLaneCount> max_elevation_sines{};
  /// Visible throughout the epoch.
  LaneMask visible = 0;
  /// Too close to a limit to decide without the exact test.
  LaneMask undecided = 0;
  /// At the start, possibly as high as every `visible` satellite of all blocks.
  LaneMask highest = 0;
};

template <typename Visitor>
void visit_lanes(LaneMask mask, const Visitor& visit_lane) {
  for (; mask != 0; mask &= mask - 1) visit_lane(std::countr_zero(mask));
}

/// Writes the satellites of the lanes in `mask` to `output`, which has room for kBlockLaneCount,
/// and returns the end of those satellites.
NodeId* copy_satellites(const SatelliteBlock& block, LaneMask mask, NodeId* output);

/// Sets `blocks` to the available satellites, in ascending order.
void load_available_satellites(const EpochGeometry& geometry, SatelliteBlocks& blocks);

/// Sets `kept` to a subsequence of `blocks` that has every satellite that a site of `cluster` sees
/// at the start of the epoch.
void cull_satellites(const GroundConditions& conditions, const SiteCluster& cluster,
                     const SatelliteBlocks& blocks, SatelliteBlocks& kept);

/// Sets one element of `results` for each block, from a site's poses at the boundaries of the
/// epoch.
void classify_satellites(const GroundConditions& conditions, const SitePose& start_pose,
                         const SitePose& end_pose, const SatelliteBlocks& blocks,
                         std::span<BlockVisibility> results);

}  // namespace orbitwarp
