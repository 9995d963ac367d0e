#include "cluster/leader/copy_writer.h"

#include "cluster/protocol/bandwidth_probe.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kSourceCheckInterval = 100ms;
constexpr Milliseconds kMaxBandwidthProbeDuration = 250ms;

/// The calls of one store_copies.
struct CopyProgress {
  std::size_t required_count = 0;
  std::mutex mutex;
  ConditionVariable call_ended;
  /// Of the targets.
  std::set<std::size_t> pending_indices;
  std::set<std::size_t> succeeded_indices;
  /// Of a target that has passed a bandwidth probe.
  std::string faster_target_name;
  std::string failure = "too few nodes are up";
  bool is_disk_full = false;

  void call_target(std::size_t index, const NodeRecord& target,
                   const std::function<void(const NodeRecord&)>& store) {
    std::unique_lock lock(mutex, std::defer_lock);
    try {
      store(target);
      lock.lock();
      succeeded_indices.insert(index);
    } catch (const std::exception& error) {
      lock.lock();
      failure = fmt::format("{}: {}", target.name, error.what());
      is_disk_full |= dynamic_cast<const DiskFullError*>(&error) != nullptr;
    }
    pending_indices.erase(index);
    // The waiting thread has nothing to do until a call fails, or enough have succeeded.
    if (succeeded_indices.contains(index) && succeeded_indices.size() < required_count) return;
    lock.unlock();
    call_ended.notify_all();
  }
};

/// Whether `target` would download from `source` in a quarter of `elapsed_time`, for which a copy
/// has been pending. If the source's link is the bottleneck, no target would, and a hedge only
/// delays the copy.
bool is_hedge_faster(NodeDirectory& nodes, const NodeRecord& target, const CopySource& source,
                     Milliseconds elapsed_time) {
  const Milliseconds timeout = std::min(elapsed_time / 8, kMaxBandwidthProbeDuration);
  const std::uint64_t size_bytes = 4 * source.size_bytes * timeout.count() / elapsed_time.count();
  return nodes.call_node(target.endpoint,
                         ProbeBandwidthRequest{source.node.endpoint, size_bytes, timeout.count()});
}

}  // namespace

void store_copies(NodeDirectory& nodes, std::vector<NodeRecord> targets, std::size_t count,
                  Milliseconds hedge_delay, const std::function<void(const NodeRecord&)>& store,
                  const std::optional<CopySource>& source) {
  const SteadyClock::time_point start_time = SteadyClock::now();
  const bool has_only_holder = source && source->is_only_holder;
  const auto progress = std::make_shared<CopyProgress>();
  progress->required_count = count;
  const std::set<std::size_t>& succeeded = progress->succeeded_indices;
  std::set<std::size_t>& pending = progress->pending_indices;
  const auto needs_target = [&] { return succeeded.size() + pending.size() < count; };
  const auto start_bandwidth_probe = [&](const NodeRecord& target) {
    const auto elapsed_time = std::chrono::ceil<Milliseconds>(SteadyClock::now() - start_time);
    nodes.start_background_task([&nodes, progress, target, source, elapsed_time] {
      if (!is_hedge_faster(nodes, target, *source, elapsed_time)) return;
      const std::scoped_lock probe_lock(progress->mutex);
      progress->faster_target_name = target.name;
      progress->call_ended.notify_all();
    });
  };
  SteadyClock::time_point disk_probe_time = start_time;
  std::unique_lock lock(progress->mutex);
  for (std::size_t index = 0; succeeded.size() < count; ++index) {
    if (index < targets.size()) {
      pending.insert(index);
      nodes.start_background_task([progress, index, target = targets[index], store] {
        progress->call_target(index, target, store);
      });
    } else if (needs_target()) {
      const std::string message = "cannot store two copies: " + progress->failure;
      if (progress->is_disk_full) throw DiskFullError("{}", message);
      throw UnavailableError("{}", message);
    }
    SteadyClock::time_point hedge_time = SteadyClock::now() + hedge_delay;
    const auto unused_targets = std::span(targets).subspan(std::min(index + 1, targets.size()));
    const bool is_target_fast = !unused_targets.empty() && !nodes.is_node_slow(targets[index].name);
    for (std::size_t probe_count = 0; succeeded.size() < count && !needs_target();) {
      // A small write reveals a slow disk long before a large one is late.
      if (is_target_fast && nodes.is_node_slow(targets[index].name)) break;
      // The targets would notice that only after their own timeouts.
      if (has_only_holder && !nodes.is_node_up(source->node.name))
        throw UnavailableError("cannot store two copies: {} is down", source->node.name);
      const auto faster_target =
          std::ranges::find(unused_targets, progress->faster_target_name, &NodeRecord::name);
      if (faster_target != unused_targets.end()) {
        std::rotate(unused_targets.begin(), faster_target, faster_target + 1);
        break;
      }
      const SteadyClock::time_point now = SteadyClock::now();
      // The duration alone cannot tell a slow disk from a full network, which a hedge would load
      // further.
      if (has_only_holder && has_elapsed(disk_probe_time, kWriteHedgeDelay)) {
        disk_probe_time = now;
        for (const std::size_t called : pending) nodes.start_disk_probe(targets[called]);
      }
      if (now >= hedge_time) {
        hedge_delay *= 2;
        if (!source || unused_targets.empty()) break;
        hedge_time = now + hedge_delay;
        start_bandwidth_probe(unused_targets[probe_count++ % unused_targets.size()]);
      }
      progress->call_ended.wait_until(lock, std::min(hedge_time, now + kSourceCheckInterval));
    }
  }
  for (std::size_t index = 0; !succeeded.empty() && index < *succeeded.rbegin(); ++index) {
    if (succeeded.contains(index)) continue;
    if (!has_only_holder) {
      // A small write may only have waited behind the copies in a full network.
      nodes.start_disk_probe(targets[index]);
    } else {
      nodes.mark_node_slow(targets[index].name);
    }
  }
}

}  // namespace orbitwarp
