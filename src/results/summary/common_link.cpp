#include "results/summary/common_link.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/dijkstra_shortest_paths_no_color_map.hpp>
#include <map>
#include <ranges>
#include <set>

#include "base/errors.h"
#include "model/orbit/ephemeris.h"
#include "model/scenario/counted_tables.h"
#include "model/scenario/limits.h"
#include "model/scenario/link_classes.h"
#include "results/summary/run_reader.h"
#include "results/trace/table_link_bytes.h"

namespace orbitwarp {
namespace {

/// Of a link's delay per unit of time. It exceeds twice the escape velocity over c.
constexpr double kMaxDelayChange = 1e-4;
/// Replaces the index of a table for bytes that were not counted by table.
constexpr std::size_t kAllTables = SIZE_MAX;

/// Directed links, with a lower bound of each delay in nanoseconds.
using DelayGraph =
    boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property,
                          boost::property<boost::edge_weight_t, double>>;
/// A sender, a receiver and a cell. kNoNode stands for all satellites, or all terminals.
using CandidateKey = std::tuple<NodeId, NodeId, CellId>;

/// One or more directed links that count as one.
struct Candidate {
  std::int64_t rate_bps = 0;
  std::map<std::size_t, std::uint64_t> table_bytes;
  std::set<NodeId> senders;
  std::set<NodeId> receivers;
  double delay_ns = std::numeric_limits<double>::infinity();
  /// A site used several of the links in one epoch, so they are not successive.
  bool has_parallel_links = false;
  std::optional<Epoch> last_epoch;
  LinkEnds last_link;
};

/// By vertex: the least delay from any of `origins`. The last vertex of `graph` is no node.
std::vector<double> compute_delays_ns(DelayGraph& graph, const std::set<NodeId>& origins) {
  std::vector<double> delays_ns(boost::num_vertices(graph));
  const std::size_t root = delays_ns.size() - 1;
  boost::clear_out_edges(root, graph);
  for (const NodeId origin : origins) boost::add_edge(root, origin, 0.0, graph);
  boost::dijkstra_shortest_paths_no_color_map(graph, root, boost::distance_map(delays_ns.data()));
  return delays_ns;
}

double find_min_delay_ns(const std::vector<double>& delays_ns, const std::set<NodeId>& nodes) {
  return delays_ns[std::ranges::min(nodes, {}, [&](NodeId node) { return delays_ns[node]; })];
}

bool is_in_rate_range(const CommonLinkQuery& query, std::int64_t rate_bps) {
  return query.min_rate_bps <= rate_bps && rate_bps < query.end_rate_bps;
}

class CommonLinkSearch {
 public:
  CommonLinkSearch(const RunReader& reader, const CommonLinkQuery& query)
      : catalog_(reader.get_catalog()), query_(query) {
    is_usable_.resize(catalog_.get_node_count());
    for (const CommonLinkQuery::FlowDelay& flow : query.flows)
      is_usable_[flow.source] = is_usable_[flow.destination] = true;
    const bool has_table_counts =
        reader.get_manifest().model_version >= 4 &&
        std::ranges::all_of(std::views::keys(query.table_bytes), [&](std::size_t table) {
          return is_counted_table(catalog_, catalog_.traffic[table]);
        });
    for (const auto& [table, bytes] : query.table_bytes)
      required_bytes_[has_table_counts ? table : kAllTables] += bytes;
    const Epoch end_epoch =
        std::min<TimeNs>(query.end_ns / catalog_.epoch_ns + 1, reader.get_epoch_count());
    for (Epoch epoch = query.start_ns / catalog_.epoch_ns; epoch < end_epoch; ++epoch) {
      if (has_table_counts) {
        add_table_counts(reader, epoch);
      } else {
        add_link_counters(reader, epoch);
      }
    }
    for (const auto& [ends, delay_ns] : link_delays_ns_) {
      boost::add_edge(ends.first, ends.second, delay_ns, forward_graph_);
      boost::add_edge(ends.second, ends.first, delay_ns, reverse_graph_);
    }
  }

