#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/stopwatch.h"
#include "placement/placement.h"
#include "transport/peer_mesh.h"
#include "worker/run_settings.h"
#include "worker/snapshot_sender.h"

namespace orbitwarp {

/// Connects the workers of one machine to the other machines.
///
/// To a worker, another machine is one more partition. The relay forwards frames in both
/// directions, sends the least progress of the local owners to its peers, and publishes each peer's
/// progress on the bus once the frames that preceded it are in the workers' inboxes.
class Relay {
 public:
  Relay(const RunSettings& settings, const MachineBus& bus);

  /// The body of the relay thread.
  [[noreturn]] void forward_frames();

  // For the planner thread.
  /// Must precede the publication of the epoch to the workers.
  void add_epoch(Epoch epoch, const Placement& placement);
  void broadcast(const Frame& frame) const;
  /// Blocks until `count` peers have broadcast such a frame, and returns the payloads.
  std::vector<Bytes> receive_broadcasts(FrameKind kind, Epoch epoch, std::size_t count);
  /// The number of promises and window reductions sent since the last call.
  std::uint64_t take_round_count() { return round_count_.exchange(0); }

  const PeerMesh& get_mesh() const { return mesh_; }

 private:
  /// The payload of a kProgress frame.
  struct Progress {
    Promise promise = -1;
    std::uint64_t handoff_count = 0;

    bool operator==(const Progress&) const = default;
  };

  struct PeerState {
    Progress progress;
    std::deque<TimeNs> window_times_ns;
  };

  bool relay_once(std::chrono::microseconds timeout);
  void adopt_new_epochs();
  void send_to(const MachineSet& machines, Frame frame);
  void send_progress(const Progress& progress);
  void accept_frame(const Frame& frame);
  void dispatch_events(const Frame& frame, const NodeMap& node_map);
  void publish_progress(MachineIndex machine);
  void complete_window();

  const RunSettings& settings_;
  const MachineBus& bus_;
  PeerMesh mesh_;
  SnapshotSender snapshots_;
  Outbox event_outbox_;
  MachineSet other_machines_;
  std::vector<PeerState> peers_;

  /// The placements of the latest epochs, and the frames of epochs that have none yet.
  std::map<Epoch, Placement> placements_;
  std::map<Epoch, Bytes> early_frames_;
  Progress sent_progress_;
  Stopwatch time_since_progress_;
  std::uint64_t sent_window_round_ = 0;
  std::atomic<std::uint64_t> round_count_ = 0;

  std::mutex mutex_;
  std::condition_variable broadcast_received_;
  std::map<Epoch, Placement> new_placements_;
  std::map<std::pair<FrameKind, Epoch>, std::vector<Bytes>> broadcasts_;
};

}  // namespace orbitwarp
