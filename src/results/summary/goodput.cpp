#include "results/summary/goodput.h"

#include "results/summary/run_reader.h"

namespace orbitwarp {
namespace {

/// `late_bytes` are the measured bytes of `flows` from their last `stop_ns` on, if they are known.
Goodput compute_goodput(const RunReader& reader, const Statistics& statistics, FlowRange flows,
                        std::optional<std::uint64_t> late_bytes) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs committed_ns = reader.get_manifest().committed_ns;
  Goodput goodput{.start_ns = committed_ns, .end_ns = committed_ns};
  for (FlowId id = flows.first; id < flows.end; ++id) {
    const Flow& flow = catalog.flows[id];
    const FlowStatistics& row = statistics.flows[id];
    goodput.start_ns = std::min(goodput.start_ns, flow.start_ns);
    goodput.bytes += row.count_arrived_goodput_bytes(catalog.traffic[flow.table].protocol);
    goodput.warmup_bytes += row.unmeasured_goodput_bytes;
  }
  // A TCP run of model version 3 or earlier has no counters for its reassembly buffers.
  goodput.bytes -= std::min(goodput.bytes, goodput.warmup_bytes);
  const TimeNs stop_ns = find_last_stop_ns(catalog, flows.first, flows.end);
  goodput.ignores_stop = !late_bytes && stop_ns < committed_ns;
  if (late_bytes) {
    goodput.bytes -= *late_bytes;
    goodput.end_ns = std::min(committed_ns, stop_ns);
  }
  goodput.start_ns = std::max(goodput.start_ns, catalog.output.warmup_ns);
  goodput.end_ns = std::max(goodput.end_ns, goodput.start_ns);
  return goodput;
}

}  // namespace

Goodput compute_table_goodput(const RunReader& reader, const Statistics& statistics,
                              std::size_t table_index) {
  const TrafficTable& table = reader.get_catalog().traffic[table_index];
  const TableStatistics& totals = statistics.tables[table_index];
  return compute_goodput(
      reader, statistics, {table.first_flow, table.first_flow + table.flow_count},
      totals.has_late_bytes ? std::optional(totals.counts.bytes_after_table_stop) : std::nullopt);
}

Goodput compute_total_goodput(const RunReader& reader, const Statistics& statistics) {
  std::uint64_t late_bytes = 0;
  for (const TableStatistics& table : statistics.tables)
    late_bytes += table.counts.bytes_after_last_stop;
  const FlowId flow_count = statistics.flows.size();
  const bool is_known = std::ranges::all_of(statistics.tables, &TableStatistics::has_late_bytes);
  return compute_goodput(reader, statistics, {0, flow_count},
                         is_known ? std::optional(late_bytes) : std::nullopt);
}

}  // namespace orbitwarp