  std::optional<std::int64_t> find_rate_bps() {
    std::vector<const Candidate*> remaining;
    for (const auto& [key, candidate] : candidates_) {
      if (has_required_bytes(candidate) && !candidate.has_parallel_links)
        remaining.push_back(&candidate);
    }
    std::ranges::stable_sort(remaining, std::greater(), &Candidate::rate_bps);
    while (!remaining.empty()) {
      const CommonLinkQuery::FlowDelay* flow = find_excluding_flow(*remaining.back());
      if (flow == nullptr) return remaining.back()->rate_bps;
      remaining.pop_back();
      // One flow excludes most candidates, which saves their searches.
      erase_excluded_candidates(*flow, remaining);
    }
    return std::nullopt;
  }

 private:
  void add_link_counters(const RunReader& reader, Epoch epoch) {
    for (const LinkRecord& link : reader.read_links(epoch)) {
      add_link(epoch, link, link.node_a, kAllTables, link.counters[0].bytes);
      add_link(epoch, link, link.node_b, kAllTables, link.counters[1].bytes);
    }
  }

  void add_table_counts(const RunReader& reader, Epoch epoch) {
    const std::vector<LinkRecord> links = reader.read_links_without_counters(epoch);
    for (const BlockLocation& block :
         reader.list_blocks(BlockKind::kTableLinkBytes, {epoch, epoch + 1})) {
      for (const TableLinkBytes& row : decode_table_link_block(block)) {
        if (!required_bytes_.contains(row.table)) continue;
        const LinkEnds ends{std::min(row.sender, row.receiver), std::max(row.sender, row.receiver)};
        const auto link = std::ranges::lower_bound(links, ends, std::less<LinkEnds>());
        if (link == links.end() || *link != ends) {
          throw Error("{} has bytes from node {} to node {}, but epoch {} has no such link",
                      block.file->path.string(), row.sender, row.receiver, epoch);
        }
        add_link(epoch, *link, row.sender, row.table, row.bytes);
      }
    }
  }

  bool has_required_bytes(const Candidate& candidate) const {
    return std::ranges::equal(std::views::values(candidate.table_bytes),
                              std::views::values(required_bytes_), std::greater_equal());
  }

  /// A terminal forwards no packets, so it receives them at a second vertex.
  NodeId get_receiving_vertex(NodeId node) const {
    return node < catalog_.get_router_count() ? node : node + catalog_.terminals.sites.size();
  }

  double bound_delay_ns(Epoch epoch, NodeId sender, NodeId receiver) const {
    if (std::min(sender, receiver) >= catalog_.get_satellite_count())
      return catalog_.find_terrestrial_link(sender, receiver)->delay_ns;
    const TimeNs start_ns = std::max(query_.start_ns, catalog_.get_boundary_ns(epoch));
    const TimeNs radius_ns =
        (std::min(query_.end_ns, catalog_.get_boundary_ns(epoch + 1)) - start_ns) / 2;
    return catalog_.get_access_delay_ns(std::max(sender, receiver)) +
           std::max(0.0, ephemeris_.get_delay_ns(sender, receiver, start_ns + radius_ns) -
                             std::ceil(kMaxDelayChange * radius_ns) - kMicrosecond);
  }

