#include "results/summary/statistics_migration.h"

namespace orbitwarp {
namespace {

FlowRange get_flows(const TrafficTable& table) {
  return {table.first_flow, table.first_flow + table.flow_count};
}

void select_transfers_by_start(const RunReader& reader, const TrafficTable& table,
                               TableStatistics& statistics) {
  const Scenario& catalog = reader.get_catalog();
  TableCounts& counts = statistics.counts;
  if (catalog.output.warmup_ns == 0 || counts.sized_transfers_finished == 0) return;
  Histogram durations;
  auto transfers = reader.read_rows<TransferRecord>(
      {catalog.get_warmup_epoch_count(), reader.get_epoch_count()}, get_flows(table));
  for (; transfers.has_row(); transfers.advance()) {
    const TransferRecord& transfer = transfers.get_row();
    if (transfer.started_ns >= catalog.output.warmup_ns)
      durations.add_duration(transfer.finished_ns - transfer.started_ns);
  }
  counts.unmeasured_transfers = counts.sized_transfers_finished - durations.count_durations();
  statistics.histograms[TableStatistics::kTransferTime] = std::move(durations);
}

/// `last_stop_ns` is that of all flows.
void count_late_bytes(const RunReader& reader, const TrafficTable& table, TimeNs last_stop_ns,
                      TableStatistics& statistics) {
  const Scenario& catalog = reader.get_catalog();
  const FlowRange flows = get_flows(table);
  TableCounts& counts = statistics.counts;
  counts.bytes_after_table_stop = counts.bytes_after_last_stop = 0;
  const TimeNs stop_ns = find_last_stop_ns(catalog, flows.first, flows.end);
  if (table.flow_count == 0 || stop_ns >= reader.get_manifest().committed_ns) return;
  // A packet record does not show whether a TCP receiver took its segment as a new one.
  statistics.has_late_bytes = table.protocol != Protocol::kTcp && catalog.output.packet_sample == 1;
  if (!statistics.has_late_bytes) return;
  const Epoch first_epoch = std::max(stop_ns, catalog.output.warmup_ns) / catalog.epoch_ns;
  auto packets = reader.read_rows<PacketRecord>({first_epoch, reader.get_epoch_count()}, flows);
  for (; packets.has_row(); packets.advance()) {
    const PacketRecord& packet = packets.get_row();
    if (packet.outcome == Outcome::kDelivered && packet.ended_ns >= stop_ns)
      counts.add_late_bytes(packet.size_bytes, packet.ended_ns >= last_stop_ns);
  }
}

}  // namespace

void migrate_statistics(const RunReader& reader, Statistics& statistics) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs last_stop_ns = find_last_stop_ns(catalog, 0, catalog.flows.size());
  for (std::size_t index = 0; index < catalog.traffic.size(); ++index) {
    select_transfers_by_start(reader, catalog.traffic[index], statistics.tables[index]);
    count_late_bytes(reader, catalog.traffic[index], last_stop_ns, statistics.tables[index]);
  }
}

}  // namespace orbitwarp
