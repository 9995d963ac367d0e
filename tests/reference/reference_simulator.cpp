// Usage: reference_simulator SCENARIO OUTPUT_DIRECTORY
//
// A sequential simulator with one ordered map of events, to compare the engine with. It writes the
// rows of the tables packets, hops, rtt and links as `orbitwarp export` does, without headers or
// sampling, the number of created packets, and the totals of control packets.
#include <fmt/os.h>

#include <functional>

#include "base/random.h"
#include "engine/core/event.h"
#include "engine/host/tcp/tcp_endpoint.h"
#include "model/scenario/arrivals.h"
#include "model/scenario/loader.h"
#include "reference_access.h"
#include "reference_metrics.h"
#include "reference_notices.h"
#include "results/trace/record_hash.h"

namespace orbitwarp::reference {
namespace {

class Simulator {
 public:
  explicit Simulator(const Scenario& scenario) : scenario_(scenario), network_(scenario) {
    for (FlowId flow = 0; flow < scenario.flows.size(); ++flow) {
      if (get_protocol(flow) != Protocol::kTcp) {
        schedule_creation(start_arrivals(scenario, flow));
        continue;
      }
      for (const unsigned direction : {0, 1}) {
        TcpSite site{TcpEndpoint(scenario, flow, direction), flow, direction};
        schedule_timer(
            tcp_sites_.emplace(std::pair(flow, direction), std::move(site)).first->second);
      }
    }
  }

  void run_simulation() {
    for (Epoch epoch = 0; epoch < scenario_.get_epoch_count(); ++epoch) {
      network_.start_next_epoch();
      now_ns_ = scenario_.get_boundary_ns(epoch);
      agents_.start_epoch();
      access_queues_.start_epoch();
      schedule_notices();
      while (!events_.empty() &&
             std::get<0>(events_.begin()->first) < scenario_.get_boundary_ns(epoch + 1)) {
        const auto event = events_.extract(events_.begin());
        now_ns_ = std::get<0>(event.key());
        event.mapped()();
      }
    }
  }

  void write_tables(const std::filesystem::path& directory) {
    for (const std::string table : {"packets", "hops", "rtt"}) {
      auto file = fmt::output_file((directory / table).string());
      for (const auto& [key, row] : rows_[table]) file.print("{}\n", row);
    }
    auto links_file = fmt::output_file((directory / "links").string());
    for (const EpochState& epoch : network_.get_epochs()) {
      for (const auto& [ends, link] : epoch.links) {
        const LinkCounters& from_a = epoch.counters[2 * link.index];
        const LinkCounters& from_b = epoch.counters[2 * link.index + 1];
        links_file.print("{},{},{},{},{},{},{}\n", epoch.plan.epoch, ends.first, ends.second,
                         from_a.bytes, from_b.bytes, from_a.drops + from_b.drops,
                         std::max(from_a.max_queue_ns, from_b.max_queue_ns));
      }
    }
    fmt::output_file((directory / "packets_created").string()).print("{}", created_count_);
    metrics_.write_values(directory / "flow_metrics");
    const ControlTotals& control = agents_.get_totals();
    fmt::output_file((directory / "control").string())
        .print("{} {} {} {:016x}", control.packets, control.bytes, control.received_packets,
               control.digest);
  }

 private:
  struct TcpSite {
    TcpEndpoint endpoint;
    FlowId flow;
    PacketId next_packet;
  };
  using PacketKey = std::pair<FlowId, PacketId>;

  Protocol get_protocol(FlowId flow) const {
    return scenario_.traffic[scenario_.flows[flow].table].protocol;
  }

  NodeId get_node(const TcpSite& site) const {
    return get_packet_source(scenario_.flows[site.flow], site.next_packet);
  }

  /// The order of the nodes matters only to terminals that share an uplink.
  void schedule_event(TimeNs time_ns, NodeId node, EventRank rank, PacketId packet,
                      std::function<void()> action) {
    const std::uint32_t node_rank = node < scenario_.get_router_count() ? 0 : hash_node(node);
    EventRank tie_rank = rank < 0 ? -1 : INT64_MAX;
    if (rank >= 0 && std::cmp_less(rank, scenario_.flows.size())) {
      tie_rank =
          time_ns < scenario_.shuffled_ties_ns ? 0 : hash_tie_rank(scenario_.seed, time_ns, rank);
    }
    events_.emplace(std::tuple(time_ns, node_rank, tie_rank, rank, packet), std::move(action));
  }

  void add_row(const std::string& table, const Packet& packet, std::string row) {
    rows_[table][{network_.get_epoch(), packet.flow, packet.packet, packet.hop_count}] =
        std::move(row);
  }

