// The interface between the control plane and the execution of a run on one machine.
//
// `orbitwarp run` or a node daemon starts `orbitwarp machine` with a stream socket as
// kControlDescriptor and writes one encoded MachineJob and a newline to it. That *machine process*
// plans the epochs, forks the workers, connects to its peers, writes objects, and answers with one
// encoded MachineReport per line. It exits when the socket is closed, and not before, even after a
// failure or its last segment, since peers may still need its frames. Its workers die with it, and
// SIGKILL is a safe way to stop it at any time.
#pragma once

#include <cstdint>
#include <exception>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "parallel/machine/machine_usage.h"
#include "parallel/worker/machine_job.h"

namespace orbitwarp {

inline constexpr int kControlDescriptor = 3;
/// With more than one machine: a listening TCP socket at this copy's CopyAddress.
inline constexpr int kPeerListenerDescriptor = 4;

/// Sent once, when the processes exist.
struct WorkersStarted {
  std::vector<int> worker_pids;
  /// Additional processes that run replicas.
  std::vector<int> replica_pids;
};

/// Sent every 100 ms from the start of the process.
struct Heartbeat {
  /// Every local worker has passed this time. It is not committed.
  TimeNs simulated_ns = 0;
  /// Executed by this machine in this generation.
  std::uint64_t packet_events = 0;
  /// Local workers that have been stopped or frozen for a second.
  std::vector<int> unresponsive_pids;
  /// Indices of the peers from none of whose copies anything has arrived for 1.5 seconds.
  std::vector<std::uint32_t> unresponsive_machines;
  ExecutionMode mode = ExecutionMode::kPartitioned;
  /// False until a copy of every peer has answered this machine.
  bool is_connected = true;
  /// The machine's steady clock, on which all times of its reports are. Its origin is arbitrary.
  double clock_s = 0;
  /// When it had loaded the scenario, and when it had planned the job's first epoch.
  std::optional<double> loaded_s;
  std::optional<double> planned_s;
  /// Since the start of the process, or its takeover. Empty while no workers exist.
  MachineUsage usage;
  /// A standby is ready for its final job, which the control plane writes as another line.
  bool is_standing_by = false;
  /// The copies with which this process no longer exchanges frames: the connection broke, or the
  /// copy lagged by more than its send buffer.
  std::vector<CopyId> lost_copies{};
};

/// When the machine had finished each phase of an epoch.
struct EpochTimes {
  Epoch epoch = 0;
  double planned_s = 0;
  double executed_s = 0;
  double handed_off_s = 0;
};

/// A run has EpochTimes for at most this many epochs, which are evenly spaced.
inline constexpr Epoch kMaxTimedEpochCount = 128;

/// This machine's share of a segment is durable on its disk. All machines report the same sequence
/// of end times.
struct SegmentWritten {
  /// The epochs that contain its start and `end_ns`.
  Epoch first_epoch = 0;
  Epoch end_epoch = 0;
  TimeNs end_ns = 0;
  /// True if it has output of `end_epoch`.
  bool ends_within_epoch = false;
  /// The sum over all machines, modulo 2^64, is Segment::digest.
  std::uint64_t digest = 0;
  /// Hashes of the packets that owners sent, less those that owners received or still hold. The
  /// sum over all machines must be 0 modulo 2^64; otherwise the run fails without a commit.
  std::uint64_t transfer_balance = 0;
  ObjectInfo trace;
  ObjectInfo statistics;
  /// Absent at the end of the run.
  std::optional<ObjectInfo> checkpoint;
  /// Only from a time range: see parallel/worker/state_comparison.h.
  std::uint64_t state_digest = 0;
  std::uint64_t packet_events = 0;
  ExecutionMode mode = ExecutionMode::kPartitioned;
  /// As in a Heartbeat, which a short job may not send in time.
  double planned_s = 0;
  /// When its last epoch had been executed, and when its objects were durable.
  double executed_s = 0;
  double written_s = 0;
  std::vector<EpochTimes> epoch_times;
  /// As in a Heartbeat. MachineRecorder reduces it to the time since the previous segment.
  MachineUsage usage;
  /// Only from the first machine of a job with mirrors and cuts: the wall time that it predicted
  /// for the segment, without MachineJob::pace_factor.
  double predicted_s = 0;
};

/// The generation cannot continue. The workers have been killed.
struct MachineFailed {
  enum class Kind : std::uint8_t {
    /// A worker died, or the machine lacked a resource such as memory. A replay may succeed.
    kCrash,
    /// The connections to all copies of a peer broke, usually because of a failure there.
    kPeerLost,
    kDiskFull,
    /// A replay would fail too: an invalid answer of a scheme, a causality violation.
    kFatal,
  };
  Kind kind = Kind::kFatal;
  std::string message;
  /// A process ended itself, so a replay will probably crash at the same simulated time.
  bool is_repeatable = false;
  /// Where it happened, if the control plane knows that.
  std::string node_name;
  /// The machine to which a connection broke.
  std::optional<std::uint32_t> lost_machine{};
  /// Set by the control plane. The copies of a machine may have differed, which a replay would
  /// hide.
  bool forbids_replay = false;
};

/// A longer MachineFailed::message is cut, since a run's record stores it.
inline constexpr std::size_t kMaxFailureMessageBytes = 4096;

/// The failure that `error` means if it ends a worker or a thread of the machine process.
MachineFailed::Kind classify_exception(const std::exception& error);

using MachineReport = std::variant<WorkersStarted, Heartbeat, SegmentWritten, MachineFailed>;

/// With this line, the control plane asks the first machine to end a segment soon.
inline constexpr std::string_view kCheckpointRequestLine = "checkpoint";

/// After each commit the control plane writes the segment's `end_ns` as a decimal line.
/// Execution blocks while this many reported segments are unacknowledged.
inline constexpr unsigned kMaxUncommittedSegments = 8;
/// A copy is dropped if it has yet to write more than this many committed segments.
inline constexpr unsigned kMaxLagSegments = 32;

void to_json(nlohmann::json& json, const ExecutionOptions& options);
void from_json(const nlohmann::json& json, ExecutionOptions& options);
void to_json(nlohmann::json& json, const MachineInfo& machine);
void from_json(const nlohmann::json& json, MachineInfo& machine);

/// Single-line JSON, without the newline.
std::string encode_machine_job(const MachineJob& job);
MachineJob decode_machine_job(std::string_view line);
std::string encode_machine_report(const MachineReport& report);
MachineReport decode_machine_report(std::string_view line);

}  // namespace orbitwarp
