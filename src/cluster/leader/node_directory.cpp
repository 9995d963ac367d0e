#include "cluster/leader/node_directory.h"

#include <spdlog/spdlog.h>

#include "cluster/protocol/bandwidth_probe.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kPollInterval = 400ms;
constexpr Milliseconds kSourceCheckInterval = 100ms;
constexpr Milliseconds kSlowNodeDuration = 60s;
constexpr Milliseconds kDiskProbeTimeout = 1s;
constexpr Milliseconds kMaxBandwidthProbeDuration = 250ms;

/// The calls of one store_copies.
struct CopyProgress {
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

NodeDirectory::NodeDirectory(std::unique_ptr<NodeTransport> transport, std::uint64_t term)
    : transport_(std::move(transport)), term_(term) {}

void NodeDirectory::register_node(const NodeRecord& record) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = nodes_.try_emplace(record.name);
  if (entry->second.membership != record.membership) ++change_count_;
  static_cast<NodeRecord&>(entry->second) = record;
  if (!is_new) return;
  polling_threads_.emplace_back([this, name = record.name](const std::stop_token& stop_token) {
    do poll_node(name);
    while (sleep_unless_stopped(stop_token, kPollInterval));
  });
}

void NodeDirectory::wait_for_first_contact(const NodeNames& ignored_names) {
  std::unique_lock lock(mutex_);
  node_contacted_.wait_for(lock, kRequestTimeout, [&] {
    return std::ranges::all_of(nodes_, [&](const auto& entry) {
      const NodeState& node = entry.second;
      return node.is_contacted || ignored_names.contains(node.name) ||
             node.membership == Membership::kRemoved;
    });
  });
}

void NodeDirectory::poll_node(const std::string& name) {
  std::unique_lock lock(mutex_);
  NodeState& node = nodes_.at(name);
  if (node.membership == Membership::kRemoved) return;
  const Endpoint endpoint = node.endpoint;
  // A new leader waits for the first poll.
  const Milliseconds timeout = (node.is_contacted ? 2 : 1) * kHeartbeatTimeout;
  lock.unlock();
  try {
    const SteadyClock::time_point start_time = SteadyClock::now();
    NodeReport report = call_node(endpoint, DescribeNodeRequest{name}, timeout);
    // A call that began after the last failed poll would wait for its whole timeout.
    if (const NodeState previous = get_node(name); previous.is_contacted && !previous.is_up())
      transport_->cancel_calls(endpoint);
    lock.lock();
    if (!node.is_up()) spdlog::info("node {} is up", name);
    if (!node.is_up() || node.report->store_version != report.store_version) ++change_count_;
    node.newest_round_trip_s = std::min(node.newest_round_trip_s, get_elapsed_s(start_time));
    node.round_trip_s = std::min(node.round_trip_s, node.newest_round_trip_s);
    if (++node.poll_count % kRoundTripPollCount == 0) {
      node.round_trip_s =
          std::exchange(node.newest_round_trip_s, std::numeric_limits<double>::infinity());
    }
    node.report = std::move(report);
    node.error.clear();
  } catch (const Error& error) {
    transport_->cancel_calls(endpoint);
    lock.lock();
    if (node.is_up()) {
      spdlog::warn("node {} is down: {}", name, error.what());
      node.down_time = SteadyClock::now();
      ++change_count_;
    }
    node.error = error.what();
  }
  node.is_contacted = true;
  node_contacted_.notify_all();
}

bool NodeDirectory::confirm_reports() {
  const std::vector<NodeState> nodes = list_nodes();
  std::atomic<bool> is_confirmed = true;
  run_concurrently(nodes.size(), [&](std::size_t index) {
    const NodeState& node = nodes[index];
    if (!node.is_up()) return;
    try {
      const NodeReport report =
          call_node(node.endpoint, DescribeNodeRequest{node.name}, kHeartbeatTimeout);
      if (report.store_version != node.report->store_version) is_confirmed = false;
    } catch (const Error&) {
      is_confirmed = false;
    }
  });
  return is_confirmed;
}

double NodeDirectory::get_round_trip_s() const {
  std::vector<NodeState> nodes = list_nodes();
  std::erase_if(nodes, [](const NodeState& node) { return !node.is_up(); });
  std::ranges::sort(nodes, {}, &NodeState::round_trip_s);
  return nodes.empty() ? 0 : nodes[nodes.size() / 2].round_trip_s;
}

NodeState NodeDirectory::get_node(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  if (!nodes_.contains(name)) throw InputError("the cluster has no node \"{}\"", name);
  return nodes_.at(name);
}

std::vector<NodeState> NodeDirectory::list_nodes() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeState> nodes;
  for (const auto& [name, node] : nodes_) {
    if (node.membership != Membership::kRemoved) nodes.push_back(node);
  }
  return nodes;
}

