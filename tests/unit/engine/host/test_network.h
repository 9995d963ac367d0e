// Connects the two endpoints of one TCP flow through a programmable channel.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "engine/host/tcp/tcp_endpoint.h"
#include "model/scenario/traffic_schemes.h"

namespace orbitwarp {

inline constexpr std::int64_t kSegmentBytes = 1000;

inline Scenario make_tcp_scenario(const TcpSettings& settings) {
  Scenario scenario;
  scenario.traffic = {{.protocol = Protocol::kTcp, .flow_count = 1, .tcp = settings}};
  scenario.flows = {{.packet_bytes = kSegmentBytes + kTcpHeaderBytes}};
  return scenario;
}

/// Gives the first table of `scenario` the congestion control `name`, which is built in.
inline void select_congestion_scheme(Scenario& scenario, const std::string& name) {
  scenario.traffic[0].congestion = {.name = {name}};
  load_traffic_schemes(scenario);
}

struct SentPacket : TcpPacket {
  TimeNs time_ns = 0;
  unsigned direction = 0;

  bool has_payload() const { return size_bytes > kTcpHeaderBytes; }
  bool operator==(const SentPacket& other) const {
    return time_ns == other.time_ns && size_bytes == other.size_bytes &&
           view_bytes(header) == view_bytes(other.header);
  }
};

/// Returns the delay of a packet, or nothing to drop it. It may mark the packet.
using Channel = std::function<std::optional<TimeNs>(SentPacket&)>;

class TestNetwork {
 public:
  TestNetwork(Scenario scenario, Channel channel, bool allows_prediction = true)
      : scenario_(std::move(scenario)),
        channel_(std::move(channel)),
        allows_prediction_(allows_prediction) {}

  /// Every packet that was sent, in order.
  const std::vector<SentPacket>& get_trace() const { return trace_; }
  /// The rows and goodput of both endpoints.
  const TcpOutput& get_output() const { return output_; }
  const Scenario& get_scenario() const { return scenario_; }

  /// True if the sender would predict a cumulative ACK.
  bool is_sender_loss_free() const {
    const TcpTransfer* const transfer = endpoints_[0].get_role<TcpSender>().get_transfer();
    return transfer != nullptr && !transfer->needs_cold_state();
  }

  Bytes save_endpoint(unsigned direction) const {
    Bytes state;
    endpoints_[direction].save_state(state);
    return state;
  }

  void save_and_restore_endpoints() {
    const Bytes state = save_endpoint(0) + save_endpoint(1);
    ByteReader reader(state);
    for (const unsigned direction : {0, 1}) {
      endpoints_[direction] = TcpEndpoint(scenario_, 0, direction, reader);
    }
  }

  void schedule_arrival(TimeNs time_ns, const SentPacket& packet) {
    arrivals_.emplace(time_ns, packet);
  }

  /// kInfiniteTime if no packet is in flight and no timer is set.
  TimeNs get_next_event_ns() const {
    return std::min({arrivals_.empty() ? kInfiniteTime : arrivals_.begin()->first,
                     endpoints_[0].get_timer_ns(), endpoints_[1].get_timer_ns()});
  }

  void run_until(TimeNs end_ns) {
    while (get_next_event_ns() < end_ns) run_next_event();
  }

  /// Throws Error if an endpoint violates the contract of get_timer_ns.
  void run_next_event() {
    const TimeNs now_ns = get_next_event_ns();
    unsigned direction = endpoints_[0].get_timer_ns() == now_ns ? 0 : 1;
    TimeNs min_timer_ns = now_ns + 1;
    if (!arrivals_.empty() && arrivals_.begin()->first == now_ns) {
      SentPacket packet = arrivals_.extract(arrivals_.begin()).mapped();
      packet.delay_ns = now_ns - packet.time_ns;
      direction = 1 - packet.direction;
      min_timer_ns = std::min(min_timer_ns, endpoints_[direction].get_timer_ns());
      endpoints_[direction].receive_packet(now_ns, packet, output_, allows_prediction_);
    } else {
      endpoints_[direction].expire_timer(now_ns, output_);
    }
    if (endpoints_[direction].get_timer_ns() < min_timer_ns) {
      throw Error("the timer of direction {} is before {} ns", direction, min_timer_ns);
    }
    for (const TcpPacket& packet : std::exchange(output_.packets, {})) {
      trace_.push_back({packet, output_.send_ns, direction});
      if (const auto delay_ns = channel_(trace_.back())) {
        schedule_arrival(output_.send_ns + *delay_ns, trace_.back());
      }
    }
  }

 private:
  const Scenario scenario_;
  Channel channel_;
  bool allows_prediction_;
  std::array<TcpEndpoint, 2> endpoints_{TcpEndpoint(scenario_, 0, 0), TcpEndpoint(scenario_, 0, 1)};
  std::multimap<TimeNs, SentPacket> arrivals_;
  std::vector<SentPacket> trace_;
  TcpOutput output_;
};

}  // namespace orbitwarp
