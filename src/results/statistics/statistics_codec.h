// The format of statistics objects, and of a worker's statistics for one epoch.
#pragma once

#include <vector>

#include "results/statistics/statistics.h"
#include "results/trace/column_codec.h"

namespace orbitwarp {

/// Encodes addends of a Statistics. Indices may come in any order and may repeat.
class StatisticsEncoder {
 public:
  StatisticsEncoder();

  void add_epoch(Epoch epoch, const EpochStatistics& statistics);
  void add_profile(Epoch epoch, const EpochProfile& profile);
  /// The memory grows with the distinct flows, and not with the calls.
  void add_flow(FlowId flow, const FlowStatistics& statistics);
  void add_table(std::size_t table, const TableStatistics& statistics);

  void add_delay_ends(std::size_t index, const DelayEnds& ends);
  // For the members of Statistics with these names.
  void add_interval_counter(std::uint64_t key, __int128_t value);
  void add_flow_metric(std::size_t index, const MetricSum& sum);
  void add_delivery_span(std::size_t index, const DeliverySpan& span);

  /// The encoder is empty afterwards.
  Bytes finish_object();

 private:
  /// Replaces the rows of each flow by their sum.
  void coalesce_flow_rows();

  std::vector<ColumnEncoder> sections_;
  std::size_t flow_row_count_ = 0;
  /// By flow: whether it has a row.
  std::vector<bool> has_flow_row_;
  std::size_t distinct_flow_count_ = 0;
};

/// `encoded` is one or more results of finish_object, in the order of time. Throws Error if it is
/// malformed, or has an index that `statistics` does not have.
void merge_encoded_statistics(ByteView encoded, Statistics& statistics);
/// The same for the concatenation of `parts`.
void merge_encoded_statistics(std::span<const ByteView> parts, Statistics& statistics,
                              unsigned thread_count);

}  // namespace orbitwarp
