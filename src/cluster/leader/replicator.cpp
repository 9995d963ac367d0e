#include "cluster/leader/replicator.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/version.h"
#include "run/generation_monitor.h"

namespace orbitwarp {
namespace {

/// The inputs allow a recomputation, so they must outlive both copies of the output.
constexpr std::size_t kInputCopyCount = 5;
constexpr std::uint64_t kScrubBytesPerMillisecond = 20'000;
/// Repairs wait for the scrub, so a request ends with the object that passes this size.
constexpr std::uint64_t kScrubRequestBytes = 32 << 20;
constexpr Milliseconds kMinScrubInterval = 500ms;

}  // namespace

Replicator::Replicator(const LeaderContext& leader) : leader_(leader) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    for (std::uint64_t adopted_fingerprint = 0; sleep_unless_stopped(stop_token, 250ms);) {
      try {
        if (const std::uint64_t fingerprint = get_node_fingerprint();
            fingerprint != adopted_fingerprint && leader_.runs.adopt_markers()) {
          adopted_fingerprint = fingerprint;
        }
        check_due_runs();
        scrub_next_objects();
      } catch (const std::exception& error) {
        spdlog::warn("replicator: {}", error.what());
      }
    }
  });
}

std::uint64_t Replicator::get_node_fingerprint() const { return leader_.nodes.get_change_count(); }

std::uint64_t Replicator::count_under_replicated_objects() const {
  const std::uint64_t fingerprint = get_node_fingerprint();
  // A run that has just left a draining node may have written to it since the last check.
  const bool is_draining = std::ranges::count(leader_.nodes.list_nodes(), Membership::kDraining,
                                              &NodeState::membership) > 0;
  std::uint64_t object_count = 0;
  for (const RunRecord& record : leader_.runs.list_records()) {
    const std::scoped_lock lock(mutex_);
    const Check check = checks_.contains(record.id) ? checks_.at(record.id) : Check();
    if (record.is_deleted) continue;
    object_count += std::max<std::uint64_t>(
        check.under_replicated_count, check.node_fingerprint != fingerprint ||
                                          (is_draining && check.generation != record.generation));
  }
  return object_count;
}

void Replicator::check_due_runs() {
  const std::uint64_t fingerprint = get_node_fingerprint();
  for (const RunRecord& record : leader_.runs.list_records()) {
    Check check = checks_.contains(record.id) ? checks_.at(record.id)
                                              : Check{.scrub_time = SteadyClock::now()};
    if (check.node_fingerprint == fingerprint && check.generation == record.generation &&
        check.under_replicated_count == 0 && !check.is_due)
      continue;
    check.is_due = false;
    check.node_fingerprint = fingerprint;
    check.generation = record.generation;
    try {
      check_run(record.id, check);
    } catch (const UnavailableError&) {
      check.under_replicated_count = std::max<std::uint64_t>(check.under_replicated_count, 1);
    }
    const std::scoped_lock lock(mutex_);
    checks_[record.id] = check;
  }
}

/// A node that discards an object changes its store version, which causes the repair.
void Replicator::scrub_next_objects() {
  if (checks_.empty() || SteadyClock::now() < next_scrub_time_) return;
  if (pending_scrub_.objects.empty()) pending_scrub_ = start_next_scrub();
  ScrubObjectsRequest request{pending_scrub_.run_id};
  std::uint64_t size_bytes = 0;
  for (auto& pending = pending_scrub_.objects; !pending.empty() && size_bytes < kScrubRequestBytes;
       pending.pop_back()) {
    size_bytes += request.objects.emplace_back(pending.back()).size_bytes;
  }
  if (request.objects.empty()) return;
  leader_.nodes.broadcast(request, kTransferTimeout);
  next_scrub_time_ =
      SteadyClock::now() + kMinScrubInterval + Milliseconds(size_bytes / kScrubBytesPerMillisecond);
}

ScrubObjectsRequest Replicator::start_next_scrub() {
  auto& [run_id, check] = *std::ranges::min_element(
      checks_, {}, [](const auto& entry) { return entry.second.scrub_time; });
  {
    const std::scoped_lock lock(mutex_);
    check.scrub_time = SteadyClock::now();
    check.is_due = true;
  }
  const RunRecord record = *leader_.runs.find_record(run_id);
  if (record.is_deleted || check.under_replicated_count > 0) return {};
  std::vector<ObjectInfo> objects =
      ObjectLocations(leader_.nodes, run_id).download_manifest(record.manifest).list_objects();
  objects.insert(objects.end(), {record.manifest, record.initial_manifest, record.input_bundle});
  return {run_id, objects};
}

