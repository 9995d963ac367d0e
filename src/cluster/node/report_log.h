#pragma once

#include <map>

#include "cluster/protocol/node_requests.h"
#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

/// A poll waits this long for a report other than a heartbeat.
inline constexpr Milliseconds kMaxReportWait = 250ms;

/// The reports of one machine process that its leader, or a successor that adopts it, may still
/// need: all but the outdated heartbeats and the committed segments. The last kMaxLagSegments of
/// those stay, for the comparison with a mirror that lags. Not thread-safe.
class ReportLog {
 public:
  void add_report(const MachineReport& report);
  void acknowledge_commit(TimeNs end_ns);
  TimeNs get_committed_ns() const { return committed_ns_; }

  /// Whether a report other than a heartbeat has at least `first_index`.
  bool has_urgent_report(std::uint64_t first_index) const;
  ReportBatch read_reports(std::uint64_t first_index) const;

 private:
  /// By index, which counts all reports of the process.
  std::map<std::uint64_t, MachineReport> reports_;
  std::uint64_t next_index_ = 0;
  TimeNs committed_ns_ = 0;
};

/// The answer to a poll of a process that the node does not run.
ReportBatch describe_missing_process();

}  // namespace orbitwarp
