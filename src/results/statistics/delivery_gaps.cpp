#include "results/statistics/delivery_gaps.h"

#include <algorithm>

namespace orbitwarp {

DeliverySpans coalesce_delivery_spans(DeliverySpans spans) {
  std::ranges::sort(
      spans, {}, [](const auto& entry) { return std::pair(entry.first, entry.second.first_ns); });
  DeliverySpans joined;
  for (auto entry = spans.begin(); entry != spans.end();) {
    const std::uint64_t index = entry->first;
    TimeNs longest_ns = 0;
    auto end = entry;
    for (; end != spans.end() && end->first == index; ++end)
      longest_ns = std::max(longest_ns, end->second.longest_gap_ns);
    for (const std::size_t prior_count = joined.size(); entry != end; ++entry) {
      const DeliverySpan& span = entry->second;
      if (joined.size() == prior_count || span.first_ns - joined.back().second.last_ns > longest_ns)
        joined.emplace_back(index, DeliverySpan{span.first_ns, span.last_ns, longest_ns});
      joined.back().second.last_ns = std::max(joined.back().second.last_ns, span.last_ns);
    }
  }
  return joined;
}

std::vector<TimeNs> find_longest_gaps(const Scenario& catalog, const Statistics& statistics,
                                      TimeNs end_ns) {
  if (std::ranges::none_of(catalog.traffic, &TrafficTable::measures_delivery_gaps)) return {};
  const DeliverySpans spans = coalesce_delivery_spans(statistics.delivery_spans);
  std::vector<TimeNs> gaps_ns(catalog.flows.size(), -1);
  for (FlowId id = 0; id < catalog.flows.size(); ++id) {
    const Flow& flow = catalog.flows[id];
    const TrafficTable& table = catalog.traffic[flow.table];
    const TimeNs start_ns = std::max(flow.start_ns, catalog.output.warmup_ns);
    const TimeNs stop_ns = std::min(flow.stop_ns, end_ns);
    if (!table.measures_delivery_gaps || stop_ns <= start_ns) continue;
    const bool is_two_way = table.protocol == Protocol::kPing || table.has_datagram_endpoints();
    for (std::uint64_t index = 2 * id; index < 2 * id + (is_two_way ? 2 : 1); ++index) {
      TimeNs last_ns = start_ns;
      for (const auto& [unused, span] :
           std::ranges::equal_range(spans, index, {}, &DeliverySpans::value_type::first)) {
        gaps_ns[id] = std::max({gaps_ns[id], span.first_ns - last_ns, span.longest_gap_ns});
        last_ns = span.last_ns;
      }
      gaps_ns[id] = std::max(gaps_ns[id], stop_ns - last_ns);
    }
  }
  return gaps_ns;
}

}  // namespace orbitwarp
