#include <numeric>

#include "tools/verify/verify_checks.h"

namespace orbitwarp {
namespace {

void verify_epochs(const VerificationContext& context) {
  std::uint64_t packets_in_flight = 0;
  for (Epoch epoch = 0; epoch < context.reader.get_epoch_count(); ++epoch) {
    const EpochStatistics& row = context.statistics.epochs[epoch];
    packets_in_flight += row.packets_created - row.packets_delivered - row.packets_dropped;
    check_equal(row.packets_in_flight, packets_in_flight,
                "packets are not conserved: packets in flight after epoch {}", epoch);
  }
  for (const Segment& segment : context.reader.get_manifest().segments) {
    check_equal(context.statistics.sum_epochs(segment.first_epoch, segment.end_epoch).get_digest(),
                segment.digest, "digest of epochs {} to {}, against the manifest",
                segment.first_epoch, segment.end_epoch - 1);
  }
}

/// Returns the sum over the table's flows.
FlowStatistics verify_table(const VerificationContext& context, std::size_t index) {
  const TrafficTable& traffic = context.scenario.traffic[index];
  FlowStatistics sums;
  for (FlowId flow = traffic.first_flow; flow < traffic.first_flow + traffic.flow_count; ++flow) {
    const FlowStatistics& row = context.statistics.flows[flow];
    if (row.count_deliveries() + row.packets_dropped > row.packets_created) {
      throw Error("packets are not conserved: flow {} created {}, delivered {} and dropped {}",
                  flow, row.packets_created, row.count_deliveries(), row.packets_dropped);
    }
    sums.merge(row);
  }
  const TableStatistics& table = context.statistics.tables[index];
  check_equal(table.histograms[TableStatistics::kDelay].count_durations(),
              sums.count_measured_deliveries(),
              "delays of traffic \"{}\", against its flows' deliveries", traffic.name);
  const TableCounts& counts = table.counts;
  check_equal(std::reduce(counts.packets_dropped.begin(), counts.packets_dropped.end()),
              sums.packets_dropped, "drops of traffic \"{}\", against its flows'", traffic.name);
  check_equal(std::reduce(counts.unmeasured_drops.begin(), counts.unmeasured_drops.end()),
              sums.unmeasured_drops, "unmeasured drops of traffic \"{}\", against its flows'",
              traffic.name);
  return sums;
}

}  // namespace

void verify_statistics(const VerificationContext& context) {
  verify_epochs(context);
  FlowStatistics flows;
  for (std::size_t table = 0; table < context.scenario.traffic.size(); ++table) {
    flows.merge(verify_table(context, table));
  }
  const EpochStatistics epochs = context.statistics.sum_epochs(0, context.reader.get_epoch_count());
  constexpr std::string_view kQuantity = "{} of all flows, against all epochs";
  check_equal(flows.packets_created, epochs.packets_created, kQuantity, "packets_created");
  check_equal(flows.count_deliveries(), epochs.packets_delivered, kQuantity, "packets_delivered");
  check_equal(flows.packets_dropped, epochs.packets_dropped, kQuantity, "packets_dropped");
  check_equal(flows.bytes_delivered, epochs.bytes_delivered, kQuantity, "bytes_delivered");
}

}  // namespace orbitwarp
