// Link-state routing. Each router floods an advertisement of its links in every epoch and after
// every change, and runs Dijkstra's algorithm on the advertisements that have reached it.
//
// Flooding is reliable: a router repeats an advertisement until the neighbor acknowledges it. The
// ends of a new link acknowledge all that they have, so each repeats only what the other lacks. The
// neighbors of a restarted router may have seen no change, so it repeats a request until they
// answer.
#include <map>
#include <queue>
#include <vector>

#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

/// The timer of the request to a neighbor is kFirstRequestTimer plus its id.
enum : TimerId { kAcknowledgmentTimer, kRetransmissionTimer, kFirstRequestTimer };
/// A message is a sequence of records, each after its kind.
enum class RecordKind : std::uint8_t {
  kEnd,
  kAdvertisement,
  kAcknowledgment,
  kDatabaseRequest,
  kFragment,
  /// Replaces kEnd in the answer to a kDatabaseRequest.
  kEndOfAnswer
};
/// An advertisement that is still kPending at one retransmission timer is repeated at the next.
enum class Delivery : std::uint8_t { kAcknowledged, kPending, kOverdue };

/// A message takes no further record once it has this size.
constexpr std::size_t kFullMessageBytes = 1400;
/// The most links that fit in a message, at 12 bytes each after 30 for a fragment's other fields.
constexpr std::uint32_t kMaxLinksPerRecord = (kMaxControlContentBytes - 30) / 12;
constexpr TimeNs kNever = -1;

struct LinkStateSettings {
  TimeNs retransmission_ns;
  TimeNs route_interval_ns;
};

struct Advertisement {
  /// Serves as the sequence number, and needs no state that a failure would erase.
  TimeNs created_ns = kNever;
  /// The neighbors whose link is up, in ascending order, each with the delay of that link.
  std::vector<std::pair<NodeId, TimeNs>> links;

  bool has_neighbor(NodeId neighbor) const {
    return std::ranges::binary_search(links, neighbor, {}, &std::pair<NodeId, TimeNs>::first);
  }
  void declare_state(StateArchive& archive) { archive(created_ns, links); }
};

/// A neighbor whose link is up.
struct Adjacency {
  /// By origin.
  std::vector<Delivery> deliveries;
  std::vector<NodeId> origins_to_acknowledge;

  void declare_state(StateArchive& archive) { archive(deliveries, origins_to_acknowledge); }
};

/// One record, or several fragments if the advertisement exceeds a message.
std::vector<std::string> encode_records(NodeId origin, const Advertisement& advertisement) {
  std::vector<std::string> records;
  const std::uint32_t link_count = advertisement.links.size();
  if (link_count <= kMaxLinksPerRecord) {
    records.push_back(encode_message(RecordKind::kAdvertisement, origin, advertisement));
    return records;
  }
  for (std::uint32_t first_link = 0; first_link < link_count; first_link += kMaxLinksPerRecord) {
    const auto begin = advertisement.links.begin() + first_link;
    const Advertisement fragment{
        advertisement.created_ns,
        {begin, begin + std::min(kMaxLinksPerRecord, link_count - first_link)}};
    records.push_back(
        encode_message(RecordKind::kFragment, origin, first_link, link_count, fragment));
  }
  return records;
}

/// Packs records into messages to one neighbor.
class MessageWriter {
 public:
  MessageWriter(RouterContext& context, NodeId neighbor, RecordKind end_kind = RecordKind::kEnd)
      : context_(context), port_(context.find_port(neighbor)), end_kind_(end_kind) {}

  void add_record(std::string_view record) {
    if (records_.size() + record.size() + sizeof(RecordKind) > kMaxControlContentBytes)
      send_records();
    records_ += record;
    if (records_.size() >= kFullMessageBytes) send_records();
  }

  void send_records() {
    if (records_.empty()) return;
    context_.send_message(port_, records_ += encode_message(end_kind_));
    records_.clear();
  }

 private:
  RouterContext& context_;
  PortIndex port_;
  RecordKind end_kind_;
  std::string records_;
};

