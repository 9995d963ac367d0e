#pragma once

#include <limits>

#include "cluster/scheduler/admission.h"

namespace orbitwarp {

/// A run that this many others have passed is *overdue*.
inline constexpr std::uint64_t kMaxPassCount = 8;

/// The number of machines on which a run that leaves it open would be fastest.
struct FastestLayout {
  std::uint32_t machine_count = 1;
  /// Relative to the run's present layout.
  double speedup = 1;
};

/// Measured on the machines of a running run.
struct GenerationTimes {
  /// The share of the recent wall time in which they waited for each other.
  double network_share = 0;
  /// The wall time that the slowest took until its first events.
  double startup_s = 0;
};

/// What the scheduling policy knows about a run that needs execution.
struct QueueEntry {
  std::string id;
  RunDemand demand;
  std::string user;
  std::int32_t priority = 0;
  /// Orders users who hold equally many cores: it is greatest for the user whose run ended last.
  std::uint64_t user_rank = 0;

  /// What the run holds now. Empty while it waits.
  NodeResources layout;
  /// It releases `layout` at its next checkpoint, and then waits.
  bool is_suspending = false;
  /// QueueDecision::next_layout of the previous decision.
  NodeResources next_layout;
  /// False if a suspension would discard the work of its generation.
  bool is_suspendable = true;
  /// A greater priority preempts it although it is not suspendable.
  bool is_recomputation = false;
  /// It waits because of a failure, and shares cores if none are free.
  bool is_displaced = false;
  /// Increases whenever a waiting run gets a layout. Resizing keeps it.
  std::uint64_t start_index = 0;
  /// QueueDecision::pass_count of the previous decision.
  std::uint64_t pass_count = 0;
  /// The wall time since its generation started, and the predicted wall time until it ends.
  double elapsed_s = 0;
  double remaining_s = std::numeric_limits<double>::infinity();
  /// The simulated time that it has yet to commit.
  double remaining_simulated_s = 0;
  std::optional<GenerationTimes> generation_times;
  /// It has committed a checkpoint.
  bool has_checkpoint = false;
  /// Its last generation failed without progress, and so may the next.
  bool is_retrying = false;
  /// `demand.machine_count` is not the user's, but that of choose_machine_counts.
  bool has_chosen_machine_count = false;
  /// Set only while it is the cluster's only run.
  FastestLayout fastest_layout;
  /// While it runs: whether a switch may give it further mirrors, and the nodes that it must not
  /// take for them.
  bool may_add_mirrors = false;
  std::set<std::string> avoided_mirror_nodes{};

  bool is_running() const { return !layout.empty() && !is_suspending; }
  bool is_overdue() const { return pass_count >= kMaxPassCount; }
  /// The wall time whose work a suspension may discard: only the first time range is committed.
  double get_provisional_s() const { return demand.time_ranges ? elapsed_s : 0; }
};

}  // namespace orbitwarp