  void schedule_creation(ArrivalState state) {
    schedule_event(state.next_ns, scenario_.flows[state.flow].source, state.flow,
                   2 * state.packet_count, [this, state]() mutable {
                     create_packet(state.flow, 2 * state.packet_count,
                                   scenario_.flows[state.flow].packet_bytes);
                     advance_arrivals(scenario_, state);
                     schedule_creation(state);
                   });
  }

  void schedule_timer(TcpSite& site) {
    schedule_event(site.endpoint.get_timer_ns(), get_node(site), site.flow, UINT64_MAX,
                   [this, &site] {
                     if (site.endpoint.get_timer_ns() != now_ns_) return;
                     TcpOutput output;
                     site.endpoint.expire_timer(now_ns_, output);
                     send_tcp_output(site, output);
                   });
  }

  void schedule_notices() {
    const auto& epochs = network_.get_epochs();
    if (epochs.size() > 1) check_forecast(scenario_, epochs.end()[-2].plan, epochs.back().plan);
    for (auto& entry : tcp_sites_) {
      TcpSite& site = entry.second;
      const auto notice = find_notice(scenario_, epochs.back().plan, site.flow, entry.first.second);
      if (!notice) continue;
      schedule_event(notice->now_ns, get_node(site), site.flow, UINT64_MAX - 1,
                     [this, &site, notice = *notice] {
                       TcpOutput output;
                       site.endpoint.receive_notice(notice, output);
                       send_tcp_output(site, output);
                     });
    }
  }

  void send_tcp_output(TcpSite& site, const TcpOutput& output) {
    for (const TcpPacket& tcp_packet : output.packets) {
      tcp_packets_[{site.flow, site.next_packet}] = tcp_packet;
      const auto send_packet = std::bind_front(&Simulator::create_packet, this, site.flow,
                                               site.next_packet, tcp_packet.size_bytes);
      if (output.send_ns == now_ns_) {
        send_packet();
      } else {
        schedule_event(output.send_ns, get_node(site), site.flow, site.next_packet, send_packet);
      }
      site.next_packet += 2;
    }
    metrics_.add_records(site.flow, now_ns_, output.metrics);
    schedule_timer(site);
  }

  void create_packet(FlowId flow, PacketId id, std::uint16_t size_bytes) {
    ++created_count_;
    network_.add_created_bytes(flow, id, size_bytes);
    route_packet({{.packet = id,
                   .created_ns = now_ns_,
                   .flow = flow,
                   .last_node = get_packet_source(scenario_.flows[flow], id),
                   .size_bytes = size_bytes}});
  }

  void route_packet(Packet packet) {
    const NodeId node = packet.last_node;
    if (network_.has_failed(node, now_ns_)) return end_packet(packet, Outcome::kNodeFailed);
    if (node == get_packet_destination(scenario_.flows[packet.flow], packet.packet)) {
      return deliver_packet(packet);
    }
    if (packet.hop_count == 255) return end_packet(packet, Outcome::kTtlExpired);
    const auto choice = network_.choose_next_hop(packet, now_ns_, [&](NodeId target) {
      return agents_.choose_next_hop(packet, target, now_ns_);
    });
    if (const auto* outcome = std::get_if<Outcome>(&choice)) return end_packet(packet, *outcome);

    const NodeId next_hop = std::get<NodeId>(choice);
    const TimeNs setup_end_ns = network_.get_setup_end_ns(node, next_hop);
    if (now_ns_ < setup_end_ns) {
      if (!scenario_.get_site_table(std::max(node, next_hop)).hold_during_setup ||
          !access_queues_.admit_held_packet(packet, next_hop)) {
        return end_packet(packet, Outcome::kLinkSetup);
      }
      network_.add_held_packet(packet, next_hop);
      return hold_packet(packet, setup_end_ns);
    }
    access_queues_.offer_packet(packet, next_hop);
  }

  /// Routes `packet` again at `until_ns`, unless its node fails first.
  void hold_packet(const Packet& packet, TimeNs until_ns) {
    const TimeNs failure_ns = network_.get_next_failure_ns(packet.last_node, now_ns_);
    // Events with equal keys run in the order of their scheduling.
    schedule_event(std::min(failure_ns, until_ns), packet.last_node, kHeldPacketRank, 0,
                   [=, this] { route_packet(packet); });
  }

