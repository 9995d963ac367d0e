#include "model/plan/links/satellite_blocks.h"

#include <immintrin.h>

#include "model/plan/links/gso_arc.h"

namespace orbitwarp {
namespace {

constexpr auto kLaneBits = [] {
  std::array<LaneMask, kBlockLaneCount> bits{};
  for (std::size_t lane = 0; lane < kBlockLaneCount; ++lane) bits[lane] = LaneMask{1} << lane;
  return bits;
}();

[[gnu::always_inline]] inline LaneMask make_lane_bit(std::size_t lane, bool is_set) {
  return kLaneBits[lane] & -static_cast<LaneMask>(is_set);
}

struct LineOfSight {
  float range_km;
  /// Above the horizontal plane of the site.
  float height_km;
};

class FloatPose {
 public:
  explicit FloatPose(const SitePose& pose)
      : position_(convert_to_floats(pose.position)), zenith_(convert_to_floats(pose.zenith)) {}

  [[gnu::always_inline]] LineOfSight measure_lane(const PositionLanes& lanes,
                                                  std::size_t lane) const {
    const float x = lanes.x[lane] - position_[0];
    const float y = lanes.y[lane] - position_[1];
    const float z = lanes.z[lane] - position_[2];
    return {std::sqrt(x * x + y * y + z * z), x * zenith_[0] + y * zenith_[1] + z * zenith_[2]};
  }

  const std::array<float, 3>& get_position() const { return position_; }

 private:
  static std::array<float, 3> convert_to_floats(const Vector3& vector) {
    return {static_cast<float>(vector.x), static_cast<float>(vector.y),
            static_cast<float>(vector.z)};
  }

  std::array<float, 3> position_;
  std::array<float, 3> zenith_;
};

/// GroundConditions::compute_margin_km in single precision, with an offset for the height.
struct FloatLimits {
  float min_elevation_sine;
  float max_range_km;
  float height_offset_km = 0;

  [[gnu::always_inline]] float compute_margin_km(LineOfSight line) const {
    return std::min(line.height_km + height_offset_km - min_elevation_sine * line.range_km,
                    max_range_km - line.range_km);
  }
};

/// The contents of the `lane_count` lanes are unspecified.
void resize_blocks(SatelliteBlocks& blocks, std::size_t lane_count) {
  blocks.resize(lane_count / kBlockLaneCount);
  for (SatelliteBlock& block : blocks) block.size = kBlockLaneCount;
  if (lane_count % kBlockLaneCount != 0) blocks.emplace_back().size = lane_count % kBlockLaneCount;
}

void copy_lane(const PositionLanes& from, std::size_t from_lane, PositionLanes& to,
               std::size_t to_lane) {
  to.x[to_lane] = from.x[from_lane];
  to.y[to_lane] = from.y[from_lane];
  to.z[to_lane] = from.z[from_lane];
}

void set_lane(PositionLanes& lanes, std::size_t lane, const Vector3& position) {
  lanes.x[lane] = static_cast<float>(position.x);
  lanes.y[lane] = static_cast<float>(position.y);
  lanes.z[lane] = static_cast<float>(position.z);
}

/// Sets one element of `masks` for each block, and returns the number of their lanes.
__attribute__((target_clones("avx512f", "avx2", "default"))) std::size_t find_lanes_within_limits(
    const FloatPose& pose, const FloatLimits& limits, std::span<const SatelliteBlock> blocks,
    LaneMask* masks) {
  std::size_t lane_count = 0;
  for (const SatelliteBlock& block : blocks) {
    LaneMask mask = 0;
    for (std::size_t lane = 0; lane < kBlockLaneCount; ++lane) {
      mask |=
          make_lane_bit(lane, limits.compute_margin_km(pose.measure_lane(block.start, lane)) >= 0);
    }
    *masks = mask & ((std::uint64_t{1} << block.size) - 1);
    lane_count += std::popcount(*masks++);
  }
  return lane_count;
}

struct SiteTest {
  FloatPose start_pose;
  FloatPose end_pose;
  FloatLimits limits;
  float max_error_km;
  float sufficient_margin_km;
};

__attribute__((target_clones("avx512f", "avx2", "default"))) void classify_lanes(
    const SiteTest& __restrict test, const SatelliteBlock* __restrict blocks,
    BlockVisibility* __restrict results, std::size_t block_count) {
  // The bits of non-negative floats order like the floats, and an integer maximum is vectorized.
  std::int32_t min_highest_sine = 0;
  for (std::size_t index = 0; index < block_count; ++index) {
    LaneMask visible = 0;
    LaneMask possible = 0;
    for (std::size_t lane = 0; lane < kBlockLaneCount; ++lane) {
      const LineOfSight start = test.start_pose.measure_lane(blocks[index].start, lane);
      const LineOfSight end = test.end_pose.measure_lane(blocks[index].end, lane);
      const float margin_km =
          std::min(test.limits.compute_margin_km(start), test.limits.compute_margin_km(end));
      const bool is_visible = margin_km >= test.sufficient_margin_km;
      visible |= make_lane_bit(lane, is_visible);
      possible |= make_lane_bit(lane, margin_km >= -test.max_error_km);
      const float inverse_range = 1 / start.range_km;
      const auto min_sine =
          std::bit_cast<std::int32_t>((start.height_km - test.max_error_km) * inverse_range);
      results[index].max_elevation_sines[lane] =
          std::bit_cast<std::int32_t>((start.height_km + test.max_error_km) * inverse_range);
      min_highest_sine =
          std::max(min_highest_sine, min_sine & -static_cast<std::int32_t>(is_visible));
    }
    results[index].visible = visible;
    results[index].undecided = possible & ~visible;
  }
  for (BlockVisibility& result : std::span(results, block_count)) {
    LaneMask highest = 0;
    for (std::size_t lane = 0; lane < kBlockLaneCount; ++lane) {
      highest |= make_lane_bit(lane, result.max_elevation_sines[lane] >= min_highest_sine);
    }
    result.highest = highest;
  }
}

/// Bounds of GroundConditions::compute_gso_margin_km at one end of the epoch. See gso_arc.h.
class GsoBounds {
 public:
  GsoBounds(const SitePose& pose, double max_cosine)
      : site_(FloatPose(pose).get_position()), max_cosine_(static_cast<float>(max_cosine)) {
    const auto [min_sine, max_sine] = bound_gso_declination_sines(pose.position);
    min_sine_ = static_cast<float>(min_sine);
    max_sine_ = static_cast<float>(max_sine);
  }