/// By target: the first port of the shortest path, ties to the lowest. A link counts only if both
/// of its ends advertise it.
std::vector<PortIndex> compute_routes(const RouterContext& context,
                                      const std::vector<Advertisement>& database) {
  const NodeId source = context.get_router();
  std::vector<TimeNs> distances(database.size(), kInfiniteTime);
  std::vector<PortIndex> routes(database.size(), kNoPort);
  using Entry = std::pair<TimeNs, NodeId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> frontier;
  frontier.emplace(distances[source] = 0, source);
  while (!frontier.empty()) {
    const auto [distance, router] = frontier.top();
    frontier.pop();
    if (distance > distances[router] || (router != source && !context.can_relay(router))) continue;
    for (const auto& [neighbor, delay_ns] : database[router].links) {
      const std::pair path(distance + delay_ns,
                           router == source ? context.find_port(neighbor) : routes[router]);
      if (path >= std::pair(distances[neighbor], routes[neighbor])) continue;
      if (!database[neighbor].has_neighbor(router)) continue;
      if (path.first < distances[neighbor]) frontier.emplace(path.first, neighbor);
      distances[neighbor] = path.first;
      routes[neighbor] = path.second;
    }
  }
  return routes;
}

class LinkStateAgent : public RouterAgent {
 public:
  explicit LinkStateAgent(const LinkStateSettings& settings) : settings_(settings) {}

  void declare_state(StateArchive& archive) override {
    archive(database_, adjacencies_, is_timer_set_);
  }

  void declare_epoch_state(StateArchive& archive) override {
    archive(routes_, are_routes_stale_, next_routes_ns_, partial_advertisements_);
  }

  void start_router(RouterContext& context) override {
    database_.resize(context.get_router_count());
  }

  void begin_epoch(RouterContext& context) override {
    are_routes_stale_ = false;
    next_routes_ns_ = 0;
    partial_advertisements_.clear();
    advertise_links(context);
  }

  void handle_link_change(RouterContext& context, NodeId, LinkChange) override {
    if (database_[context.get_router()].created_ns < context.get_time_ns())
      advertise_links(context);
  }

  void handle_message(RouterContext& context, NodeId sender, std::string_view content) override {
    if (!adjacencies_.contains(sender)) return;
    StateArchive message(content);
    RecordKind kind{};
    for (message(kind); kind != RecordKind::kEnd; message(kind)) {
      if (kind == RecordKind::kEndOfAnswer)
        return context.cancel_timer(kFirstRequestTimer + sender);
      if (kind == RecordKind::kAdvertisement) {
        receive_advertisement(context, sender, message);
      } else if (kind == RecordKind::kFragment) {
        receive_fragment(context, sender, message);
      } else if (kind == RecordKind::kAcknowledgment) {
        receive_acknowledgment(sender, message);
      } else {
        mark_database(adjacencies_.at(sender), Delivery::kOverdue);
        retransmit_advertisements(context, sender, RecordKind::kEndOfAnswer);
      }
    }
  }

  void handle_timer(RouterContext& context, TimerId timer) override {
    if (timer >= kFirstRequestTimer) {
      const NodeId neighbor = timer - kFirstRequestTimer;
      if (adjacencies_.contains(neighbor)) request_database(context, neighbor, /*repeats=*/true);
      return;
    }
    is_timer_set_[timer] = false;
    for (const auto& [neighbor, adjacency] : adjacencies_) {
      if (timer == kAcknowledgmentTimer) {
        send_acknowledgments(context, neighbor);
      } else {
        retransmit_advertisements(context, neighbor, RecordKind::kEnd);
      }
    }
  }

  PortIndex choose_port(RouterContext& context, RoutedPacket& packet) override {
    if (routes_.empty() || (are_routes_stale_ && context.get_time_ns() >= next_routes_ns_)) {
      routes_ = compute_routes(context, database_);
      are_routes_stale_ = false;
      next_routes_ns_ = context.get_time_ns() + settings_.route_interval_ns;
    }
    return routes_[packet.target];
  }

