// The CPU time of TCP endpoints per received packet, and per save and restore while idle.
#include "engine/host/tcp/tcp_endpoint.h"

#include <fmt/core.h>

#include <ctime>
#include <deque>
#include <random>

namespace orbitwarp {
namespace {

constexpr TimeNs kOneWayDelayNs = 50 * kMillisecond;
constexpr std::int64_t kPacketCount = 10'000'000;

double get_cpu_time_ns() { return 1e9 * std::clock() / CLOCKS_PER_SEC; }

Scenario make_scenario(const TcpSettings& settings, std::uint32_t flow_count) {
  return {.traffic = {{.protocol = Protocol::kTcp, .flow_count = flow_count, .tcp = settings}},
          .flows = std::vector<Flow>(flow_count)};
}

/// One flow through a drop-tail bottleneck whose queue holds half the bandwidth-delay product.
class Path {
 public:
  Path(const TcpSettings& settings, std::int64_t product_segments, unsigned loss_per_1024)
      : scenario_(make_scenario(settings, 1)),
        service_ns_(2 * kOneWayDelayNs / product_segments),
        loss_per_1024_(loss_per_1024) {}

  /// The time includes this class's own queues.
  void print_packet_cost(std::string_view label) {
    const double start_ns = get_cpu_time_ns();
    while (received_count_ < kPacketCount) run_next_event();
    fmt::print("{:<46} {:5.1f} ns per packet, {:4.1f}% of segments lost, peak flight {}\n", label,
               (get_cpu_time_ns() - start_ns) / kPacketCount, 100.0 * drop_count_ / segment_count_,
               peak_flight_);
  }

 private:
  TimeNs get_arrival_ns(unsigned direction) const {
    return inboxes_[direction].empty() ? kInfiniteTime : inboxes_[direction].front().first;
  }

  TimeNs get_next_event_ns(unsigned direction) const {
    return std::min(get_arrival_ns(direction), endpoints_[direction].get_timer_ns());
  }

  void run_next_event() {
    const unsigned direction = get_next_event_ns(1) < get_next_event_ns(0);
    const TimeNs now_ns = get_next_event_ns(direction);
    if (now_ns == get_arrival_ns(direction)) {
      endpoints_[direction].receive_packet(now_ns, inboxes_[direction].front().second, output_);
      inboxes_[direction].pop_front();
      ++received_count_;
    } else {
      endpoints_[direction].expire_timer(now_ns, output_);
    }
    for (const TcpPacket& packet : output_.packets) transmit_packet(now_ns, direction, packet);
    output_.packets.clear();
    output_.samples.clear();
    output_.transfers.clear();
  }

  void transmit_packet(TimeNs send_ns, unsigned direction, const TcpPacket& packet) {
    if (direction == 0) {
      ++segment_count_;
      if (busy_until_ns_ - send_ns > kOneWayDelayNs || random_() % 1024 < loss_per_1024_) {
        ++drop_count_;
        return;
      }
      send_ns = busy_until_ns_ = std::max(busy_until_ns_, send_ns) + service_ns_;
    }
    inboxes_[1 - direction].emplace_back(send_ns + kOneWayDelayNs, packet);
    peak_flight_ = std::max(peak_flight_, ++sent_count_ - received_count_);
  }

  const Scenario scenario_;
  const TimeNs service_ns_;
  const unsigned loss_per_1024_;
  std::array<TcpEndpoint, 2> endpoints_{TcpEndpoint(scenario_, 0, 0), TcpEndpoint(scenario_, 0, 1)};
  std::array<std::deque<std::pair<TimeNs, TcpPacket>>, 2> inboxes_;
  TcpOutput output_;
  std::minstd_rand random_;
  TimeNs busy_until_ns_ = 0;
  std::int64_t sent_count_ = 0;
  std::int64_t received_count_ = 0;
  std::int64_t segment_count_ = 0;
  std::int64_t drop_count_ = 0;
  std::int64_t peak_flight_ = 0;
};

void print_idle_cost() {
  constexpr std::uint32_t kEndpointCount = 220'000;
  constexpr int kEpochCount = 40;
  const Scenario scenario = make_scenario({.think_ns = 90 * kSecond}, kEndpointCount / 2);
  std::vector<TcpEndpoint> endpoints;
  endpoints.reserve(kEndpointCount);
  for (unsigned id = 0; id < kEndpointCount; ++id) endpoints.emplace_back(scenario, id / 2, id % 2);
  Bytes state;
  const double start_ns = get_cpu_time_ns();
  for (int epoch = 0; epoch < kEpochCount; ++epoch) {
    state.clear();
    for (const TcpEndpoint& endpoint : endpoints) endpoint.save_state(state);
    endpoints.clear();
    ByteReader reader(state);
    for (unsigned id = 0; id < kEndpointCount; ++id) {
      endpoints.emplace_back(scenario, id / 2, id % 2, reader);
    }
  }
  fmt::print("idle endpoint: {} bytes, {} saved, {:.1f} ns to save and restore\n",
             sizeof(TcpEndpoint), state.size() / kEndpointCount,
             (get_cpu_time_ns() - start_ns) / kEpochCount / kEndpointCount);
}

void print_packet_costs(CongestionAlgorithm algorithm, const std::string& name) {
  const TcpSettings bulk{.congestion_control = algorithm};
  Path(bulk, 200, 0).print_packet_cost(name + ", path of 200 segments");
  Path(bulk, 200, 100).print_packet_cost(name + ", path of 200 segments, random loss");
  Path(bulk, 100'000, 0).print_packet_cost(name + ", path of 100,000 segments");
  Path({.congestion_control = algorithm, .transfer_bytes = 600'000'000, .think_ns = 0}, 100'000, 0)
      .print_packet_cost(name + ", the same, repeated overshoot");
  Path({.congestion_control = algorithm, .transfer_bytes = 60'000, .think_ns = kSecond}, 200, 0)
      .print_packet_cost(name + ", transfers of 60 kB");
}

}  // namespace
}  // namespace orbitwarp

int main() {
  using orbitwarp::CongestionAlgorithm;
  orbitwarp::print_idle_cost();
  orbitwarp::print_packet_costs(CongestionAlgorithm::kNewReno, "newreno");
  orbitwarp::print_packet_costs(CongestionAlgorithm::kCubic, "cubic");
  orbitwarp::print_packet_costs(CongestionAlgorithm::kBbr, "bbr");
}
