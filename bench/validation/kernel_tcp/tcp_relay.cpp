// Usage: tcp_relay kernel|model SCENARIO [MARK_THRESHOLD_MS]
//
// Runs the unlimited TCP flows and the TCP applications of a scenario over an EmulatedNetwork, and
// prints JSON. With `kernel`, the endpoints are the running kernel's, and run in real time. With
// `model`, they are OrbitWarp's, so the results must equal those of `orbitwarp run`. With a
// threshold, the queues mark the ECN-capable packets that wait longer.
#include <poll.h>

#include <chrono>
#include <nlohmann/json.hpp>
#include <thread>

#include "emulated_network.h"
#include "engine/host/tcp/tcp_endpoint.h"
#include "kernel_application.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

/// The relay sleeps this long between two rounds.
constexpr std::chrono::microseconds kRoundInterval{250};
/// The greatest age of the time that a packet is given. The kernel's RTT samples are too short by
/// at most this much.
constexpr TimeNs kMaxBackdatingNs = kMillisecond;
/// A round that starts this long after the previous one counts as a scheduling stall.
constexpr TimeNs kStallNs = 5 * kMillisecond;

/// By the name of each metric of `flow`: its records, as pairs of an amount and a weight.
nlohmann::json encode_records(const Scenario& scenario, FlowId flow,
                              const std::vector<MetricRecord>& records) {
  nlohmann::json json = nlohmann::json::object();
  for (const MetricRecord& record : records) {
    json[get_traffic_table(scenario, flow).get_metrics()[record.metric].name].push_back(
        {record.amount / kMetricScale, record.weight / kMetricScale});
  }
  return json;
}

nlohmann::json encode_queue_totals(const EmulatedNetwork& network) {
  const auto [packet_count, mark_count, wait_ns] = network.get_queue_totals();
  return {{"packets", packet_count}, {"marks", mark_count}, {"wait_ns", wait_ns}};
}

/// The flows of one scenario in the kernel. A response is sent at the simulated arrival time of its
/// cause plus the model's send jitter, so the relay's rounds add no timing of their own.
class KernelRun {
 public:
  KernelRun(const char* scenario_file, TimeNs mark_threshold_ns)
      : scenario_(load_scenario(scenario_file).scenario), mark_threshold_ns_(mark_threshold_ns) {
    for (std::uint32_t index = 0; index < 2 * scenario_.flows.size(); ++index) {
      endpoints_.emplace_back(scenario_, index / 2, index % 2);
    }
    for (std::uint32_t index = 0; index < endpoints_.size(); ++index) {
      const FlowContext flow{scenario_, index / 2, get_traffic_table(scenario_, index / 2)};
      if (flow.table.application)
        applications_.try_emplace(index, flow, index % 2, endpoints_[index]);
    }
  }

  nlohmann::json run_flows() {
    start_time_ = std::chrono::steady_clock::now();
    std::vector<TimeNs> stalls_ns;
    for (TimeNs previous_ns = 0;; std::this_thread::sleep_for(kRoundInterval)) {
      const TimeNs now_ns = read_clock_ns();
      if (now_ns - previous_ns >= kStallNs) stalls_ns.push_back(now_ns - previous_ns);
      serve_endpoints(previous_ns);
      network_.run_through(std::min(now_ns, scenario_.duration_ns - 1));
      if (now_ns >= scenario_.duration_ns) break;
      previous_ns = now_ns;
    }
    nlohmann::json flows;
    for (FlowId flow = 0; flow < scenario_.flows.size(); ++flow) {
      flows.push_back({{"goodput_bytes", endpoints_[2 * flow + 1].get_received_bytes()},
                       {"sender_counters", endpoints_[2 * flow].read_counters()}});
      if (const auto client = applications_.find(2 * flow + 1); client != applications_.end())
        flows.back()["records"] = encode_records(scenario_, flow, client->second.get_records());
    }
    return {{"flows", flows}, {"stalls_ns", stalls_ns}, {"queues", encode_queue_totals(network_)}};
  }

 private:
  TimeNs read_clock_ns() const {
    return std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time_).count();
  }

  /// Sends what the applications and the kernel's timers have produced since `previous_round_ns`.
  void serve_endpoints(TimeNs previous_round_ns) {
    std::vector<pollfd> requests;
    for (const KernelEndpoint& endpoint : endpoints_) {
      requests.push_back(endpoint.get_socket_request());
      requests.push_back(endpoint.get_device_request());
    }
    if (poll(requests.data(), requests.size(), 0) < 0) throw_system_error("poll");
    for (std::uint32_t index = 0; index < endpoints_.size(); ++index) {
      const bool is_socket_ready = requests[2 * index].revents != 0;
      if (is_socket_ready) run_application(previous_round_ns, index);
      const auto application = applications_.find(index);
      const bool has_expired =
          application != applications_.end() && application->second.expire_timer(previous_round_ns);
      if (is_socket_ready || has_expired || requests[2 * index + 1].revents != 0)
        send_packets(previous_round_ns, index);
    }
  }

  void run_application(TimeNs now_ns, std::uint32_t index) {
    endpoints_[index].run_application();
    if (applications_.contains(index))
      applications_.at(index).receive_messages(now_ns, applications_.at(index ^ 1));
  }

  /// The kernel processes the packet within the write.
  void deliver_packet(TimeNs time_ns, std::uint32_t index, ByteView content) {
    endpoints_[index].write_packet(content);
    // As in the model, the receiving application reads each segment at once.
    if (index % 2 == 1 || applications_.contains(index)) run_application(time_ns, index);
    send_packets(time_ns, index);
  }

  void send_packets(TimeNs cause_ns, std::uint32_t index) {
    KernelEndpoint::Packet packet = endpoints_[index].read_packet();
    if (packet.content.empty()) return;
    const TimeNs now_ns = std::max(cause_ns, read_clock_ns() - kMaxBackdatingNs);
    const TimeNs send_ns =
        jitters_[index].draw_send_ns({now_ns, get_nominal_epoch_end_ns(scenario_, now_ns),
                                      SendJitter::draw_bits(scenario_.seed, index, now_ns)},
                                     get_traffic_table(scenario_, index / 2).tcp.send_jitter_ns);
    for (; !packet.content.empty(); packet = endpoints_[index].read_packet()) {
      network_.send_packet(cause_ns, send_ns, index / 2, index % 2, packet.size_bytes,
                           packet.content);
    }
  }

  const Scenario scenario_;
  TimeNs mark_threshold_ns_;
  // All three by `2 * flow + direction`.
  std::vector<KernelEndpoint> endpoints_;
  std::map<std::uint32_t, KernelApplication> applications_;
  std::vector<SendJitter> jitters_ = std::vector<SendJitter>(2 * scenario_.flows.size());
  std::chrono::steady_clock::time_point start_time_;
  EmulatedNetwork network_{
      scenario_,
      {mark_threshold_ns_, &KernelEndpoint::mark_packet},
      [this](TimeNs time_ns, FlowId flow, unsigned direction, ByteView content) {
        deliver_packet(time_ns, 2 * flow + direction, content);
      }};
};

