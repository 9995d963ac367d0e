// The *counted* traffic tables: those whose bytes are counted at each link, to bound their goodput.
#pragma once

#include <vector>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// False if the link counters have only the bytes of `table`, or if its goodput needs no bound
/// because its interval lasts from the first packet to the end of the run.
bool is_counted_table(const Scenario& scenario, const TrafficTable& table);

class CountedTables {
 public:
  /// GCC would pass a std::optional through the stack, which stalls every hop.
  static constexpr std::uint16_t kNoTable = UINT16_MAX;

  explicit CountedTables(const Scenario& scenario);

  /// True if a counted table starts before `time_ns`.
  bool has_start_before(TimeNs time_ns) const { return start_ns_ < time_ns; }

  /// kNoTable unless `flow` is a flow of a counted table.
  std::uint16_t find_table(FlowId flow) const {
    const FlowId index = flow - first_flow_;
    return index < tables_.size() ? tables_[index] : kNoTable;
  }

 private:
  TimeNs start_ns_ = kInfiniteTime;
  FlowId first_flow_ = 0;
  /// By flow, from `first_flow_` to the last flow of a counted table.
  std::vector<std::uint16_t> tables_;
};

}  // namespace orbitwarp
