#include "cluster/leader/execution/standby_generation.h"

#include "cluster/leader/execution/machine_jobs.h"
#include "cluster/leader/replication/object_locations.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kPollInterval = 50ms;

}  // namespace

StandbyGeneration::StandbyGeneration(const LeaderContext& leader, std::string run_id,
                                     NodeResources layout, std::function<void()> on_change)
    : leader_(leader),
      run_id_(std::move(run_id)),
      layout_(std::move(layout)),
      on_change_(std::move(on_change)),
      thread_([this](const std::stop_token& stop_token) {
        try {
          supervise_machines(stop_token);
        } catch (const std::exception& error) {
          const std::scoped_lock lock(mutex_);
          failure_ = classify_leader_exception(error);
        }
        on_change_();
      }) {}

ObjectInfo StandbyGeneration::start_machines() {
  RunRecord record = leader_.runs.find_record(run_id_).value();
  // The run commits meanwhile, which supersedes these objects.
  leader_.fetch_leases.add_leases({record.manifest});
  ObjectLocations locations(leader_.nodes, run_id_);
  const Manifest manifest = locations.download_manifest(record.manifest);
  if (manifest.checkpoints.empty()) throw Error("run {} has no checkpoint", run_id_);
  const ObjectInfo& planner_object = manifest.checkpoints.front();
  leader_.fetch_leases.add_leases({planner_object});
  const std::vector objects = {planner_object, record.input_bundle};
  locations.require_objects(objects);

  ++record.generation;
  MachineJob job = create_machine_job(leader_.nodes, record, manifest, layout_);
  job.is_standby = true;
  assign_checkpoint_readers(job, locations);
  generation_.emplace(leader_.nodes, leader_.links, run_id_, job);
  generation_->copy_objects(locations.locate_objects(objects));
  generation_->prepare_machines(record.input_bundle);
  generation_->start_machines(get_committed_position(manifest));
  return planner_object;
}

void StandbyGeneration::supervise_machines(const std::stop_token& stop_token) {
  const ObjectInfo planner_object = start_machines();
  while (sleep_unless_stopped(stop_token, kPollInterval)) {
    std::optional<MachineFailed> failure = generation_->get_failure();
    const std::vector<MachineMeasurement> copies = generation_->list_measurements();
    if (!failure && copies.size() < list_copies(generation_->get_job().machines).size())
      failure = {MachineFailed::Kind::kPeerLost, "a copy of a machine was lost"};
    const bool is_ready = std::ranges::all_of(copies, &MachineMeasurement::is_standing_by);
    std::unique_lock lock(mutex_);
    failure_ = std::move(failure);
    if (failure_) return;
    if (is_ready_) continue;
    is_ready_ = is_ready;
    lock.unlock();
    is_ready ? on_change_() : leader_.fetch_leases.add_leases({planner_object});
  }
}

bool StandbyGeneration::is_ready() const {
  const std::scoped_lock lock(mutex_);
  return is_ready_ && !failure_;
}

std::optional<MachineFailed> StandbyGeneration::get_failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

bool StandbyGeneration::wait_until_ready(const std::stop_token& stop_token) const {
  while (!is_ready()) {
    if (get_failure() || !sleep_unless_stopped(stop_token, kPollInterval)) return false;
  }
  return true;
}

bool StandbyGeneration::try_assign_job(MachineJob& job) const {
  if (!is_ready()) return false;
  const MachineJob& prepared = generation_->get_job();
  // A fence or a recomputation may have come between.
  if (find_generation_counter(prepared.generation) != find_generation_counter(job.generation) ||
      job.stop_ns != prepared.stop_ns || job.checkpoints.empty())
    return false;
  job.generation = prepared.generation;
  job.machines = prepared.machines;
  job.pace_factor = prepared.pace_factor;
  return true;
}

}  // namespace orbitwarp
