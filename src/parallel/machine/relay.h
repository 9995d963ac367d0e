#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/affinity.h"
#include "parallel/machine/copy_merger.h"
#include "parallel/machine/frame_queue.h"
#include "parallel/machine/machine_exchange.h"
#include "parallel/machine/peer_mesh.h"
#include "parallel/machine/progress_sender.h"
#include "parallel/sync/frame_assembler.h"
#include "parallel/worker/run_settings.h"
#include "parallel/worker/snapshot_sender.h"

namespace orbitwarp {

/// Connects the workers of one machine to the other machines.
///
/// To a worker, another machine is one more partition. The relay forwards frames in both
/// directions, sends the progress of the local owners to its peers, and publishes each peer's
/// progress on the bus once the frames that preceded it are in the workers' inboxes.
///
/// A peer may have two copies. Both get every frame, and a CopyMerger merges what they send. If
/// this process is the slower copy of its own machine, the relay *holds* the input that is far
/// ahead.
class Relay final : public MessageTransport {
 public:
  Relay(const RunSettings& settings, const MachineBus& bus);

  /// The body of the relay thread.
  [[noreturn]] void forward_frames();

  // For the planner thread.
  /// Must precede the publication of `stage` to the workers.
  void add_stage(Stage stage, const Placement& placement);
  /// Ends the current stage at `cut_ns`. An add_stage must then replace the next stage, before any
  /// machine lets its workers reach the cut.
  void cut_stage(TimeNs cut_ns);
  void send_message(const Frame& frame) override;
  Bytes receive_message(FrameKind kind, Stage stage, MachineIndex sender) override;
  /// The most promises and window reductions sent to one peer since the last call.
  std::uint64_t take_round_count();

  const PeerMesh& get_mesh() const { return mesh_; }

 private:
  struct PeerState {
    ProgressSender sender;
    std::optional<MachineProgress> due_progress;
    std::atomic<std::uint64_t> round_count = 0;
    /// Empty if the peer has one copy.
    std::optional<CopyMerger> merger;
    /// Events, promises and values of reductions.
    FrameQueue held_frames;
    /// Its part of `messages_` and `early_frames_`.
    std::atomic<std::uint64_t> waiting_bytes = 0;
    std::uint64_t reported_held_bytes = 0;
    MachineProgress received_progress;
    std::deque<TimeNs> window_times_ns;
    FrameAssembler message_parts;
  };

  /// Each returns true if there was a frame.
  bool send_frames();
  bool receive_frames(std::chrono::microseconds timeout);
  void adopt_new_stages();
  void send_round(const Frame& frame);
  bool is_far_ahead(const PeerState& peer) const;
  void hold_or_accept_frame(const Frame& frame);
  /// Returns true if there was a frame.
  bool release_held_frames();
  void accept_frame(const Frame& frame);
  void publish_progress(MachineIndex machine);
  void complete_window();

  const RunSettings& settings_;
  const MachineBus& bus_;
  const cpu_set_t machine_cores_ = get_thread_affinity();
  PeerMesh mesh_;
  /// A worker empties its inbox even while it is blocked on the relay's.
  const std::function<void()> make_progress_ = [this] { mesh_.poll({}); };
  SnapshotSender snapshots_;
  std::vector<PeerState> peers_;

  /// The node maps of the latest stages, and the snapshots of stages that have none yet.
  std::map<Stage, NodeMap> node_maps_;
  std::map<Stage, Bytes> early_frames_;
  std::uint64_t sent_window_round_ = 0;
  /// The input from a peer is held once its promise exceeds this.
  Promise max_input_promise_ = std::numeric_limits<Promise>::max();

  /// Guards the members below, and each PeerState::sender.
  std::mutex mutex_;
  std::condition_variable message_received_;
  std::map<Stage, NodeMap> new_node_maps_;
  /// The first cores, which have no pinned owner in the newest stage. 0 if no owner is pinned.
  unsigned free_core_count_ = 0;
  /// By kind, stage and sender, and then in the order of their arrival.
  std::multimap<std::tuple<FrameKind, Stage, MachineIndex>, Bytes> messages_;
};

}  // namespace orbitwarp
