#include "tools/plugin/run_difference.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "results/summary/summary_files.h"

namespace orbitwarp {
namespace {

// Every field, starting with those that order the stored rows.
auto list_fields(const HopRecord& row) {
  return std::tuple(row.flow, row.packet, row.hop, row.from_node, row.to_node, row.size_bytes,
                    row.enqueue_ns, row.send_ns, row.arrive_ns);
}
auto list_fields(const PacketRecord& row) {
  return std::tuple(row.flow, row.packet, row.created_ns, row.ended_ns, row.last_node,
                    row.size_bytes, row.hop_count, row.outcome);
}
auto list_fields(const LinkCounters& counters) {
  return std::tuple(counters.bytes, counters.drops, counters.max_queue_ns);
}

/// Keeps the earliest of the links and rows that only one of two runs has.
class DifferenceFinder {
 public:
  DifferenceFinder(const RunReader& first_run, const RunReader& second_run)
      : first_run_(first_run), second_run_(second_run), catalog_(first_run.get_catalog()) {}

  std::optional<std::string> find_difference() {
    const Statistics first_statistics = first_run_.read_statistics();
    const Statistics second_statistics = second_run_.read_statistics();
    // A hop is stored in the epoch of its arrival, so any epoch can hold the earliest decision.
    for (Epoch epoch = 0; epoch < first_run_.get_epoch_count(); ++epoch) {
      const EpochStatistics& first = first_statistics.epochs.at(epoch);
      const EpochStatistics& second = second_statistics.epochs.at(epoch);
      if (first.control_digest != second.control_digest)
        record_difference(get_last_time_ns(epoch), "the control packets of the agents");
      compare_links(epoch);
      compare_rows<HopRecord>(epoch);
      compare_rows<PacketRecord>(epoch);
      if (first.get_digest() != second.get_digest()) {
        record_difference(get_last_time_ns(epoch),
                          "packets that were not saved; --set output.hop_sample=1 finds the node");
      }
    }
    if (description_) return description_;
    const auto second_files = format_statistics_files(second_run_, second_statistics);
    for (const auto& [name, content] : format_statistics_files(first_run_, first_statistics)) {
      if (content != second_files.at(name))
        return fmt::format("{}/{}", kStatisticsDirectoryName, name);
    }
    return std::nullopt;
  }

 private:
  TimeNs get_last_time_ns(Epoch epoch) const { return catalog_.get_boundary_ns(epoch + 1) - 1; }

  void compare_links(Epoch epoch) {
    const std::vector<LinkRecord> first_links = first_run_.read_links(epoch);
    const std::vector<LinkRecord> second_links = second_run_.read_links(epoch);
    std::vector<LinkEnds> unmatched_links;
    std::ranges::set_symmetric_difference(
        first_links, second_links, std::back_inserter(unmatched_links), std::less<LinkEnds>());
    if (unmatched_links.empty()) {
      for (std::size_t index = 0; index < first_links.size(); ++index)
        compare_link(epoch, first_links[index], second_links[index]);
      return;
    }
    for (const LinkEnds& ends : unmatched_links) first_unmatched_epochs_.emplace(ends, epoch);
    // Sites choose in id order, and a site is node_b of its links.
    const LinkEnds link = std::ranges::min(unmatched_links, {}, &LinkEnds::node_b);
    record_difference(catalog_.get_boundary_ns(epoch),
                      "node {}: only one run links it to satellite {}", link.node_b, link.node_a);
  }

  void compare_link(Epoch epoch, const LinkRecord& first, const LinkRecord& second) {
    if (first.attributes.is_secondary != second.attributes.is_secondary) {
      record_difference(catalog_.get_boundary_ns(epoch),
                        "node {}: satellite {} is its primary one in only one run", first.node_b,
                        first.node_a);
    }
    for (std::size_t direction = 0; direction < first.counters.size(); ++direction) {
      if (list_fields(first.counters[direction]) == list_fields(second.counters[direction]))
        continue;
      record_difference(get_last_time_ns(epoch), "node {}: the load of its link to node {}",
                        direction == 0 ? first.node_a : first.node_b,
                        direction == 0 ? first.node_b : first.node_a);
    }
  }

  template <typename Row>
  void compare_rows(Epoch epoch) {
    RowCursor<Row> first = first_run_.read_rows<Row>({epoch, epoch + 1});
    RowCursor<Row> second = second_run_.read_rows<Row>({epoch, epoch + 1});
    const auto precedes = [](const RowCursor<Row>& left, const RowCursor<Row>& right) {
      return left.has_row() &&
             (!right.has_row() || list_fields(left.get_row()) < list_fields(right.get_row()));
    };
    while (first.has_row() || second.has_row()) {
      const bool is_first_unmatched = precedes(first, second);
      const bool is_second_unmatched = precedes(second, first);
      if (is_first_unmatched) record_row(first.get_row());
      if (is_second_unmatched) record_row(second.get_row());
      if (!is_second_unmatched) first.advance();
      if (!is_first_unmatched) second.advance();
    }
  }

  void record_row(const HopRecord& row) {
    // If the other run lost the link while the packet was queued, that is the difference.
    const auto link = first_unmatched_epochs_.find(
        {std::min(row.from_node, row.to_node), std::max(row.from_node, row.to_node)});
    if (link != first_unmatched_epochs_.end() &&
        catalog_.get_boundary_ns(link->second) <= row.send_ns)
      return;
    record_difference(row.enqueue_ns,
                      "node {}: only one run queues packet {} of flow {} for node {} at {} ns",
                      row.from_node, row.packet, row.flow, row.to_node, row.enqueue_ns);
  }

  void record_row(const PacketRecord& row) {
    record_difference(row.ended_ns,
                      "node {}: only one run ends packet {} of flow {} as {} at {} ns",
                      row.last_node, row.packet, row.flow,
                      kOutcomeNames.at(static_cast<std::size_t>(row.outcome)), row.ended_ns);
  }

  template <typename... Arguments>
  void record_difference(TimeNs time_ns, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
    if (time_ns >= earliest_ns_) return;
    earliest_ns_ = time_ns;
    description_ = fmt::format("epoch {}, {}", time_ns / catalog_.epoch_ns,
                               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const RunReader& first_run_;
  const RunReader& second_run_;
  const Scenario& catalog_;
  /// The first epoch in which only one run has the link.
  std::map<LinkEnds, Epoch> first_unmatched_epochs_;
  TimeNs earliest_ns_ = kInfiniteTime;
  std::optional<std::string> description_;
};

}  // namespace

std::optional<std::string> find_first_difference(const RunReader& first_run,
                                                 const RunReader& second_run) {
  return DifferenceFinder(first_run, second_run).find_difference();
}

}  // namespace orbitwarp
