// Times the planner: the first epoch, which includes the steady start, and the median of the
// others.
//
//   bench_planner SCENARIO THREAD_COUNT [KEY=VALUE]...

#include "model/plan/planner.h"

#include <fmt/core.h>

#include <chrono>
#include <ctime>

#include "base/hash.h"
#include "model/estimate/estimate.h"
#include "model/plan/plan_capacity.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

/// The CPU and wall times of repeated calls, in milliseconds.
class Timings {
 public:
  template <typename Function>
  auto measure_call(const Function& function) {
    const std::clock_t cpu_start = std::clock();
    const auto wall_start = std::chrono::steady_clock::now();
    auto result = function();
    wall_ms_.push_back(
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - wall_start)
            .count());
    cpu_ms_.push_back(1e3 * (std::clock() - cpu_start) / CLOCKS_PER_SEC);
    return result;
  }

  /// Requires two calls.
  void print_summary(std::string_view label) {
    fmt::print("{}: first CPU {:.3f} wall {:.3f} ms; later CPU {:.3f} wall {:.3f} ms\n", label,
               cpu_ms_.front(), wall_ms_.front(), find_later_median(cpu_ms_),
               find_later_median(wall_ms_));
  }

 private:
  static double find_later_median(std::vector<double> times_ms) {
    std::sort(times_ms.begin() + 1, times_ms.end());
    return times_ms.at((times_ms.size() + 1) / 2);
  }

  std::vector<double> cpu_ms_;
  std::vector<double> wall_ms_;
};

TimeNs sum_min_delays(const LinkPlan& plan, const Ephemeris& ephemeris) {
  TimeNs sum_ns = 0;
  for (const Link& link : plan.links) {
    sum_ns += plan.get_min_delay_ns(ephemeris, link, plan.start_ns, plan.end_ns);
  }
  return sum_ns;
}

/// An estimate of what the flows that are active in the last epoch create.
std::vector<std::uint64_t> estimate_created_bytes(const Scenario& scenario) {
  constexpr double kAckBytesPerSegment = 26;
  std::vector<std::uint64_t> created_bytes;
  for (FlowId id = 0; id < scenario.flows.size(); ++id) {
    const Flow& flow = scenario.flows[id];
    const bool is_active =
        flow.start_ns < scenario.duration_ns && flow.stop_ns >= scenario.duration_ns;
    const double packet_count =
        is_active ? estimate_packet_rate(scenario, id) * scenario.epoch_ns / kSecond : 0;
    const Protocol protocol = scenario.traffic[flow.table].protocol;
    const double reply_bytes = protocol == Protocol::kTcp ? kAckBytesPerSegment : flow.packet_bytes;
    created_bytes.push_back(packet_count * flow.packet_bytes);
    created_bytes.push_back(protocol == Protocol::kUdp ? 0 : packet_count * reply_bytes);
  }
  return created_bytes;
}

void run_benchmark(const Scenario& scenario, unsigned thread_count) {
  const Ephemeris ephemeris(scenario);
  Planner planner(scenario, ephemeris, thread_count);
  Arena arena(get_plan_capacity_bytes(scenario));
  Timings link_timings;
  Timings route_timings;
  Timings save_timings;
  Timings bound_timings;
  // By parity of the epoch, so that each is passed to the planner two epochs after it is sized.
  std::array<std::vector<LinkCounters>, 2> counters;
  const std::vector created_bytes =
      planner.needs_demand() ? estimate_created_bytes(scenario) : std::vector<std::uint64_t>();
  std::size_t link_count = 0;
  std::size_t unfitted_count = 0;
  std::uint64_t hash = 0;
  for (Epoch epoch = 0; epoch < scenario.get_epoch_count(); ++epoch) {
    arena.reset();
    const LinkPlan links = link_timings.measure_call(
        [&] { return planner.plan_next_links(arena, counters[epoch % 2]); });
    const EpochPlan plan = route_timings.measure_call(
        [&] { return planner.plan_routes(links, arena, counters[epoch % 2], created_bytes); });
    const Bytes state = save_timings.measure_call([&] { return planner.save_state(); });
    if (planner.needs_counters())
      counters[epoch % 2].assign(2 * plan.links.size(), {.bytes = 1200});
    bound_timings.measure_call([&] { return sum_min_delays(plan, ephemeris); });
    link_count += plan.links.size();
    unfitted_count +=
        std::ranges::count_if(plan.links, [](const Link& link) { return !link.curve.is_fitted(); });
    hash = hash_bytes(state, hash_bytes(view_bytes(plan.hash), hash));
    hash = hash_bytes(view_range_bytes(plan.cell_downlinks), hash);
    hash = hash_bytes(view_range_bytes(plan.downlink_indices), hash);
  }
  link_timings.print_summary("links");
  route_timings.print_summary("routes");
  save_timings.print_summary("save");
  bound_timings.print_summary("least delay of every link");
  fmt::print("{} epochs, {} links per epoch, {:.4f}% unfitted, hash {:016x}\n",
             scenario.get_epoch_count(), link_count / scenario.get_epoch_count(),
             100.0 * unfitted_count / link_count, hash);
}

}  // namespace
}  // namespace orbitwarp

int main(int argc, char** argv) {
  if (argc < 3) {
    fmt::print(stderr, "usage: {} SCENARIO THREAD_COUNT [KEY=VALUE]...\n", argv[0]);
    return 2;
  }
  orbitwarp::run_benchmark(orbitwarp::load_scenario(argv[1], {argv + 3, argv + argc}).scenario,
                           std::stoi(argv[2]));
}