 private:
  void start_timer(RouterContext& context, TimerId timer) {
    if (std::exchange(is_timer_set_[timer], true)) return;
    context.set_timer(timer, settings_.retransmission_ns / (timer == kAcknowledgmentTimer ? 5 : 1));
  }

  void advertise_links(RouterContext& context) {
    const bool was_isolated = adjacencies_.empty();
    const bool is_restart =
        database_[context.get_router()].created_ns == kNever && context.get_time_ns() > 0;
    Advertisement& own = database_[context.get_router()] = {context.get_time_ns(), {}};
    for (const RouterPort& port : context.get_ports()) {
      if (port.is_up) own.links.emplace_back(port.neighbor, port.delay_ns);
    }
    std::erase_if(adjacencies_, [&](const auto& entry) { return !own.has_neighbor(entry.first); });
    for (const auto& [neighbor, delay_ns] : own.links) {
      if (!adjacencies_.contains(neighbor)) add_adjacency(context, neighbor);
    }
    flood_advertisement(context, context.get_router(), kNoNode);
    routes_.clear();
    if (!was_isolated) return;
    for (const auto& [neighbor, delay_ns] : own.links)
      request_database(context, neighbor, is_restart);
  }

  void request_database(RouterContext& context, NodeId neighbor, bool repeats) const {
    context.send_message(context.find_port(neighbor),
                         encode_message(RecordKind::kDatabaseRequest, RecordKind::kEnd));
    if (repeats) context.set_timer(kFirstRequestTimer + neighbor, settings_.retransmission_ns);
  }

  void add_adjacency(RouterContext& context, NodeId neighbor) {
    Adjacency& adjacency = adjacencies_[neighbor];
    adjacency.deliveries.resize(database_.size());
    adjacency.origins_to_acknowledge = mark_database(adjacency, Delivery::kPending);
    start_timer(context, kAcknowledgmentTimer);
  }

  /// Sets the delivery of every known advertisement, and returns their origins.
  std::vector<NodeId> mark_database(Adjacency& adjacency, Delivery delivery) const {
    std::vector<NodeId> origins;
    for (NodeId origin = 0; origin < database_.size(); ++origin) {
      if (database_[origin].created_ns == kNever) continue;
      adjacency.deliveries[origin] = delivery;
      origins.push_back(origin);
    }
    return origins;
  }

  void flood_advertisement(RouterContext& context, NodeId origin, NodeId sender) {
    std::vector<std::string> messages = encode_records(origin, database_[origin]);
    for (std::string& message : messages) message += encode_message(RecordKind::kEnd);
    for (auto& [neighbor, adjacency] : adjacencies_) {
      if (neighbor == sender) continue;
      const PortIndex port = context.find_port(neighbor);
      for (const std::string& message : messages) context.send_message(port, message);
      adjacency.deliveries[origin] = Delivery::kPending;
      start_timer(context, kRetransmissionTimer);
    }
  }

  void receive_advertisement(RouterContext& context, NodeId sender, StateArchive& message) {
    NodeId origin = 0;
    message(origin, received_);
    process_advertisement(context, sender, origin);
  }

  /// Joins the fragments in their order. After a loss, the repeated advertisement fills the gap.
  void receive_fragment(RouterContext& context, NodeId sender, StateArchive& message) {
    NodeId origin = 0;
    std::uint32_t first_link = 0;
    std::uint32_t link_count = 0;
    message(origin, first_link, link_count, received_);
    if (received_.created_ns <= database_.at(origin).created_ns) {
      if (first_link == 0) process_advertisement(context, sender, origin);
      return;
    }
    Advertisement& partial = partial_advertisements_[origin];
    if (received_.created_ns > partial.created_ns) partial = {received_.created_ns, {}};
    if (received_.created_ns < partial.created_ns || first_link != partial.links.size()) return;
    partial.links.insert(partial.links.end(), received_.links.begin(), received_.links.end());
    if (partial.links.size() < link_count) return;
    received_ = std::exchange(partial, {});
    process_advertisement(context, sender, origin);
  }