  void send_packet(Packet packet, NodeId to, TimeNs enqueue_ns) {
    const NodeId from = packet.last_node;
    if (!network_.has_link_since(from, to, enqueue_ns)) {
      if (!scenario_.handover.forward || scenario_.get_node_kind(to) != NodeKind::kTerminal ||
          network_.get_target(to, network_.get_epoch()) == kNoNode) {
        return end_packet(packet, Outcome::kLinkDown);
      }
      packet.forwarded_epoch = network_.get_epoch();
      return route_packet(packet);
    }
    if (network_.has_link_failed(from, to, enqueue_ns, now_ns_)) {
      return end_packet(packet, Outcome::kLinkDown);
    }
    const double loss_probability = network_.get_loss_probability(from, to, now_ns_);
    const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kLinkLoss, packet.flow,
                                       packet.packet, packet.hop_count);
    if (to_unit_interval(bits[0]) < loss_probability) {
      ++network_.get_counters(from, to).drops;
      return end_packet(packet, Outcome::kLinkLoss);
    }
    network_.get_counters(from, to).bytes += packet.size_bytes;
    const TimeNs arrive_ns = now_ns_ + network_.get_delay_ns(from, to, now_ns_);
    const std::string row =
        fmt::format("{},{},{},{},{},{},{},{},{}", packet.flow, packet.packet, packet.hop_count,
                    from, to, packet.size_bytes, enqueue_ns, now_ns_, arrive_ns);
    packet.last_node = to;
    ++packet.hop_count;
    schedule_event(arrive_ns, to, packet.flow, packet.packet, [=, this] {
      add_row("hops", packet, row);
      route_packet(packet);
    });
  }

  bool mark_packet(const Packet& packet) {
    const auto entry = tcp_packets_.find({packet.flow, packet.packet});
    if (entry == tcp_packets_.end() || !entry->second.header.is_ecn_capable()) return false;
    entry->second.header.mark_congestion();
    return true;
  }

  void deliver_packet(const Packet& packet) {
    end_packet(packet, Outcome::kDelivered);
    const Protocol protocol = get_protocol(packet.flow);
    if (protocol == Protocol::kTcp) {
      TcpSite& site = tcp_sites_.at({packet.flow, 1 - packet.packet % 2});
      TcpOutput output;
      TcpPacket tcp_packet = tcp_packets_.at({packet.flow, packet.packet});
      tcp_packet.delay_ns = now_ns_ - packet.created_ns;
      site.endpoint.receive_packet(now_ns_, tcp_packet, output);
      send_tcp_output(site, output);
    } else if (protocol == Protocol::kPing && packet.packet % 2 == 0) {
      request_times_ns_[{packet.flow, packet.packet + 1}] = packet.created_ns;
      create_packet(packet.flow, packet.packet + 1, packet.size_bytes);
    } else if (protocol == Protocol::kPing) {
      const TimeNs sent_ns = request_times_ns_.at({packet.flow, packet.packet});
      add_row("rtt", packet, fmt::format("{},{},{}", packet.flow, sent_ns, now_ns_ - sent_ns));
    }
  }

  void end_packet(const Packet& packet, Outcome outcome) {
    const Flow& flow = scenario_.flows[packet.flow];
    add_row(
        "packets", packet,
        fmt::format("{},{},{},{},{},{},{},{},{},{}", packet.flow, packet.packet,
                    get_packet_source(flow, packet.packet),
                    get_packet_destination(flow, packet.packet), packet.size_bytes,
                    packet.created_ns, now_ns_, kOutcomeNames.at(static_cast<std::size_t>(outcome)),
                    packet.last_node, packet.hop_count));
  }

  const Scenario& scenario_;
  Network network_;
  TimeNs now_ns_ = 0;
  std::multimap<std::tuple<TimeNs, std::uint32_t, EventRank, EventRank, PacketId>,
                std::function<void()>>
      events_;
  Agents agents_{
      scenario_, network_,
      [this](TimeNs time_ns, EventRank rank, PacketId packet, std::function<void()> action) {
        schedule_event(time_ns, 0, rank, packet, std::move(action));
      }};
  AccessQueues access_queues_{scenario_,
                              network_,
                              now_ns_,
                              {std::bind_front(&Simulator::schedule_event, this),
                               std::bind_front(&Simulator::route_packet, this),
                               std::bind_front(&Simulator::send_packet, this),
                               std::bind_front(&Simulator::end_packet, this),
                               std::bind_front(&Simulator::mark_packet, this)}};
  /// By flow and direction.
  std::map<std::pair<FlowId, unsigned>, TcpSite> tcp_sites_;
  std::map<PacketKey, TcpPacket> tcp_packets_;
  /// By echo: when its request was created.
  std::map<PacketKey, TimeNs> request_times_ns_;
  std::uint64_t created_count_ = 0;
  ApplicationMetrics metrics_{scenario_};
  /// By table, then by epoch, flow, packet and hop.
  std::map<std::string, std::map<std::tuple<Epoch, FlowId, PacketId, int>, std::string>> rows_;
};

}  // namespace
}  // namespace orbitwarp::reference

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const orbitwarp::Scenario scenario = orbitwarp::load_scenario(arguments[1]).scenario;
  orbitwarp::reference::Simulator simulator(scenario);
  simulator.run_simulation();
  simulator.write_tables(arguments[2]);
}
