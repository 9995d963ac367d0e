// What the cluster stores about a run: in etcd and as a commit marker on two nodes, and after its
// end in the history.
#pragma once

#include <ctime>
#include <set>

#include "base/errors.h"
#include "base/storage/json_fields.h"
#include "run/run_options.h"
#include "run/run_status.h"

namespace orbitwarp {

inline constexpr int kRunRecordFormatVersion = 4;

/// What a run needs from the scheduler.
struct RunDemand {
  std::optional<std::uint32_t> process_count;
  std::optional<std::uint32_t> machine_count;
  std::uint32_t useful_process_count = 1;
  /// As in RunEstimate.
  std::uint64_t disk_bytes = 0;
  std::uint64_t machine_memory_bytes = 0;
  std::uint64_t process_memory_bytes = 0;
  /// Packet events per simulated second.
  double event_rate = 0;
  /// Absent if the machines choose the mode.
  std::optional<bool> is_replicated;
  std::optional<TimeRangePlan> time_ranges;
  /// As in RunEstimate. 0 before format version 4.
  std::uint64_t checkpoint_bytes = 0;
  /// As in RunEstimate. 0 in a record of release 0.4.0 or earlier.
  std::uint64_t divisible_memory_bytes = 0;
  /// As in RunOptions.
  bool uses_mirrors = false;
  /// Set by the scheduler, and not stored.
  std::set<std::string> avoided_nodes;

  ORBITWARP_JSON_MEMBERS(RunDemand, process_count, machine_count, useful_process_count, disk_bytes,
                         machine_memory_bytes, process_memory_bytes, event_rate, is_replicated,
                         time_ranges, checkpoint_bytes, divisible_memory_bytes, uses_mirrors)
};

struct RunRecord {
  int format_version = kRunRecordFormatVersion;
  int model_version = 0;
  std::string id;
  std::string name;
  RunTags tags;
  /// Unix time. Absent in format version 1.
  std::optional<std::int64_t> submission_time_s;
  std::uint64_t submission_index = 0;
  /// Increases with every change, so the newest of several copies is recognizable.
  std::uint64_t sequence = 0;
  RunDemand demand;
  ExecutionOptions options;
  TimeNs duration_ns = 0;
  Epoch epoch_count = 0;
  ObjectInfo input_bundle;
  /// The manifest at time 0.
  ObjectInfo initial_manifest;

  /// Only a coordinator of this generation may commit.
  std::uint32_t generation = 0;
  std::uint32_t restarts = 0;
  std::uint32_t suspensions = 0;
  /// The last generation ended at a checkpoint without a failure, so the next one is no restart.
  bool is_suspended = false;
  TimeNs committed_ns = 0;
  Epoch committed_epoch = 0;
  /// The sum of the digests of the committed segments.
  std::uint64_t committed_digest = 0;
  ObjectInfo manifest;
  ExecutionMode mode = ExecutionMode::kPartitioned;
  /// Of the objects that `manifest` lists. Absent in format version 1.
  std::optional<std::uint64_t> size_bytes;
  /// No copy of some committed object is left.
  bool needs_recomputation = false;
  /// If not empty, a recomputation failed with this error, and another would fail too.
  std::string recomputation_error;
  /// If not empty, the run is *lost*: no node has some saved object, and nothing can recompute it.
  /// That ends if a disk with a copy returns, or a recomputation becomes possible.
  std::string loss_reason;

  /// kFinished, kFailed or kCancelled.
  std::optional<RunState> end_state;
  std::string failure_reason;
  /// The record of a deleted run stays, so that an old disk cannot bring the run back.
  bool is_deleted = false;
  /// CancelRunRequest::nonce of the requests whose filter the run did not match.
  std::set<std::uint64_t> rejected_nonces;

  bool is_lost() const { return !loss_reason.empty(); }
  bool needs_execution() const {
    return !is_deleted && !is_lost() && (!end_state || needs_recomputation);
  }

  /// Whether the next generation starts without a failure before it.
  bool is_queued() const { return generation == 0 || is_suspended; }

  /// The sequence alone does not order two records if etcd lost writes between them.
  bool is_newer_than(const RunRecord& other) const {
    return std::tie(is_deleted, committed_ns, sequence) >
           std::tie(other.is_deleted, other.committed_ns, other.sequence);
  }

  /// Whether a stored `marker` adds nothing to this record.
  bool supersedes(const RunRecord& marker) const {
    return sequence >= marker.sequence && !marker.is_newer_than(*this);
  }

  /// Also fences the current generation, which makes its uncommitted objects garbage. A run that
  /// has ended keeps its state and its reason.
  void end_run(RunState state, std::string reason = "") {
    if (!end_state) {
      end_state = state;
      failure_reason = std::move(reason);
    }
    needs_recomputation = false;
    ++generation;
  }

  /// The status, as far as it follows from the record alone.
  RunStatus get_status() const {
    RunStatus status{.id = id,
                     .name = name,
                     .reason = failure_reason,
                     .committed_ns = committed_ns,
                     .simulated_ns = committed_ns,
                     .duration_ns = duration_ns,
                     .restarts = restarts,
                     .user = tags.user,
                     .label = tags.label,
                     .priority = tags.priority,
                     .seed = tags.seed,
                     .settings = tags.settings,
                     .size_bytes = size_bytes,
                     .suspensions = suspensions};
    if (submission_time_s)
      status.age_s = std::max<std::int64_t>(std::time(nullptr) - *submission_time_s, 0);
    status.mode = mode;
    status.state = end_state.value_or(is_queued() ? RunState::kQueued : RunState::kHalted);
    if (needs_recomputation) {
      status.state = RunState::kRecovering;
      status.reason = "recomputing output of which both copies are lost";
    }
    if (is_lost()) {
      status.state = RunState::kFailed;
      status.reason = loss_reason;
      status.is_output_lost = true;
    }
    return status;
  }

  ORBITWARP_JSON_MEMBERS(RunRecord, format_version, model_version, id, name, submission_index,
                         sequence, demand, options, duration_ns, epoch_count, input_bundle,
                         initial_manifest, generation, restarts, committed_ns, committed_epoch,
                         committed_digest, manifest, mode, needs_recomputation, end_state,
                         failure_reason, is_deleted, tags, submission_time_s, suspensions,
                         is_suspended, size_bytes, loss_reason, recomputation_error,
                         rejected_nonces)
};

[[noreturn]] inline void throw_unknown_run(const std::string& id) {
  throw InputError("there is no run \"{}\"", id);
}

/// Migrates a record of an earlier format version.
RunRecord decode_run_record(std::string_view text);

}  // namespace orbitwarp
