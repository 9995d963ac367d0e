// Writes the tables of a run. docs/outputs.md describes them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "results/summary/run_reader.h"

namespace orbitwarp {

struct ExportFilter {
  /// 0 <= from_ns <= to_ns <= kInfiniteTime.
  TimeNs from_ns = 0;
  TimeNs to_ns = kInfiniteTime;
  std::optional<FlowId> flow;
  /// For a trace: the direction from the flow's destination.
  bool is_reverse = false;

  bool includes_time(TimeNs time_ns) const { return time_ns >= from_ns && time_ns < to_ns; }
  FlowRange get_flows() const { return flow ? FlowRange{*flow, *flow + 1} : FlowRange{}; }
  /// Limits the times to the interval that `reader` has, if that is a replay.
  ExportFilter restrict_to_replay(const RunReader& reader) const;
  /// The committed epochs that overlap [from_ns, to_ns).
  EpochRange get_epochs(const RunReader& reader) const;
};

/// Throws InputError if `flow`, the value of --flow, does not exist.
void check_flow_option(const Scenario& catalog, FlowId flow);

std::vector<std::string> list_export_tables();

enum class ExportFormat : std::uint8_t { kCsv, kBinary };

/// Throws InputError, before any output, if the table or the flow does not exist, or if a filter or
/// `format` does not apply to the table.
void export_table(const RunReader& reader, std::string_view table, const ExportFilter& filter,
                  const ByteSink& sink, ExportFormat format = ExportFormat::kCsv);

}  // namespace orbitwarp