  void add_link(Epoch epoch, const LinkRecord& link, NodeId sender, std::size_t table,
                std::uint64_t bytes) {
    if (bytes == 0 || !is_usable_[link.node_b]) return;
    const NodeId receiver = sender == link.node_a ? link.node_b : link.node_a;
    const double delay_ns = bound_delay_ns(epoch, sender, receiver);
    double& min_delay_ns =
        link_delays_ns_.try_emplace({sender, get_receiving_vertex(receiver)}, delay_ns)
            .first->second;
    min_delay_ns = std::min(min_delay_ns, delay_ns);
    const std::int64_t rate_bps =
        get_link_parameters(catalog_, find_link_class(catalog_, sender, receiver)).rate_bps;
    if (!is_in_rate_range(query_, rate_bps)) return;
    // The counts cover whole epochs, also the time before the query. One packet may span its start.
    const TimeNs interval_ns = catalog_.get_boundary_ns(epoch + 1) - query_.start_ns;
    bytes = std::min<__int128_t>(
        bytes, __int128_t{rate_bps} * interval_ns / (8 * kSecond) + kMaxPacketBytes);
    const auto add_to_candidate = [&](const CandidateKey& key, bool is_shared) {
      Candidate& candidate = candidates_[key];
      candidate.rate_bps = rate_bps;
      candidate.table_bytes[table] += bytes;
      candidate.senders.insert(sender);
      candidate.receivers.insert(get_receiving_vertex(receiver));
      candidate.delay_ns = std::min(candidate.delay_ns, delay_ns);
      if (!is_shared && candidate.last_epoch == epoch && candidate.last_link != link)
        candidate.has_parallel_links = true;
      candidate.last_epoch = epoch;
      candidate.last_link = {link.node_a, link.node_b};
    };
    add_to_candidate({sender, receiver, kNoCell}, false);
    const bool is_from_site = sender >= catalog_.get_satellite_count();
    const bool is_to_site = receiver >= catalog_.get_satellite_count();
    if (is_from_site && !is_to_site) add_to_candidate({sender, kNoNode, kNoCell}, false);
    if (is_to_site && !is_from_site) add_to_candidate({kNoNode, receiver, kNoCell}, false);
    if (receiver >= catalog_.get_router_count())
      add_to_candidate({sender, kNoNode, link.cell}, true);
  }

  /// A flow without a path through `candidate`, or null.
  const CommonLinkQuery::FlowDelay* find_excluding_flow(const Candidate& candidate) {
    const std::vector before_ns = compute_delays_ns(reverse_graph_, candidate.senders);
    const std::vector after_ns = compute_delays_ns(forward_graph_, candidate.receivers);
    for (const CommonLinkQuery::FlowDelay& flow : query_.flows) {
      if (candidate.senders.contains(flow.destination) ||
          before_ns[flow.source] + candidate.delay_ns +
                  after_ns[get_receiving_vertex(flow.destination)] >
              flow.delay_ns)
        return &flow;
    }
    return nullptr;
  }

  void erase_excluded_candidates(const CommonLinkQuery::FlowDelay& flow,
                                 std::vector<const Candidate*>& candidates) {
    const std::vector before_ns = compute_delays_ns(forward_graph_, {flow.source});
    const std::vector after_ns =
        compute_delays_ns(reverse_graph_, {get_receiving_vertex(flow.destination)});
    std::erase_if(candidates, [&](const Candidate* candidate) {
      return find_min_delay_ns(before_ns, candidate->senders) + candidate->delay_ns +
                 find_min_delay_ns(after_ns, candidate->receivers) >
             flow.delay_ns;
    });
  }

  const Scenario& catalog_;
  const CommonLinkQuery& query_;
  Ephemeris ephemeris_{catalog_};
  /// By node: it is a router, or an end of a flow.
  std::vector<bool> is_usable_ = std::vector<bool>(catalog_.get_router_count(), true);
  /// By table. The keys of each Candidate::table_bytes are a subset of these.
  std::map<std::size_t, std::uint64_t> required_bytes_;
  /// By sender and receiver.
  std::map<std::pair<NodeId, NodeId>, double> link_delays_ns_;
  std::map<CandidateKey, Candidate> candidates_;
  DelayGraph forward_graph_{catalog_.get_node_count() + catalog_.terminals.sites.size() + 1};
  DelayGraph reverse_graph_{catalog_.get_node_count() + catalog_.terminals.sites.size() + 1};
};

}  // namespace

std::optional<std::int64_t> find_common_link_rate_bps(const RunReader& reader,
                                                      const CommonLinkQuery& query) {
  const auto is_in_range = [&](const LinkParameters& link_class) {
    return is_in_rate_range(query, link_class.rate_bps);
  };
  if (std::ranges::none_of(list_link_classes(reader.get_catalog()), is_in_range))
    return std::nullopt;
  return CommonLinkSearch(reader, query).find_rate_bps();
}

}  // namespace orbitwarp
