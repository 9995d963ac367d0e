#include "parallel/machine/load_meter.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/stopwatch.h"
#include "parallel/machine/sparse_vector.h"

namespace orbitwarp {
namespace {

constexpr double kCalibrationS = 0.15;

/// The upper half of a float, which is accurate to 0.4%.
using StoredRate = std::uint16_t;

StoredRate encode_rate(float rate_pps) {
  return (std::bit_cast<std::uint32_t>(rate_pps) + 0x8000) >> 16;
}

float decode_rate(StoredRate rate) { return std::bit_cast<float>(std::uint32_t{rate} << 16); }

unsigned count_busy_cores(const RunSettings& settings) {
  return std::min(settings.layout.owner_count, settings.core_count);
}

/// Iterations per second of a loop that, like the event loop, mixes arithmetic with cache misses.
double run_calibration_loop() {
  constexpr std::uint64_t kBatchSize = 1024;
  LargeVector<std::uint64_t> table(1 << 20);
  const Stopwatch stopwatch;
  std::uint64_t count = 0;
  while (stopwatch.get_elapsed_s() < kCalibrationS) {
    for (const std::uint64_t end = count + kBatchSize; count < end; ++count) {
      const auto bits = draw_random_bits(0, RandomPurpose::kPartition, 0, count);
      *static_cast<volatile std::uint64_t*>(&table[bits[0] % table.size()]) = bits[1];
    }
  }
  return static_cast<double>(count) / stopwatch.get_elapsed_s();
}

MachineWork calibrate_machine(const RunSettings& settings) {
  std::vector<double> speeds(count_busy_cores(settings));
  run_in_parallel(speeds.size(), speeds.size(),
                  [&](std::size_t index, unsigned) { speeds[index] = run_calibration_loop(); });
  return {kCalibrationS * std::reduce(speeds.begin(), speeds.end()), kCalibrationS};
}

}  // namespace

bool LoadMeter::measures_speeds() const {
  // At this rate, a machine would limit the run if it computed four times as long as the others.
  constexpr double kMinEventRatePerCore = 2e6;
  const RunSettings& settings = machine_.settings;
  double core_count = 0;
  for (const MachineInfo& machine : settings.job.machines) core_count += machine.core_count;
  return exchange_ != nullptr && !settings.job.has_mirrors() &&
         settings.events_per_second >= kMinEventRatePerCore * core_count;
}

void LoadMeter::measure_epoch(const EpochContext& context, TimeNs end_ns) {
  if (measures_speeds()) measure_speeds(context);
  if (!context.flow_packet_counts.empty()) measure_flows(context, end_ns);
}

void LoadMeter::measure_speeds(const EpochContext& context) {
  MachineWork local;
  for (const WorkerLoad& load : context.owner_loads) {
    local.work += static_cast<double>(load.executed_events);
    local.computing_s += load.events_s / count_busy_cores(machine_.settings);
  }
  std::vector machines = exchange_->gather_values(FrameKind::kSpeed, context.plan.epoch, local);
  if (machines.empty()) return;
  for (std::size_t index = 0; index < machines.size(); ++index)
    machines[index].work *= context.work_per_event[index];
  estimator_.add_stage(machines);
  std::string line = fmt::format("STAGE from {:.2f} s:", context.start_ns / 1e9);
  for (std::size_t index = 0; index < machines.size(); ++index)
    line += fmt::format(" {:.2f}/{:.2f}/{:.2f}", machines[index].computing_s, context.work_per_event[index], estimator_.get_speeds()[index]);
  fmt::print(stderr, "{}\n", line);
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
  measurement_start_ns_ = std::min(measurement_start_ns_, context.start_ns);
  for (FlowId id = 0; id < packet_counts.size(); ++id) {
    const Flow& flow = machine_.scenario.flows[id];
    const TimeNs active_ns =
        std::min(flow.stop_ns, end_ns) - std::max(flow.start_ns, context.start_ns);
    if (active_ns <= 0) continue;
    const float rate_pps =
        static_cast<float>(packet_counts[id]) * kSecond / static_cast<float>(active_ns);
    // The earlier rate weighs as much as the time that it covers, up to one epoch.
    const TimeNs earlier_ns =
        std::clamp<TimeNs>(context.start_ns - std::max(flow.start_ns, measurement_start_ns_), 0,
                           machine_.scenario.epoch_ns);
    const float weight = static_cast<float>(active_ns) / static_cast<float>(active_ns + earlier_ns);
    float& mean_pps = flow_rates_pps_[id];
    mean_pps = mean_pps < 0 ? rate_pps : std::lerp(mean_pps, rate_pps, weight);
  }
}

Bytes LoadMeter::encode_flow_rates() const {
  Bytes encoded;
  if (flow_rates_pps_.empty()) return encoded;
  std::vector<StoredRate> rates(flow_rates_pps_.size());
  std::ranges::transform(flow_rates_pps_, rates.begin(), encode_rate);
  append_value(encoded, measurement_start_ns_);
  return encoded.append(view_range_bytes(rates));
}

void LoadMeter::restore_flow_rates(ByteView encoded) {
  const std::size_t flow_count = machine_.scenario.flows.size();
  if (encoded.size() != sizeof(TimeNs) + flow_count * sizeof(StoredRate)) return;
  ByteReader reader(encoded);
  measurement_start_ns_ = reader.read_value<TimeNs>();
  flow_rates_pps_.resize(flow_count);
  for (float& rate_pps : flow_rates_pps_) rate_pps = decode_rate(reader.read_value<StoredRate>());
}

std::vector<double> LoadMeter::gather_speeds(Epoch epoch) {
  const RunSettings& settings = machine_.settings;
  if (!measures_speeds() || is_failpoint_active("equal_machine_speeds")) return {};
  if (!calibrated_speeds_) {
    SpeedEstimator calibration;
    // Beside running workers, the loop would measure how the kernel divides the cores. Those of its
    // predecessor run beside a standby, and its own at any later placement.
    if (settings.is_compute_bound && !settings.job.is_standby) {
      const std::vector machines =
          exchange_->gather_values(FrameKind::kSpeed, epoch, calibrate_machine(settings));
      if (!machines.empty()) calibration.add_stage(machines);
    }
    calibrated_speeds_ = calibration.get_speeds();
  }
  const std::vector<double> speeds = estimator_.get_speeds();
  return speeds.empty() ? *calibrated_speeds_ : speeds;
}

}  // namespace orbitwarp
