#include "cluster/node/report_log.h"

#include <algorithm>

namespace orbitwarp {

void ReportLog::add_report(const MachineReport& report) {
  const auto has_same_type = [&](const auto& entry) {
    return entry.second.index() == report.index();
  };
  if (std::holds_alternative<Heartbeat>(report)) std::erase_if(reports_, has_same_type);
  // The first failure is the cause of any other.
  if (std::holds_alternative<MachineFailed>(report) && std::ranges::any_of(reports_, has_same_type))
    return;
  reports_.emplace(next_index_++, report);
}

void ReportLog::acknowledge_commit(TimeNs end_ns) {
  committed_ns_ = std::max(committed_ns_, end_ns);
  const auto is_committed = [&](const auto& entry) {
    const auto* segment = std::get_if<SegmentWritten>(&entry.second);
    return segment != nullptr && segment->end_ns <= end_ns;
  };
  for (auto count = std::ranges::count_if(reports_, is_committed); count > kMaxLagSegments; --count)
    reports_.erase(std::ranges::find_if(reports_, is_committed));
}

bool ReportLog::has_urgent_report(std::uint64_t first_index) const {
  return std::any_of(reports_.lower_bound(first_index), reports_.end(), [](const auto& entry) {
    return !std::holds_alternative<Heartbeat>(entry.second);
  });
}

ReportBatch ReportLog::read_reports(std::uint64_t first_index) const {
  ReportBatch batch{.next_index = next_index_};
  for (auto entry = reports_.lower_bound(first_index); entry != reports_.end(); ++entry)
    batch.reports.push_back(encode_machine_report(entry->second));
  return batch;
}

ReportBatch describe_missing_process() {
  return {{encode_machine_report(MachineFailed{MachineFailed::Kind::kPeerLost,
                                               "the node no longer runs the machine process"})}};
}

}  // namespace orbitwarp
