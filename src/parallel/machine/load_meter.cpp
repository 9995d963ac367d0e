#include "parallel/machine/load_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "base/random.h"
#include "base/stopwatch.h"
#include "parallel/machine/sparse_vector.h"
#include "parallel/placement/hot_routers.h"

namespace orbitwarp {
namespace {

/// A machine counts as slow below this share of the median speed. Smaller differences are mostly
/// noise.
constexpr double kSpeedTolerance = 0.9;

/// The weight of a measurement halves with each such time that an owner computes afterwards.
constexpr double kSpeedHalfLifeS = 5;
/// A shorter measurement is mostly noise.
constexpr double kMinMeasuredS = 0.5;
/// Limits the effect of a stall, and keeps enough work on each owner to measure it.
constexpr double kMaxOwnerSpeedRatio = 1.5;

unsigned count_busy_cores(const RunSettings& settings) {
  return std::min(settings.layout.owner_count, settings.core_count);
}

/// Iterations per second of a loop that, like the event loop, mixes arithmetic with cache misses.
double run_calibration_loop() {
  constexpr double kDurationS = 0.15;
  constexpr std::uint64_t kBatchSize = 1024;
  LargeVector<std::uint64_t> table(1 << 20);
  const Stopwatch stopwatch;
  std::uint64_t count = 0;
  while (stopwatch.get_elapsed_s() < kDurationS) {
    for (const std::uint64_t end = count + kBatchSize; count < end; ++count) {
      const auto bits = draw_random_bits(0, RandomPurpose::kPartition, 0, count);
      *static_cast<volatile std::uint64_t*>(&table[bits[0] % table.size()]) = bits[1];
    }
  }
  return static_cast<double>(count) / stopwatch.get_elapsed_s();
}

}  // namespace

void LoadMeter::store_predicted_loads(const RouterGraph& graph, Arena& arena,
                                      Placement& placement) const {
  const RunSettings& settings = machine_.settings;
  const MachineLayout& layout = settings.layout;
  const bool has_busy_owners =
      layout.owner_count > 1 && layout.owner_count <= settings.core_count &&
      needs_fine_balance(settings.events_per_second / layout.owner_count / layout.machine_count);
  const NodeMap& node_map = placement.node_map;
  if (node_map.is_replicated || !(has_busy_owners || settings.is_compute_bound)) return;
  std::vector<double> unit_loads =
      get_unit_loads(graph.get_plan(), graph.get_load(), node_map.units);
  add_short_link_loads(graph, node_map.units, unit_loads, [&](UnitId unit_a, UnitId unit_b) {
    return node_map.workers[unit_a] == node_map.workers[unit_b];
  });
  const auto loads = arena.construct<double>(layout.owner_count);
  for (UnitId unit = 0; unit < unit_loads.size(); ++unit) {
    if (node_map.workers[unit] != kNoPartition) loads[node_map.workers[unit]] += unit_loads[unit];
  }
  placement.predicted_loads = loads;
}

void LoadMeter::measure_epoch(const EpochContext& context, TimeNs end_ns) {
  const bool measures_flows = !context.flow_packet_counts.empty();
  // The first measured rates correct the errors of the prediction. A placement at this cut would
  // correct them a second time if they also counted as the owners' speeds.
  const bool has_first_rates = measures_flows && context.stage == machine_.settings.job.first_epoch;
  if (!context.placement.predicted_loads.empty() &&
      !(has_first_rates && end_ns < context.plan.end_ns)) {
    measure_owners(context, end_ns);
  }
  if (measures_flows) measure_flows(context, end_ns);
}

void LoadMeter::measure_owners(const EpochContext& context, TimeNs end_ns) {
  const std::span<const double> loads = context.placement.predicted_loads;
  const double duration_s = static_cast<double>(end_ns - context.start_ns) / kSecond;
  owner_work_.resize(loads.size());
  Work total{1, 1e-3};
  for (std::size_t owner = 0; owner < loads.size(); ++owner) {
    if (loads[owner] == 0) continue;
    const Work work{loads[owner] * duration_s, context.owner_loads[owner].events_s};
    const double decay = std::exp2(-work.computing_s / kSpeedHalfLifeS);
    Work& sum = owner_work_[owner];
    sum = {decay * sum.predicted_events + work.predicted_events,
           decay * sum.computing_s + work.computing_s};
    total = {total.predicted_events + work.predicted_events, total.computing_s + work.computing_s};
  }
  speed_ = count_busy_cores(machine_.settings) * total.predicted_events / total.computing_s;
}

std::vector<double> LoadMeter::get_owner_speeds() const {
  Work total;
  for (const Work& work : owner_work_)
    total = {total.predicted_events + work.predicted_events, total.computing_s + work.computing_s};
  if (total.computing_s <= kMinMeasuredS * static_cast<double>(owner_work_.size())) return {};
  std::vector<double> speeds(owner_work_.size());
  std::ranges::transform(owner_work_, speeds.begin(), [&](const Work& work) {
    if (work.computing_s <= 0) return 1.0;
    const double speed = work.predicted_events / work.computing_s;
    return std::clamp(speed * total.computing_s / total.predicted_events, 1 / kMaxOwnerSpeedRatio,
                      kMaxOwnerSpeedRatio);
  });
  return speeds;
}

void LoadMeter::measure_flows(const EpochContext& context, TimeNs end_ns) {
  const EpochPlan& plan = context.plan;
  const std::span<std::uint32_t> packet_counts = context.flow_packet_counts;
  if (exchange_ != nullptr) {
    // Only the machine that runs the sender of a flow has a count other than 0.
    const auto machine_counts = exchange_->gather_values(
        FrameKind::kFlowPacketCounts, plan.epoch, SparseVector<std::uint32_t>(packet_counts));
    if (machine_counts.empty()) return;
    for (const auto& counts : machine_counts) counts.copy_to(packet_counts);
  }
  flow_rates_pps_.resize(packet_counts.size(), -1);
  for (FlowId id = 0; id < packet_counts.size(); ++id) {
    const Flow& flow = machine_.scenario.flows[id];
    const TimeNs active_ns =
        std::min(flow.stop_ns, end_ns) - std::max(flow.start_ns, context.start_ns);
    if (active_ns <= 0) continue;
    const float rate_pps =
        static_cast<float>(packet_counts[id]) * kSecond / static_cast<float>(active_ns);
    // The earlier rate weighs as much as the time that it covers, up to one epoch.
    const TimeNs earlier_ns =
        std::clamp<TimeNs>(context.start_ns - std::max(flow.start_ns, machine_.settings.start_ns),
                           0, machine_.scenario.epoch_ns);
    const float weight = static_cast<float>(active_ns) / static_cast<float>(active_ns + earlier_ns);
    float& mean_pps = flow_rates_pps_[id];
    mean_pps = mean_pps < 0 ? rate_pps : std::lerp(mean_pps, rate_pps, weight);
  }
}

std::vector<double> LoadMeter::gather_speeds(Epoch epoch) {
  const RunSettings& settings = machine_.settings;
  if (!settings.is_compute_bound) return {};
  // The first two epochs are placed before any has been executed.
  if (speed_ == 0) {
    std::vector<double> speeds(count_busy_cores(settings));
    run_in_parallel(speeds.size(), speeds.size(),
                    [&](std::size_t index, unsigned) { speeds[index] = run_calibration_loop(); });
    speed_ = std::reduce(speeds.begin(), speeds.end());
  }
  std::vector<double> speeds = exchange_->gather_values(FrameKind::kSpeed, epoch, speed_);
  if (speeds.empty()) return {};
  std::vector<double> sorted = speeds;
  std::ranges::sort(sorted);
  // A fast machine may soon be slower again, and one with almost no load could never show that it
  // has recovered.
  const double typical_speed = kSpeedTolerance * sorted[sorted.size() / 2];
  for (double& speed : speeds) speed = std::clamp(speed, typical_speed / 8, typical_speed);
  return speeds;
}

}  // namespace orbitwarp
