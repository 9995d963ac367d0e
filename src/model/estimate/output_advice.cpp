#include "model/estimate/output_advice.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/magnitude.h"

namespace orbitwarp {
namespace {

/// The next step after `sample`: ten times fewer rows, and finally none.
std::uint64_t coarsen_sample(std::uint64_t sample) {
  constexpr std::uint64_t kMaxSample = 1'000'000;
  return sample < kMaxSample ? 10 * sample : 0;
}

std::string format_changes(const OutputSettings& original, const OutputSettings& changed) {
  std::string text;
  if (changed.packet_sample != original.packet_sample)
    text += fmt::format(" --set output.packet_sample={}", changed.packet_sample);
  if (changed.hop_sample != original.hop_sample)
    text += fmt::format(" --set output.hop_sample={}", changed.hop_sample);
  return text;
}

}  // namespace

std::string suggest_smaller_output(Scenario scenario, const RouteProfile& routes,
                                   const std::function<bool(std::uint64_t)>& has_room,
                                   std::uint64_t RunEstimate::*field) {
  const OutputSettings original = scenario.output;
  OutputSettings& output = scenario.output;
  const auto estimate_after_step = [&](std::uint64_t& sample) {
    if (sample == 0) return UINT64_MAX;
    const std::uint64_t previous_sample = std::exchange(sample, coarsen_sample(sample));
    const std::uint64_t disk_bytes = estimate_run(scenario, routes).*field;
    sample = previous_sample;
    return disk_bytes;
  };
  while (output.packet_sample != 0 || output.hop_sample != 0) {
    const std::uint64_t packet_step_bytes = estimate_after_step(output.packet_sample);
    const std::uint64_t hop_step_bytes = estimate_after_step(output.hop_sample);
    std::uint64_t& sample =
        packet_step_bytes < hop_step_bytes ? output.packet_sample : output.hop_sample;
    sample = coarsen_sample(sample);
    const double disk_bytes = std::min(packet_step_bytes, hop_step_bytes);
    if (has_room(kDiskEstimateFactor * disk_bytes)) {
      return fmt::format("It fits with{}, which needs about {}B", format_changes(original, output),
                         format_magnitude(disk_bytes));
    }
  }
  return fmt::format(
      "Even without packet and hop rows it needs about {}B, so reduce duration_s, the traffic{}",
      format_magnitude(estimate_run(scenario, routes).*field),
      output.trace_flows.empty() ? " or output.series_flows"
                                 : ", output.series_flows or output.trace_flows");
}

}  // namespace orbitwarp