  /// Acknowledges `received_`, and stores and floods it if it is new.
  void process_advertisement(RouterContext& context, NodeId sender, NodeId origin) {
    const TimeNs known_ns = database_.at(origin).created_ns;
    Adjacency& adjacency = adjacencies_.at(sender);
    adjacency.origins_to_acknowledge.push_back(origin);
    start_timer(context, kAcknowledgmentTimer);
    if (received_.created_ns >= known_ns) adjacency.deliveries[origin] = Delivery::kAcknowledged;
    if (received_.created_ns <= known_ns) return;
    database_[origin] = received_;
    are_routes_stale_ = true;
    flood_advertisement(context, origin, sender);
  }

  void receive_acknowledgment(NodeId sender, StateArchive& message) {
    NodeId origin = 0;
    TimeNs created_ns = 0;
    message(origin, created_ns);
    if (created_ns < database_.at(origin).created_ns) return;
    adjacencies_.at(sender).deliveries[origin] = Delivery::kAcknowledged;
  }

  void send_acknowledgments(RouterContext& context, NodeId neighbor) {
    MessageWriter writer(context, neighbor);
    for (NodeId origin : std::exchange(adjacencies_.at(neighbor).origins_to_acknowledge, {})) {
      writer.add_record(
          encode_message(RecordKind::kAcknowledgment, origin, database_[origin].created_ns));
    }
    writer.send_records();
  }

  void retransmit_advertisements(RouterContext& context, NodeId neighbor, RecordKind end_kind) {
    MessageWriter writer(context, neighbor, end_kind);
    std::vector<Delivery>& deliveries = adjacencies_.at(neighbor).deliveries;
    for (NodeId origin = 0; origin < deliveries.size(); ++origin) {
      if (deliveries[origin] == Delivery::kAcknowledged) continue;
      if (std::exchange(deliveries[origin], Delivery::kOverdue) == Delivery::kOverdue) {
        for (const std::string& record : encode_records(origin, database_[origin]))
          writer.add_record(record);
      }
      start_timer(context, kRetransmissionTimer);
    }
    writer.send_records();
  }

  const LinkStateSettings& settings_;
  /// By origin: its newest advertisement.
  std::vector<Advertisement> database_;
  std::map<NodeId, Adjacency> adjacencies_;
  std::array<bool, 2> is_timer_set_{};

  // Every epoch starts without routes, so these last for one epoch.
  std::vector<PortIndex> routes_;
  bool are_routes_stale_ = false;
  TimeNs next_routes_ns_ = 0;
  /// By origin. The flood of the next epoch supersedes them.
  std::map<NodeId, Advertisement> partial_advertisements_;
  /// A buffer that keeps its capacity.
  Advertisement received_;
};

class LinkState : public DistributedScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "link_state",
            .help = "Routers flood their links, and each finds shortest paths in its own view.",
            .options = {{"retransmission_ms", 200.0,
                         "The period at which unacknowledged advertisements are repeated.", 1, 1e6},
                        {"route_interval_ms", 10.0,
                         "The least time between route computations for remote changes.", 0, 1e6}}};
  }

  explicit LinkState(const SchemeOptions& options)
      : settings_{std::llround(options.get_float("retransmission_ms") * kMillisecond),
                  std::llround(options.get_float("route_interval_ms") * kMillisecond)} {}

  std::unique_ptr<RouterAgent> create_agent() const override {
    return std::make_unique<LinkStateAgent>(settings_);
  }
  bool declares_all_agent_state() const override { return true; }
  PlanUse get_plan_use() const override { return PlanUse::kNone; }
  std::size_t estimate_state_bytes(NodeId router_count) const override {
    constexpr std::size_t kBytesPerOriginWithFourLinks = 68;
    return kBytesPerOriginWithFourLinks * router_count;
  }

 private:
  LinkStateSettings settings_;
};

ORBITWARP_REGISTER_SCHEME(LinkState);

}  // namespace
}  // namespace orbitwarp
