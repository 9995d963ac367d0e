#include "tools/export/transmitters.h"

#include <tsl/robin_map.h>
#include <tsl/robin_set.h>

#include <algorithm>
#include <mutex>
#include <tuple>

#include "base/parallel.h"
#include "results/summary/link_utilization.h"
#include "results/trace/record_hash.h"
#include "tools/export/node_names.h"

namespace orbitwarp {
namespace {

struct TransmitterHash {
  std::size_t operator()(TransmitterId id) const {
    return hash_words(id.from_node, id.to_node, id.cell, 0, 0, 0);
  }
};

/// Calls `visit(record)` for each link direction with traffic. The counters are those of the
/// direction, and the other fields those of its transmitter.
void visit_link_directions(const Scenario& catalog, Epoch epoch, std::span<const LinkRecord> links,
                           auto visit) {
  const std::vector utilizations = compute_link_utilizations(catalog, epoch, links);
  for (std::size_t index = 0; index < utilizations.size(); ++index) {
    const LinkRecord& link = links[index / 2];
    const LinkCounters& counters = link.counters[index % 2];
    if (counters.bytes == 0 && counters.drops == 0 && counters.max_queue_ns == 0) continue;
    const NodeId from_node = index % 2 == 0 ? link.node_a : link.node_b;
    const TransmitterId id = get_transmitter_id(catalog, link, from_node);
    const std::int64_t rate_bps = id.to_node == kNoNode
                                      ? get_nominal_rate_bps(catalog, link, from_node)
                                      : get_mean_rate_bps(catalog, link, from_node);
    visit(TransmitterRecord{id, rate_bps, counters, utilizations[index]});
  }
}

using TransmitterSet = tsl::robin_set<TransmitterId, TransmitterHash>;

/// The result does not depend on the order of the epochs.
void add_record(const TransmitterRecord& record, Epoch epoch, TransmitterTotals& totals) {
  if (record.counters.drops > 0) {
    totals.drop_epochs = {totals.drops == 0 ? epoch : std::min(totals.drop_epochs.first, epoch),
                          std::max(totals.drop_epochs.end, epoch + 1)};
    totals.drops += record.counters.drops;
  }
  if (record.counters.max_queue_ns > totals.max_queue_ns ||
      (record.counters.max_queue_ns == totals.max_queue_ns && epoch < totals.max_queue_epoch)) {
    totals.max_queue_ns = record.counters.max_queue_ns;
    totals.max_queue_epoch = epoch;
  }
  if (record.utilization > totals.peak_utilization || totals.rate_bps == 0 ||
      (record.utilization == totals.peak_utilization && epoch < totals.peak_epoch)) {
    totals.peak_utilization = record.utilization;
    totals.peak_epoch = epoch;
    totals.rate_bps = record.rate_bps;
  }
}

/// Keeps the greatest `count` values, in any order.
template <typename Value>
void keep_greatest(std::vector<Value>& values, std::size_t count) {
  if (values.size() <= count) return;
  std::ranges::nth_element(values, values.begin() + count, std::greater());
  values.resize(count);
}

/// Finds the transmitters that can lead a ranking. A long run with many terminals has tens of
/// millions, so this keeps a sum only for those that drop packets.
class CandidateSelector {
 public:
  explicit CandidateSelector(std::size_t max_count) : max_count_(max_count) {}

  /// Thread-safe.
  void add_epoch(const RunReader& reader, Epoch epoch) {
    std::vector<QueuePeak> peaks;
    std::vector<std::pair<TransmitterId, std::uint64_t>> drops;
    std::unique_lock lock(mutex_);
    const QueuePeak min_peak = min_peak_;
    lock.unlock();
    const auto add_direction = [&](const TransmitterRecord& record) {
      const QueuePeak peak(record.counters.max_queue_ns, record.utilization, record.id);
      if (peak > min_peak) peaks.push_back(peak);
      if (record.counters.drops > 0) drops.emplace_back(record.id, record.counters.drops);
    };
    visit_link_directions(reader.get_catalog(), epoch, reader.read_links(epoch), add_direction);
    if (peaks.size() > max_count_) keep_distinct_peaks(peaks);
    lock.lock();
    for (const auto& [id, count] : drops) drop_counts_[id] += count;
    peaks_.insert(peaks_.end(), peaks.begin(), peaks.end());
    if (peaks_.size() < 2 * max_count_) return;
    keep_distinct_peaks(peaks_);
    if (peaks_.size() == max_count_) min_peak_ = peaks_.back();
  }