/// The flows of one scenario in OrbitWarp's TCP, in simulated time.
class ModelRun {
 public:
  ModelRun(const char* scenario_file, TimeNs mark_threshold_ns)
      : scenario_(load_scenario(scenario_file).scenario), mark_threshold_ns_(mark_threshold_ns) {
    for (std::uint32_t index = 0; index < 2 * scenario_.flows.size(); ++index) {
      endpoints_.emplace_back(scenario_, index / 2, index % 2);
    }
  }

  nlohmann::json run_flows() {
    for (std::uint32_t index = 0; index < endpoints_.size(); ++index) run_endpoint(0, index, {});
    network_.run_through(scenario_.duration_ns - 1);
    nlohmann::json flows;
    for (FlowId flow = 0; flow < scenario_.flows.size(); ++flow) {
      flows.push_back({{"goodput_bytes", goodput_bytes_[flow]},
                       {"records", encode_records(scenario_, flow, records_[flow])}});
    }
    return {{"flows", flows}, {"queues", encode_queue_totals(network_)}};
  }

 private:
  static bool mark_packet(Bytes& content) {
    auto packet = ByteReader(content).read_value<TcpPacket>();
    if (!packet.header.is_ecn_capable()) return false;
    packet.header.mark_congestion();
    content = view_bytes(packet);
    return true;
  }

  /// `content` is a packet, or empty for a timer.
  void run_endpoint(TimeNs now_ns, std::uint32_t index, ByteView content) {
    TcpEndpoint& endpoint = endpoints_[index];
    TcpOutput output;
    if (!content.empty()) {
      endpoint.receive_packet(now_ns, ByteReader(content).read_value<TcpPacket>(), output);
    } else if (scheduled_timers_ns_[index] == now_ns) {
      scheduled_timers_ns_[index] = kInfiniteTime;
      if (endpoint.get_timer_ns() == now_ns) endpoint.expire_timer(now_ns, output);
    }
    for (const TcpPacket& packet : output.packets) {
      network_.send_packet(now_ns, output.send_ns, index / 2, index % 2, packet.size_bytes,
                           view_bytes(packet));
    }
    if (index % 2 == 1) goodput_bytes_[index / 2] += output.goodput_bytes;
    std::ranges::copy(output.metrics, std::back_inserter(records_[index / 2]));
    if (endpoint.get_timer_ns() >= scheduled_timers_ns_[index]) return;
    scheduled_timers_ns_[index] = endpoint.get_timer_ns();
    network_.schedule_timer(endpoint.get_timer_ns(), index / 2, index % 2);
  }

  const Scenario scenario_;
  TimeNs mark_threshold_ns_;
  /// By `2 * flow + direction`.
  std::vector<TcpEndpoint> endpoints_;
  std::vector<std::uint64_t> goodput_bytes_ = std::vector<std::uint64_t>(scenario_.flows.size());
  std::vector<std::vector<MetricRecord>> records_{scenario_.flows.size()};
  std::vector<TimeNs> scheduled_timers_ns_ = std::vector<TimeNs>(2 * scenario_.flows.size());
  EmulatedNetwork network_{
      scenario_,
      {mark_threshold_ns_, &mark_packet},
      [this](TimeNs now_ns, FlowId flow, unsigned direction, ByteView content) {
        run_endpoint(now_ns, 2 * flow + direction, content);
      }};
};

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) try {
  const std::string_view mode = argument_count == 3 || argument_count == 4 ? arguments[1] : "";
  if (mode != "kernel" && mode != "model") {
    throw orbitwarp::Error("usage: tcp_relay kernel|model SCENARIO [MARK_THRESHOLD_MS]");
  }
  const orbitwarp::TimeNs threshold_ns = argument_count == 4
                                             ? std::stoi(arguments[3]) * orbitwarp::kMillisecond
                                             : orbitwarp::kInfiniteTime;
  const nlohmann::json result = mode == "kernel"
                                    ? orbitwarp::KernelRun(arguments[2], threshold_ns).run_flows()
                                    : orbitwarp::ModelRun(arguments[2], threshold_ns).run_flows();
  fmt::print("{}\n", result.dump());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
