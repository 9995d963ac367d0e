#include "run/share_comparison.h"

#include <algorithm>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// All that determinism makes equal. The objects hold their records in the order of arrival, and
/// measured times.
std::string describe_output(const SegmentShare& share) {
  return fmt::format(
      "epoch {} to {} ns with {} packet events, digest {:016x} and transfer balance {:016x}",
      share.first_epoch, share.end_ns, share.packet_events, share.digest, share.transfer_balance);
}

}  // namespace

void ShareComparison::add_share(std::uint32_t copy_index, const SegmentShare& share) {
  std::deque<PendingShare>& others = pending_shares_.at(1 - copy_index);
  const auto precedes_reports = [&](const SegmentShare& earlier, const SegmentShare& later) {
    return earlier.end_ns < later.end_ns && earlier.end_ns <= start_ns_;
  };
  while (!others.empty() && precedes_reports(others.front().share, share)) others.pop_front();
  if (others.empty()) return pending_shares_[copy_index].push_back({share});
  const SegmentShare& other = others.front().share;
  if (precedes_reports(share, other)) return;
  if (describe_output(share) != describe_output(other)) {
    throw Error("the copies of a machine differ: {} wrote {}, but {} wrote {}", other.node_name,
                describe_output(other), share.node_name, describe_output(share));
  }
  others.pop_front();
}

std::size_t ShareComparison::count_missing_shares(std::uint32_t copy_index, TimeNs end_ns) const {
  return std::ranges::count_if(
      pending_shares_.at(1 - copy_index),
      [&](const PendingShare& pending) { return pending.share.end_ns <= end_ns; });
}

std::optional<SteadyClock::time_point> ShareComparison::find_due_time(
    std::uint32_t copy_index, std::optional<TimeNs> end_ns) const {
  for (const auto& [share, report_time] : pending_shares_.at(1 - copy_index)) {
    if (share.end_ns == end_ns.value_or(share.end_ns)) return report_time;
  }
  return std::nullopt;
}

}  // namespace orbitwarp