  TransmitterSet list_candidates() {
    keep_distinct_peaks(peaks_);
    std::vector<std::pair<std::uint64_t, TransmitterId>> drops;
    for (const auto& [id, count] : drop_counts_) {
      drops.emplace_back(count, id);
      if (drops.size() >= 2 * max_count_) keep_greatest(drops, max_count_);
    }
    keep_greatest(drops, max_count_);
    TransmitterSet ids;
    for (const auto& [count, id] : drops) ids.insert(id);
    for (const auto& [queue_ns, utilization, id] : peaks_) ids.insert(id);
    return ids;
  }

 private:
  /// The longest queue and the utilization in one epoch.
  using QueuePeak = std::tuple<TimeNs, double, TransmitterId>;

  /// Keeps the greatest peak of each of `max_count_` transmitters, in descending order.
  void keep_distinct_peaks(std::vector<QueuePeak>& peaks) const {
    std::ranges::sort(peaks, std::greater());
    TransmitterSet ids;
    std::erase_if(peaks, [&](const QueuePeak& peak) {
      return ids.size() == max_count_ || !ids.insert(std::get<TransmitterId>(peak)).second;
    });
  }

  const std::size_t max_count_;
  std::mutex mutex_;
  tsl::robin_map<TransmitterId, std::uint64_t, TransmitterHash> drop_counts_;
  std::vector<QueuePeak> peaks_;
  /// No lesser peak can enter `peaks_`.
  QueuePeak min_peak_{-1, 0, {}};
};

TransmitterSet select_candidates(const RunReader& reader, unsigned thread_count, EpochRange epochs,
                                 std::size_t max_count) {
  CandidateSelector selector(max_count);
  run_in_parallel(epochs.end - epochs.first, thread_count, [&](std::size_t index, unsigned) {
    selector.add_epoch(reader, epochs.first + index);
  });
  return selector.list_candidates();
}

}  // namespace

TransmitterId get_transmitter_id(const Scenario& catalog, const LinkRecord& link, NodeId sender) {
  if (sender == link.node_b) return {sender, link.node_a};
  if (!has_shared_downlink(catalog, link)) return {sender, link.node_b};
  return {sender, kNoNode, link.cell};
}

std::string format_transmitter(const Scenario& catalog, TransmitterId id) {
  if (id.cell != kNoCell)
    return format_node(catalog, id.from_node) + " downlink to cell " + std::to_string(id.cell);
  return format_node(catalog, id.from_node) +
         (id.to_node == kNoNode ? " shared downlink" : " -> " + format_node(catalog, id.to_node));
}

std::vector<TransmitterRecord> list_transmitters(const Scenario& catalog, Epoch epoch,
                                                 std::span<const LinkRecord> links) {
  std::vector<TransmitterRecord> directions;
  visit_link_directions(catalog, epoch, links,
                        [&](const TransmitterRecord& record) { directions.push_back(record); });
  std::ranges::sort(directions, {}, &TransmitterRecord::id);
  std::vector<TransmitterRecord> transmitters;
  for (const TransmitterRecord& direction : directions) {
    if (transmitters.empty() || transmitters.back().id != direction.id) {
      transmitters.push_back(direction);
      continue;
    }
    LinkCounters& counters = transmitters.back().counters;
    counters.bytes += direction.counters.bytes;
    counters.drops += direction.counters.drops;
    counters.max_queue_ns = std::max(counters.max_queue_ns, direction.counters.max_queue_ns);
  }
  return transmitters;
}

std::vector<TransmitterTotals> rank_transmitters(const RunReader& reader, unsigned thread_count,
                                                 EpochRange epochs, std::size_t max_count) {
  epochs.end = std::clamp(reader.get_complete_epoch_count(), epochs.first, epochs.end);
  std::vector<TransmitterTotals> transmitters;
  tsl::robin_map<TransmitterId, std::size_t, TransmitterHash> indices;
  for (const TransmitterId id : select_candidates(reader, thread_count, epochs, max_count)) {
    indices[id] = transmitters.size();
    transmitters.push_back({.id = id});
  }
  std::mutex mutex;
  run_in_parallel(epochs.end - epochs.first, thread_count, [&](std::size_t offset, unsigned) {
    const Epoch epoch = epochs.first + offset;
    std::vector<std::pair<std::size_t, TransmitterRecord>> records;
    const auto add_direction = [&](const TransmitterRecord& record) {
      if (const auto entry = indices.find(record.id); entry != indices.end())
        records.emplace_back(entry->second, record);
    };
    visit_link_directions(reader.get_catalog(), epoch, reader.read_links(epoch), add_direction);
    const std::scoped_lock lock(mutex);
    for (const auto& [index, record] : records) add_record(record, epoch, transmitters[index]);
  });
  std::ranges::sort(transmitters, std::greater(), [](const TransmitterTotals& totals) {
    return std::tuple(totals.drops, totals.max_queue_ns, totals.peak_utilization, totals.id);
  });
  return transmitters;
}

}  // namespace orbitwarp
