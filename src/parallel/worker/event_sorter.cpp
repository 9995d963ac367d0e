#include "parallel/worker/event_sorter.h"

#include <algorithm>
#include <numeric>

namespace orbitwarp {

/// A counting sort by the hash of the flow leaves few events to compare. It also keeps the packets
/// of a flow in the order of their ids, which the encoder predicts.
std::span<const Event> EventSorter::sort_events(std::span<const Event> events) {
  const std::size_t bucket_count = 2 * events.size();
  const auto get_bucket = [&](const Event& event) {
    return std::uint64_t{event.get_flow() * kNodeHashFactor} * bucket_count >> 32;
  };
  bucket_starts_.assign(bucket_count, 0);
  for (const Event& event : events) ++bucket_starts_[get_bucket(event)];
  std::inclusive_scan(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
  indices_.resize(events.size());
  for (std::size_t index = events.size(); index-- > 0;)
    indices_[--bucket_starts_[get_bucket(events[index])]] = index;

  const auto get_rank = [&](std::uint32_t index) {
    const Event& event = events[index];
    return std::tuple(get_bucket(event), event.key, event.time_ns, NodeId{event.node}, index);
  };
  const auto get_coarse_rank = [&](std::uint32_t index) {
    return __uint128_t{get_bucket(events[index])} << 64 | events[index].key;
  };
  for (std::size_t position = 1; position < indices_.size(); ++position) {
    if (get_coarse_rank(indices_[position - 1]) < get_coarse_rank(indices_[position])) continue;
    const std::size_t bucket = get_bucket(events[indices_[position]]);
    position = bucket + 1 < bucket_count ? bucket_starts_[bucket + 1] : indices_.size();
    std::ranges::sort(indices_.begin() + bucket_starts_[bucket], indices_.begin() + position, {},
                      get_rank);
  }

  if (sorted_events_.size() < events.size()) sorted_events_.resize(events.size());
  for (std::size_t position = 0; position < indices_.size(); ++position) {
    const Event& event = events[indices_[position]];
    sorted_events_[position] = event;
    if (event.has_attachment()) sorted_events_[position].words.front() = 0;
  }
  return std::span(sorted_events_).first(events.size());
}

}  // namespace orbitwarp