  struct Lane {
    /// From the declinations of the arc.
    GsoSample<float> lower;
    /// From one of its points.
    float max_margin_km;
    /// The offset from the site.
    float x, y, z;
  };

  [[gnu::always_inline]] Lane bound_margin_km(const PositionLanes& lanes, std::size_t lane) const {
    constexpr float kRadiusKm = kGeostationaryRadiusKm;
    const float x = lanes.x[lane] - site_[0];
    const float y = lanes.y[lane] - site_[1];
    const float z = lanes.z[lane] - site_[2];
    const float range_km = std::sqrt(x * x + y * y + z * z);
    const float sine = std::min(std::max(z / range_km, min_sine_), max_sine_);
    const float max_projection_km = z * sine + std::sqrt((x * x + y * y) * (1 - sine * sine));

    const float radial_x = kRadiusKm * x + range_km * site_[0];
    const float radial_y = kRadiusKm * y + range_km * site_[1];
    const float scale = kRadiusKm / std::sqrt(radial_x * radial_x + radial_y * radial_y);
    const float arc_x = scale * radial_x - site_[0];
    const float arc_y = scale * radial_y - site_[1];
    const float min_projection_km = (arc_x * x + arc_y * y - site_[2] * z) /
                                    std::sqrt(arc_x * arc_x + arc_y * arc_y + site_[2] * site_[2]);
    return {{range_km * max_cosine_ - max_projection_km, range_km},
            range_km * (max_cosine_ + kCosineTolerance) - min_projection_km,
            x,
            y,
            z};
  }

 private:
  /// Exceeds the error of compute_gso_cosine up to 60 degrees, the greatest `gso_avoidance_deg`.
  static constexpr float kCosineTolerance = 1e-3F;

