// A distributed scheme that makes random use of every function of RouterContext. Each choice
// depends on all that the agent has seen, so any difference in a callback changes the packets. The
// option `fault` makes it pass one invalid argument instead.
#include <orbitwarp/distributed.h>

#include <numeric>
#include <vector>

namespace orbitwarp {
namespace {

class ArbitraryAgent : public RouterAgent {
 public:
  ArbitraryAgent(TimeNs unit_ns, std::string_view fault) : unit_ns_(unit_ns), fault_(fault) {}

  void declare_state(StateArchive& archive) override { archive(history_, table_); }

  void start_router(RouterContext& context) override {
    // More than one snapshot record.
    table_.resize(context.get_router() == 0 ? 300'000 : 3);
    std::iota(table_.begin(), table_.end(), 0);
    if (fault_ == "timer") context.set_timer(7, 0);
    if (fault_ == "message") context.send_message(0, std::string(kMaxControlContentBytes + 1, 'x'));
    if (fault_ == "target") context.get_planned_next_hop(0, kNoNode);
  }

  void begin_epoch(RouterContext& context) override {
    for (const std::uint64_t entry : table_) add_to_history(entry);
    for (const RouterPort& port : context.get_ports()) {
      add_to_history(port.is_up + port.delay_ns + port.rate_bps + port.max_queue_delay_ns);
      add_to_history(std::llround(context.get_midpoint_position(port.neighbor).x));
      // At such a rate, these messages leave within one nanosecond.
      for (char byte = 0; byte < 10 && port.rate_bps > 1'000'000'000'000; ++byte)
        context.send_message(context.find_port(port.neighbor), std::string(1, byte));
    }
    take_actions(context);
  }

  void handle_link_change(RouterContext& context, NodeId neighbor, LinkChange change) override {
    add_to_history(4 * neighbor + static_cast<int>(change));
    take_actions(context);
  }

  void handle_message(RouterContext& context, NodeId sender, std::string_view content) override {
    add_to_history(sender);
    for (const char byte : content) add_to_history(byte);
    take_actions(context);
  }

  void handle_timer(RouterContext& context, TimerId timer) override {
    add_to_history(timer);
    take_actions(context);
  }

  PortIndex choose_port(RouterContext& context, RoutedPacket& packet) override {
    if (fault_ == "port") return 99;
    for (const std::uint32_t word : packet.header) add_to_history(word);
    add_to_history(packet.id + packet.flow + packet.size_bytes + packet.hop_count);
    add_to_history(std::llround(context.get_position(packet.destination, context.get_time_ns()).y));
    RandomStream random = take_actions(context);
    if (random.draw_index(4) == 0) packet.header = {};
    if (random.draw_index(3) == 0) packet.header[random.draw_index(6)] = random.draw_bits();
    if (random.draw_index(5) > 0) return packet.planned_port;
    const PortIndex port = random.draw_index(context.get_ports().size());
    return context.is_usable(port, packet.target) ? port : kNoPort;
  }

 private:
  void add_to_history(std::uint64_t value) { history_ = history_ * 0x9E3779B97F4A7C15 + value + 1; }

  /// On average, a call causes less than one further callback.
  RandomStream take_actions(RouterContext& context) {
    RandomStream random = context.create_random_stream(history_ ^ history_ >> 32);
    if (random.draw_index(3) == 0) {
      // Timers expire at multiples of the unit, where they coincide with other events.
      const TimerId timer = random.draw_index(3);
      context.set_timer(timer,
                        unit_ns_ * (1 + random.draw_index(5)) - context.get_time_ns() % unit_ns_);
    }
    if (random.draw_index(10) == 0) context.cancel_timer(random.draw_index(3));
    if (context.get_ports().empty() || random.draw_index(3) > 0) return random;
    constexpr std::array<std::size_t, 8> kSizes = {0,  0,  1,   24,
                                                   25, 48, 200, kMaxControlContentBytes};
    std::string content(kSizes[random.draw_index(kSizes.size())], 0);
    std::iota(content.begin(), content.end(), history_);
    const PortIndex port = random.draw_index(context.get_ports().size());
    context.send_message(port, content);
    add_to_history(context.get_queue_delay_ns(port));
    return random;
  }

  TimeNs unit_ns_;
  std::string_view fault_;
  std::uint64_t history_ = 0;
  std::vector<std::uint64_t> table_;
};

class ArbitraryAgents : public DistributedScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "arbitrary_agents",
            .options = {{"unit_ns", 100'000'000, "The unit of the timers."},
                        {"fault", "", "The kind of invalid argument."}}};
  }

  explicit ArbitraryAgents(const SchemeOptions& options)
      : unit_ns_(options.get_integer("unit_ns")), fault_(options.get_string("fault")) {}

  std::unique_ptr<RouterAgent> create_agent() const override {
    return std::make_unique<ArbitraryAgent>(unit_ns_, fault_);
  }
  bool declares_all_agent_state() const override { return true; }

 private:
  TimeNs unit_ns_;
  std::string fault_;
};

ORBITWARP_REGISTER_SCHEME(ArbitraryAgents);

}  // namespace
}  // namespace orbitwarp
