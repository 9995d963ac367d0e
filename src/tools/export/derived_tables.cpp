#include "tools/export/derived_tables.h"

#include "results/summary/link_utilization.h"
#include "results/summary/summary_files.h"

namespace orbitwarp {
namespace {

/// Adds up the rows with the flow and interval of the current one.
SeriesPoint read_series_point(RowCursor<SeriesRecord>& rows, TimeNs interval_ns) {
  const SeriesRecord first = rows.get_row();
  SeriesPoint point{.flow = first.flow,
                    .time_ns = static_cast<TimeNs>(first.interval * interval_ns)};
  __uint128_t delay_sum_ns = 0;
  for (; rows.has_row() && !is_row_before(first, rows.get_row()); rows.advance()) {
    const SeriesRecord& row = rows.get_row();
    point.bytes_delivered += row.bytes_delivered;
    point.packets_delivered += row.packets_delivered;
    point.packets_dropped += row.packets_dropped;
    delay_sum_ns += row.delay_sum_ns;
  }
  point.mean_delay_ns = compute_mean(delay_sum_ns, point.packets_delivered);
  return point;
}

}  // namespace

void visit_series(const RunReader& reader, Epoch epoch, FlowRange flows,
                  const std::function<void(const SeriesPoint&)>& visit) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs interval_ns = catalog.output.series_interval_ns;
  const auto round_up = [&](TimeNs time_ns) {
    return (time_ns + interval_ns - 1) / interval_ns * interval_ns;
  };
  const TimeNs from_ns = round_up(catalog.get_boundary_ns(epoch));
  TimeNs to_ns = round_up(catalog.get_boundary_ns(epoch + 1));
  if (const TimeNs committed_ns = reader.get_manifest().committed_ns;
      committed_ns < catalog.duration_ns || reader.get_replay_filter()) {
    to_ns = std::min(to_ns, committed_ns - committed_ns % interval_ns);
  }
  if (from_ns >= to_ns) return;

  // The last interval may extend over later epochs.
  const Epoch end_epoch = (std::min(to_ns, catalog.duration_ns) - 1) / catalog.epoch_ns + 1;
  for (auto rows = reader.read_rows<SeriesRecord>({epoch, end_epoch}, flows); rows.has_row();) {
    const SeriesPoint point = read_series_point(rows, interval_ns);
    if (point.time_ns >= from_ns && point.time_ns < to_ns) visit(point);
  }
}

std::vector<HandoverRecord> list_handovers(const RunReader& reader, Epoch epoch) {
  std::vector<HandoverRecord> handovers;
  if (epoch == 0) return handovers;
  const Scenario& catalog = reader.get_catalog();
  const auto before = list_serving_satellites(catalog, reader.read_links_without_cells(epoch - 1));
  const auto after = list_serving_satellites(catalog, reader.read_links_without_cells(epoch));
  const auto to_optional = [](NodeId node) {
    return node == kNoNode ? std::nullopt : std::optional(node);
  };
  for (NodeId index = 0; index < after.size(); ++index) {
    if (before[index] == after[index]) continue;
    handovers.push_back({catalog.get_router_count() + index, to_optional(before[index]),
                         to_optional(after[index])});
  }
  return handovers;
}

}  // namespace orbitwarp