void Replicator::check_run(const std::string& run_id, Check& check) {
  const RunRecord record = *leader_.runs.find_record(run_id);
  ObjectLocations locations(leader_.nodes, run_id, kRequestTimeout);
  const std::size_t marker_count =
      std::ranges::count_if(locations.get_inventories(), [&](const auto& entry) {
        return entry.first.accepts_work() && entry.second.marker_sequence >= record.sequence;
      });
  if (marker_count < kCopyCount) leader_.runs.store_markers(record);
  check.under_replicated_count = 0;
  if (record.is_deleted) {
    leader_.nodes.broadcast(RemoveObjectsRequest{run_id});
    return;
  }

  std::vector<ObjectInfo> objects = {record.input_bundle, record.initial_manifest, record.manifest};
  if (!locations.find_holders(record.manifest).empty()) {
    std::ranges::copy(locations.download_manifest(record.manifest).list_objects(),
                      std::back_inserter(objects));
  }
  bool is_complete = true;
  for (const ObjectInfo& object : objects) {
    const bool is_input = object == record.input_bundle || object == record.initial_manifest;
    if (replicate_object(run_id, locations, object, is_input ? kInputCopyCount : kCopyCount) <
        kCopyCount) {
      ++check.under_replicated_count;
    }
    is_complete &= !locations.find_holders(object).empty();
  }
  if (!is_complete) return handle_lost_output(record, check);
  check.loss_time.reset();
  remove_garbage(record, locations, objects);
}

std::size_t Replicator::replicate_object(const std::string& run_id,
                                         const ObjectLocations& locations, const ObjectInfo& object,
                                         std::size_t copy_count) const {
  const std::vector<NodeState> holders = locations.find_holders(object);
  std::size_t active_count = std::ranges::count_if(holders, &NodeState::accepts_work);
  if (holders.empty() || active_count >= copy_count) return active_count;
  for (const NodeRecord& target : leader_.nodes.rank_copy_targets(holders.front().name)) {
    if (active_count == copy_count) break;
    if (std::ranges::count(holders, target.name, &NodeState::name) > 0) continue;
    try {
      leader_.nodes.call_node(target.endpoint,
                              CopyObjectsRequest{run_id, {locations.locate_object(object)}},
                              kTransferTimeout);
      ++active_count;
    } catch (const Error& error) {
      spdlog::warn("cannot copy {} of run {} to {}: {}", object.name, run_id, target.name,
                   error.what());
      // The locations are outdated, and each further attempt would wait for a timeout.
      if (!leader_.nodes.is_node_up(holders.front().name))
        throw UnavailableError("{} is down", holders.front().name);
    }
  }
  return active_count;
}

void Replicator::handle_lost_output(const RunRecord& record, Check& check) const {
  if (!check.loss_time) check.loss_time = SteadyClock::now();
  // The attempt fails a run that a change of the model affects, so an ended run does not risk it.
  const bool can_recompute = record.committed_epoch > 0 &&
                             (record.model_version == kModelVersion || !record.end_state) &&
                             record.manifest != check.recomputed_manifest;
  if (record.needs_recomputation || !can_recompute || !has_elapsed(*check.loss_time, kLossTimeout))
    return;
  leader_.store.append_log(record.id, "both copies of saved output are lost; recomputing it");
  leader_.runs.update_record(record.id, [&](RunRecord& current) {
    current.needs_recomputation = true;
    ++current.generation;
  });
  if (record.end_state == RunState::kFailed) check.recomputed_manifest = record.manifest;
}

/// Only objects of fenced generations are garbage. They can never be committed, so this is safe
/// even on a leader that has been replaced without knowing it.
void Replicator::remove_garbage(const RunRecord& record, const ObjectLocations& locations,
                                const std::vector<ObjectInfo>& needed_objects) const {
  std::set<std::string> garbage;
  for (const auto& [node, inventory] : locations.get_inventories()) {
    for (const auto& [name, size_bytes] : inventory.object_sizes) {
      // A starting generation copies the checkpoint of a fenced one through temporary files.
      if (record.needs_execution() && name.ends_with(".tmp")) continue;
      if (find_generation_counter(name).value_or(record.generation) < record.generation)
        garbage.insert(name);
    }
  }
  for (const ObjectInfo& object : needed_objects) garbage.erase(object.name);
  if (garbage.empty()) return;
  leader_.nodes.broadcast(
      RemoveObjectsRequest{record.id, std::vector(garbage.begin(), garbage.end())});
}

}  // namespace orbitwarp