std::size_t NodeDirectory::count_active_nodes() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(nodes_,
                               [](const auto& entry) { return entry.second.accepts_work(); });
}

std::vector<NodeRecord> NodeDirectory::rank_copy_targets(const std::string& name) const {
  std::vector<NodeState> nodes = list_nodes();
  const std::size_t index = std::ranges::find(nodes, name, &NodeState::name) - nodes.begin();
  // Nodes 2i and 2i + 1 are partners.
  std::rotate(nodes.begin(), nodes.begin() + index / 2 * 2, nodes.end());
  if (index % 2 == 1 && nodes.size() > 1) std::swap(nodes[0], nodes[1]);
  const SteadyClock::time_point now = SteadyClock::now();
  std::vector<NodeRecord> targets;
  for (const bool is_slow : {false, true}) {
    for (const NodeState& node : nodes) {
      if (node.accepts_work() &&
          (node.slow_until_time > now || !node.report->disk_error.empty()) == is_slow)
        targets.push_back(node);
    }
  }
  return targets;
}

bool NodeDirectory::is_node_slow(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return nodes_.at(name).slow_until_time > SteadyClock::now();
}

void NodeDirectory::mark_node_slow(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const SteadyClock::time_point now = SteadyClock::now();
  if (std::exchange(nodes_.at(name).slow_until_time, now + kSlowNodeDuration) < now)
    spdlog::warn("node {} is slow to store copies; other nodes take them", name);
}

void NodeDirectory::start_disk_probe(const NodeRecord& node) {
  start_background_task([this, node] {
    try {
      if (is_node_slow(node.name) ||
          !call_node(node.endpoint, ProbeDiskRequest(), kDiskProbeTimeout))
        return;
    } catch (const UnavailableError&) {
      // The polling thread needs longer to find a silent node down.
    }
    mark_node_slow(node.name);
  });
}

void NodeDirectory::store_copies(std::vector<NodeRecord> targets, std::size_t count,
                                 Milliseconds hedge_delay,
                                 const std::function<void(const NodeRecord&)>& store,
                                 const std::optional<CopySource>& source) {
  const SteadyClock::time_point start_time = SteadyClock::now();
  const bool has_only_holder = source && source->is_only_holder;
  const auto progress = std::make_shared<CopyProgress>();
  const std::set<std::size_t>& succeeded = progress->succeeded_indices;
  std::set<std::size_t>& pending = progress->pending_indices;
  const auto needs_target = [&] { return succeeded.size() + pending.size() < count; };
  const auto start_bandwidth_probe = [&](const NodeRecord& target) {
    const auto elapsed_time = std::chrono::ceil<Milliseconds>(SteadyClock::now() - start_time);
    start_background_task([this, progress, target, source, elapsed_time] {
      if (!is_hedge_faster(*this, target, *source, elapsed_time)) return;
      const std::scoped_lock probe_lock(progress->mutex);
      progress->faster_target_name = target.name;
      progress->call_ended.notify_all();
    });
  };
  std::unique_lock lock(progress->mutex);
  for (std::size_t index = 0; succeeded.size() < count; ++index) {
    if (index < targets.size()) {
      pending.insert(index);
      background_tasks_.start_task([progress, index, target = targets[index], store] {
        progress->call_target(index, target, store);
      });
    } else if (needs_target()) {
      const std::string message = "cannot store two copies: " + progress->failure;
      if (progress->is_disk_full) throw DiskFullError("{}", message);
      throw UnavailableError("{}", message);
    }
    SteadyClock::time_point hedge_time = SteadyClock::now() + hedge_delay;
    const auto unused_targets = std::span(targets).subspan(std::min(index + 1, targets.size()));
    const bool is_target_fast = !unused_targets.empty() && !is_node_slow(targets[index].name);
    for (std::size_t probe_count = 0; succeeded.size() < count && !needs_target();) {
      // A small write reveals a slow disk long before a large one is late.
      if (is_target_fast && is_node_slow(targets[index].name)) break;
      // The targets would notice that only after their own timeouts.
      if (has_only_holder && !is_node_up(source->node.name))
        throw UnavailableError("cannot store two copies: {} is down", source->node.name);
      const auto faster_target =
          std::ranges::find(unused_targets, progress->faster_target_name, &NodeRecord::name);
      if (faster_target != unused_targets.end()) {
        std::rotate(unused_targets.begin(), faster_target, faster_target + 1);
        break;
      }
      const SteadyClock::time_point now = SteadyClock::now();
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
      start_disk_probe(targets[index]);
    } else {
      mark_node_slow(targets[index].name);
    }
  }
}

void NodeDirectory::start_background_task(std::function<void()> task) {
  background_tasks_.start_task([task = std::move(task)] {
    try {
      task();
    } catch (const std::exception& error) {
      spdlog::debug("background task: {}", error.what());
    }
  });
}

}  // namespace orbitwarp