  std::array<float, 3> site_;
  float max_cosine_;
  float min_sine_;
  float max_sine_;
};

struct GsoTest {
  GsoBounds start;
  GsoBounds end;
  /// A lane is visible above the first, and not visible below the second.
  float sufficient_margin_km;
  float necessary_margin_km;
  /// Replaces the first for a result of bound_gso_margin_on_chord_km.
  float chord_margin_km;
};

__attribute__((target_clones("avx512f", "avx2", "default"))) void classify_gso_lanes(
    const GsoTest& __restrict test, const SatelliteBlock* __restrict blocks,
    BlockVisibility* __restrict results, std::size_t block_count) {
  for (std::size_t index = 0; index < block_count; ++index) {
    LaneMask clear = 0;
    LaneMask blocked = 0;
    for (std::size_t lane = 0; lane < kBlockLaneCount; ++lane) {
      const GsoBounds::Lane start = test.start.bound_margin_km(blocks[index].start, lane);
      const GsoBounds::Lane end = test.end.bound_margin_km(blocks[index].end, lane);
      const float chord_bound_km = bound_gso_margin_on_chord_km(
          start.lower, end.lower, start.x * end.x + start.y * end.y + start.z * end.z);
      clear |= make_lane_bit(lane, std::min(start.lower.margin_km, end.lower.margin_km) >=
                                       test.sufficient_margin_km) |
               make_lane_bit(lane, chord_bound_km >= test.chord_margin_km);
      blocked |= make_lane_bit(
          lane, std::min(start.max_margin_km, end.max_margin_km) < test.necessary_margin_km);
    }
    BlockVisibility& result = results[index];
    result.undecided = (result.undecided | (result.visible & ~clear)) & ~blocked;
    result.visible &= clear;
    result.highest = result.visible | result.undecided;
  }
}

__attribute__((target("avx512f"))) NodeId* compress_satellites(const SatelliteBlock& block,
                                                               LaneMask mask, NodeId* output) {
  constexpr std::size_t kRegisterLaneCount = 16;
  for (std::size_t lane = 0; lane < kBlockLaneCount; lane += kRegisterLaneCount) {
    const auto register_mask = static_cast<__mmask16>(mask >> lane);
    const __m512i satellites = _mm512_loadu_si512(&block.satellites[lane]);
    _mm512_storeu_si512(output, _mm512_maskz_compress_epi32(register_mask, satellites));
    output += std::popcount(register_mask);
  }
  return output;
}

}  // namespace

NodeId* copy_satellites(const SatelliteBlock& block, LaneMask mask, NodeId* output) {
  if (__builtin_cpu_supports("avx512f")) return compress_satellites(block, mask, output);
  visit_lanes(mask, [&](std::size_t lane) { *output++ = block.satellites[lane]; });
  return output;
}

void load_available_satellites(const EpochGeometry& geometry, SatelliteBlocks& blocks) {
  const std::span<const NodeId> satellites = geometry.get_available_satellites();
  resize_blocks(blocks, satellites.size());
  for (std::size_t index = 0; index < satellites.size(); ++index) {
    SatelliteBlock& block = blocks[index / kBlockLaneCount];
    const std::size_t lane = index % kBlockLaneCount;
    block.satellites[lane] = satellites[index];
    set_lane(block.start, lane, geometry.get_start_positions()[satellites[index]]);
    set_lane(block.end, lane, geometry.get_end_positions()[satellites[index]]);
  }
}

void cull_satellites(const GroundConditions& conditions, const SiteCluster& cluster,
                     const SatelliteBlocks& blocks, SatelliteBlocks& kept) {
  // From the center to a site, a satellite's range changes by at most max_distance_km, and its
  // height increases by at most `max_center_height_km + max_zenith_distance * range`.
  const double sine = conditions.get_min_elevation_sine();
  const double error_km = conditions.get_single_precision_error_km();
  const FloatLimits limits{
      static_cast<float>(sine - cluster.max_zenith_distance),
      static_cast<float>(conditions.get_max_range_km() + cluster.max_distance_km + error_km),
      static_cast<float>(cluster.max_center_height_km + sine * cluster.max_distance_km + error_km)};
  std::vector<LaneMask> masks(blocks.size());
  resize_blocks(kept,
                find_lanes_within_limits(FloatPose(cluster.center), limits, blocks, masks.data()));
  std::size_t kept_index = 0;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    visit_lanes(masks[index], [&, &source = blocks[index]](std::size_t source_lane) {
      SatelliteBlock& block = kept[kept_index / kBlockLaneCount];
      const std::size_t lane = kept_index++ % kBlockLaneCount;
      block.satellites[lane] = source.satellites[source_lane];
      copy_lane(source.start, source_lane, block.start, lane);
      copy_lane(source.end, source_lane, block.end, lane);
    });
  }
}

void classify_satellites(const GroundConditions& conditions, const SitePose& start_pose,
                         const SitePose& end_pose, const SatelliteBlocks& blocks,
                         std::span<BlockVisibility> results) {
  const double error_km = conditions.get_single_precision_error_km();
  classify_lanes({FloatPose(start_pose),
                  FloatPose(end_pose),
                  {static_cast<float>(conditions.get_min_elevation_sine()),
                   static_cast<float>(conditions.get_max_range_km())},
                  static_cast<float>(error_km),
                  static_cast<float>(conditions.get_chord_margin_km() + error_km)},
                 blocks.data(), results.data(), blocks.size());
  if (!conditions.avoids_gso_arc()) return;
  const double max_cosine = conditions.get_max_gso_cosine();
  const double gso_error_km = 4 * error_km;
  classify_gso_lanes({GsoBounds(start_pose, max_cosine), GsoBounds(end_pose, max_cosine),
                      static_cast<float>(conditions.get_sufficient_margin_km() + gso_error_km),
                      static_cast<float>(-gso_error_km),
                      static_cast<float>(conditions.get_chord_margin_km() + gso_error_km)},
                     blocks.data(), results.data(), blocks.size());
}

}  // namespace orbitwarp
