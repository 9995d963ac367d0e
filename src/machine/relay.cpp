#include "machine/relay.h"

#include "engine/event_codec.h"
#include "machine/machine_protocol.h"

namespace orbitwarp {
namespace {

/// The relay polls the workers' progress, so that a worker never makes a system call for it.
constexpr double kMinPollIntervalS = 100e-6;
constexpr double kMaxPollIntervalS = 20e-3;
/// Promises leave in steps of this share of the lookahead. Smaller steps cost frames, and larger
/// ones lookahead.
constexpr TimeNs kPromisesPerLookahead = 4;
constexpr double kMaxPromiseDelayS = 5e-3;
/// The planner is at most this many epochs ahead of the slowest local worker.
constexpr std::size_t kMaxLivePlacements = 3;

MeshSettings make_mesh_settings(const MachineJob& job) {
  MeshSettings settings{.machine = job.machine_index,
                        .generation = job.generation,
                        .credentials_directory = job.credentials_directory,
                        .listener_descriptor = kPeerListenerDescriptor};
  for (const MachineInfo& machine : job.machines) {
    settings.machines.push_back({machine.name, machine.host, machine.port});
  }
  return settings;
}

}  // namespace

Relay::Relay(const RunSettings& settings, const MachineBus& bus)
    : settings_(settings),
      bus_(bus),
      mesh_(make_mesh_settings(settings.job)),
      // A worker empties its inbox even while it is blocked on the relay's.
      snapshots_(bus, SnapshotSender::Source::kExternal, [this] { mesh_.poll({}); }),
      event_outbox_(settings.layout.get_worker_count()),
      other_machines_(settings.layout.get_other_machines()),
      peers_(settings.layout.machine_count) {}

void Relay::add_epoch(Epoch epoch, const Placement& placement) {
  const std::scoped_lock lock(mutex_);
  new_placements_.emplace(epoch, placement);
}

void Relay::broadcast(const Frame& frame) const {
  for (MachineIndex machine = 0; machine < peers_.size(); ++machine) {
    if (other_machines_[machine])
      bus_.send(settings_.layout.get_machine_partition(machine), frame, [] {});
  }
}

std::vector<Bytes> Relay::receive_broadcasts(FrameKind kind, Epoch epoch, std::size_t count) {
  const std::pair key(kind, epoch);
  std::unique_lock lock(mutex_);
  broadcast_received_.wait(lock, [&] { return broadcasts_[key].size() == count; });
  return std::move(broadcasts_.extract(key).mapped());
}

void Relay::forward_frames() {
  for (Stopwatch idle_time;;) {
    const std::chrono::duration<double> timeout(
        std::clamp(idle_time.get_elapsed_s() / 32, kMinPollIntervalS, kMaxPollIntervalS));
    if (relay_once(duration_cast<std::chrono::microseconds>(timeout))) idle_time.restart();
  }
}

/// Returns true if a frame was sent or received.
bool Relay::relay_once(std::chrono::microseconds timeout) {
  // Read before the inbox, so that the frames which these values cover leave ahead of them.
  const std::uint64_t window_round = bus_.get_window().local_round;
  const Epoch handoff_count = bus_.get_owner_handoff_count();
  const Progress progress{bus_.get_owner_promise(), handoff_count};
  adopt_new_epochs();

  const Progress previously_sent = sent_progress_;
  bool is_active = window_round != sent_window_round_;
  bus_.get_inbox(settings_.layout.get_machine_partition(0)).receive([&](const Frame& frame) {
    mesh_.send(frame);
    is_active = true;
  });
  send_progress(progress);
  if (std::exchange(sent_window_round_, window_round) != window_round) {
    const TimeNs local_time_ns = bus_.get_window().local_time_ns;
    peers_[settings_.layout.machine].window_times_ns.push_back(local_time_ns);
    send_to(other_machines_, {FrameKind::kWindowTime, 0, view_bytes(local_time_ns)});
  }
  complete_window();

  mesh_.poll(timeout);
  mesh_.receive([&](const Frame& frame) {
    accept_frame(frame);
    is_active = true;
  });
  return is_active || sent_progress_ != previously_sent;
}

void Relay::adopt_new_epochs() {
  {
    const std::scoped_lock lock(mutex_);
    if (new_placements_.empty()) return;
    placements_.merge(new_placements_);
  }
  for (const auto& [epoch, frames] : std::exchange(early_frames_, {})) {
    for_each_frame(frames, [this](const Frame& frame) { accept_frame(frame); });
  }
  while (placements_.size() > kMaxLivePlacements) placements_.erase(placements_.begin());
  for (MachineIndex machine = 0; machine < peers_.size(); ++machine) {
    if (other_machines_[machine]) publish_progress(machine);
  }
}

void Relay::send_to(const MachineSet& machines, Frame frame) {
  ++round_count_;
  for (std::size_t machine = 0; machine < peers_.size(); ++machine) {
    frame.machine = machine;
    if (machines[machine]) mesh_.send(frame);
  }
}

void Relay::send_progress(const Progress& progress) {
  if (progress == sent_progress_) return;
  const TimeNs sent_ns = get_promised_time_ns(sent_progress_.promise);
  const TimeNs promised_ns = get_promised_time_ns(progress.promise);
  // A step within one epoch concerns only the machines that depend on this one. A step across a
  // boundary goes to all.
  MachineSet receivers = other_machines_;
  for (const auto& [epoch, placement] : placements_) {
    const bool is_within_epoch =
        progress.handoff_count == sent_progress_.handoff_count &&
        sent_progress_.promise >= make_running_promise(placement.slices.get_start_ns()) &&
        promised_ns < placement.slices.get_end_ns();
    if (!is_within_epoch) continue;
    receivers = placement.dependent_machines;
    const bool is_due =
        promised_ns - sent_ns >= placement.machine_lookahead_ns / kPromisesPerLookahead ||
        time_since_progress_.get_elapsed_s() >= kMaxPromiseDelayS;
    if (settings_.job.options.sync == SyncMode::kWindow || receivers.none() || !is_due) return;
  }
  send_to(receivers, {FrameKind::kProgress, 0, view_bytes(progress)});
  sent_progress_ = progress;
  time_since_progress_.restart();
}

void Relay::accept_frame(const Frame& frame) {
  ByteReader payload(frame.payload);
  if (frame.kind == FrameKind::kEvents || frame.kind == FrameKind::kSnapshots) {
    const auto placement = placements_.find(frame.epoch);
    if (placement == placements_.end()) return append_frame(early_frames_[frame.epoch], frame);
    if (frame.kind == FrameKind::kEvents) return dispatch_events(frame, placement->second.node_map);
    snapshots_.send_records(frame.epoch, placement->second.node_map, frame.payload);
  } else if (frame.kind == FrameKind::kProgress) {
    peers_[frame.machine].progress = payload.read_value<Progress>();
    publish_progress(frame.machine);
  } else if (frame.kind == FrameKind::kWindowTime) {
    peers_[frame.machine].window_times_ns.push_back(payload.read_value<TimeNs>());
  } else {
    const std::scoped_lock lock(mutex_);
    broadcasts_[{frame.kind, frame.epoch}].emplace_back(frame.payload);
    broadcast_received_.notify_all();
  }
}

void Relay::dispatch_events(const Frame& frame, const NodeMap& node_map) {
  unpack_arrivals(frame.payload, [&](const Event& event) {
    if (event.node >= node_map.host_routers.size())
      throw Error("a frame names unknown node {}", NodeId{event.node});
    event_outbox_.add(node_map.get_workers(event.node).front(), view_bytes(event));
  });
  event_outbox_.flush([&](PartitionIndex worker, ByteView events) {
    bus_.send(worker, {frame.kind, frame.epoch, events}, [this] { mesh_.poll({}); });
  });
}

void Relay::publish_progress(MachineIndex machine) {
  if (placements_.empty()) return;
  // Frames of later epochs are still in `early_frames_`, so the progress must not cover them.
  const auto& [last_epoch, last_placement] = *placements_.rbegin();
  const Progress& progress = peers_[machine].progress;
  const PartitionIndex partition = settings_.layout.get_machine_partition(machine);
  bus_.get_progress(partition).promise =
      std::min(progress.promise, make_finished_promise(last_placement.slices.get_end_ns()));
  bus_.publish_handoff(partition, std::min<std::uint64_t>(progress.handoff_count, last_epoch + 1));
}

void Relay::complete_window() {
  TimeNs global_time_ns = kInfiniteTime;
  for (const PeerState& peer : peers_) {
    if (peer.window_times_ns.empty()) return;
    global_time_ns = std::min(global_time_ns, peer.window_times_ns.front());
  }
  for (PeerState& peer : peers_) peer.window_times_ns.pop_front();
  bus_.publish_window_time(global_time_ns);
}

}  // namespace orbitwarp
