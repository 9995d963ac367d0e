#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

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
class Relay final : public MessageTransport {
 public:
  Relay(const RunSettings& settings, const MachineBus& bus);

  /// The body of the relay thread.
  [[noreturn]] void forward_frames();

  // For the planner thread.
  /// Must precede the publication of the stage `epoch` to the workers.
  void add_epoch(Epoch epoch, const Placement& placement);
  /// Ends the current stage at `cut_ns`. An add_epoch must then replace the next stage, before any
  /// machine lets its workers reach the cut.
  void cut_epoch(TimeNs cut_ns);
  void send_message(const Frame& frame) override;
  Bytes receive_message(FrameKind kind, Epoch epoch, MachineIndex sender) override;
  /// The most promises and window reductions sent to one peer since the last call.
  std::uint64_t take_round_count();

  const PeerMesh& get_mesh() const { return mesh_; }

 private:
  struct PeerState {
    ProgressSender sender;
    std::optional<MachineProgress> due_progress;
    std::atomic<std::uint64_t> round_count = 0;
    MachineProgress received_progress;
    std::deque<TimeNs> window_times_ns;
    FrameAssembler message_parts;
  };

  /// Each returns true if there was a frame.
  bool send_frames();
  bool receive_frames(std::chrono::microseconds timeout);
  void adopt_new_epochs();
  void send_round(const Frame& frame);
  void accept_frame(const Frame& frame);
  void publish_progress(MachineIndex machine);
  void complete_window();

  const RunSettings& settings_;
  const MachineBus& bus_;
  PeerMesh mesh_;
  /// A worker empties its inbox even while it is blocked on the relay's.
  const std::function<void()> make_progress_ = [this] { mesh_.poll({}); };
  SnapshotSender snapshots_;
  std::vector<PeerState> peers_;

  /// The node maps of the latest epochs, and the snapshots of epochs that have none yet.
  std::map<Epoch, NodeMap> node_maps_;
  std::map<Epoch, Bytes> early_frames_;
  std::uint64_t sent_window_round_ = 0;

  /// Guards the members below, and each PeerState::sender.
  std::mutex mutex_;
  std::condition_variable message_received_;
  std::map<Epoch, NodeMap> new_node_maps_;
  /// By kind, epoch and sender, and then in the order of their arrival.
  std::multimap<std::tuple<FrameKind, Epoch, MachineIndex>, Bytes> messages_;
};

}  // namespace orbitwarp
