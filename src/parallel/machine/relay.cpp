#include "parallel/machine/relay.h"

#include <sched.h>

#include "base/failpoint.h"
#include "base/stopwatch.h"
#include "parallel/machine/machine_protocol.h"

#include "parallel/sync/factors.h"
#include "base/affinity.h"
namespace orbitwarp {
namespace {

/// The relay polls the workers' progress, so that a worker never makes a system call for it.
constexpr double kMinPollIntervalS = 100e-6;
constexpr double kMaxPollIntervalS = 20e-3;
/// With a core of its own, it polls without sleeping for this long after each frame.
constexpr double kSpinS = 200e-6;
/// The planner is at most this many stages ahead of the slowest local worker.
constexpr std::size_t kMaxLivePlacements = 3;

/// A copy passes its workers the input up to this far beyond the slowest of them. The rest would
/// take eight times the memory as events.
constexpr TimeNs kMaxInputLeadNs = 16 * kMillisecond;
/// The same for the window protocol, which has no promises.
constexpr std::size_t kMaxLeadingWindowCount = 16;
/// A smaller change of the held bytes is not reported.
constexpr std::uint64_t kBacklogResolutionBytes = 256 << 10;

MeshSettings make_mesh_settings(const MachineJob& job) {
  MeshSettings settings{.machines = job.machines,
                        .self = {job.machine_index, job.copy_index},
                        .generation = job.generation,
                        .credentials_directory = job.credentials_directory,
                        .listener_descriptor = kPeerListenerDescriptor};
  settings.max_lag_bytes = read_failpoint_value("max_lag_bytes").value_or(settings.max_lag_bytes);
  return settings;
}

}  // namespace

Relay::Relay(const RunSettings& settings, const MachineBus& bus)
    : settings_(settings),
      bus_(bus),
      mesh_(make_mesh_settings(settings.job)),
      snapshots_(bus, SnapshotSender::Source::kExternal, make_progress_),
      peers_(settings.layout.machine_count) {
  for (MachineIndex machine = 0; machine < peers_.size(); ++machine) {
    const MachineInfo& info = settings.job.machines[machine];
    if (info.mirror) peers_[machine].merger.emplace(info.name + " and " + info.mirror->name);
  }
}

void Relay::add_stage(Stage stage, const Placement& placement) {
  const std::scoped_lock lock(mutex_);
  new_node_maps_.insert_or_assign(stage, placement.node_map);
  if (settings_.job.options.sync == SyncMode::kWindow) return;
  for (MachineIndex machine = 0; machine < peers_.size(); ++machine) {
    const PeerChannel& channel = placement.peers[machine];
    peers_[machine].sender.add_stage(placement.slices, channel.senders,
                                     settings_.get_promise_step_ns(placement, channel));
  }
}

void Relay::cut_stage(TimeNs cut_ns) {
  const std::scoped_lock lock(mutex_);
  for (PeerState& peer : peers_) peer.sender.cut_stage(cut_ns);
}

void Relay::send_message(const Frame& frame) {
  const PartitionIndex partition = settings_.layout.get_machine_partition(frame.machine);
  split_frame(frame, bus_.get_inbox(partition).get_capacity_bytes() / 4,
              [&](const Frame& part) { bus_.send(partition, part, [] {}); });
}

Bytes Relay::receive_message(FrameKind kind, Stage stage, MachineIndex sender) {
  const ScopedTimeCategory category(TimeCategory::kWaitingForMachines);
  const std::tuple key(kind, stage, sender);
  std::unique_lock lock(mutex_);
  message_received_.wait(lock, [&] { return messages_.contains(key); });
  Bytes payload = std::move(messages_.extract(messages_.lower_bound(key)).mapped());
  peers_[sender].waiting_bytes -= payload.size();
  return payload;
}

std::uint64_t Relay::take_round_count() {
  std::uint64_t round_count = 0;
  for (PeerState& peer : peers_) round_count = std::max(round_count, peer.round_count.exchange(0));
  return round_count;
}

void Relay::forward_frames() {
  TimeNs interval = -1;
  Stopwatch interval_time;
  std::string line;
  const double default_spin_s =
      settings_.polls_idle_cores && settings_.layout.owner_count < settings_.core_count ? kSpinS
                                                                                        : 0;
  for (Stopwatch idle_time;;) {
    const TimeNs now_ns = std::max<TimeNs>(get_promised_time_ns(bus_.get_owner_promise()), 0);
    const int level = get_level(now_ns, kRelayWait);
    const double spin_s = level == 0 ? default_spin_s : level == 1 ? 0.1 : 0;
    if (settings_.layout.machine == 0 && now_ns >> kFactorIntervalBits != interval) {
      line += fmt::format(" {}:{:.0f}", interval, 1e6 * interval_time.restart());
      interval = now_ns >> kFactorIntervalBits;
      if (interval % 16 == 0) fmt::print(stderr, "INTERVALS{}\n", std::exchange(line, {}));
    }
    if (send_frames()) idle_time.restart();
    const double idle_s = idle_time.get_elapsed_s();
    const std::chrono::duration<double> timeout(
        idle_s < spin_s ? 0 : std::clamp(idle_s / 32, kMinPollIntervalS, kMaxPollIntervalS));
    if (receive_frames(duration_cast<std::chrono::microseconds>(timeout))) {
      idle_time.restart();
    } else if (idle_s < spin_s) {
      sched_yield();
    }
  }
}

bool Relay::send_frames() {
  // Read before the inbox, so that the frames which these values cover leave ahead of them.
  const std::uint64_t window_round = bus_.get_window().local_round;
  const Stage handoff_count = bus_.get_owner_handoff_count();
  {
    const std::scoped_lock lock(mutex_);
    for (PeerState& peer : peers_)
      peer.due_progress = peer.sender.take_due_progress(bus_, handoff_count);
  }
  const bool ends_window = std::exchange(sent_window_round_, window_round) != window_round;
  const TimeNs window_time_ns = bus_.get_window().local_time_ns;

  bool is_active = ends_window;
  bus_.get_inbox(settings_.layout.get_machine_partition(0)).receive([&](const Frame& frame) {
    // Events are of no use before the promise that covers them, so they wait for it.
    frame.kind == FrameKind::kEncodedEvents ? mesh_.enqueue(frame) : mesh_.send(frame);
    is_active = true;
  });
  settings_.layout.for_each_other_machine([&](std::uint16_t machine) {
    if (const std::optional<MachineProgress>& progress = peers_[machine].due_progress) {
      send_round({FrameKind::kProgress, 0, view_bytes(*progress), machine});
      is_active = true;
    }
    if (ends_window) send_round({FrameKind::kWindowTime, 0, view_bytes(window_time_ns), machine});
  });
  if (ends_window) peers_[settings_.layout.machine].window_times_ns.push_back(window_time_ns);
  complete_window();
  return is_active;
}

void Relay::send_round(const Frame& frame) {
  ++peers_[frame.machine].round_count;
  mesh_.send(frame);
}

bool Relay::receive_frames(std::chrono::microseconds timeout) {
  adopt_new_stages();
  bool is_active = settings_.has_twin && release_held_frames();
  mesh_.poll(is_active ? std::chrono::microseconds() : timeout);
  const CopyMerger::Visit visit = [this](const Frame& frame) { hold_or_accept_frame(frame); };
  mesh_.receive([&](const Frame& frame, std::uint32_t copy_index) {
    std::optional<CopyMerger>& merger = peers_[frame.machine].merger;
    merger ? merger->add_frame(copy_index, frame, visit) : visit(frame);
    is_active = true;
  });
  return is_active;
}

bool Relay::is_far_ahead(const PeerState& peer) const {
  return peer.received_progress.promise > max_input_promise_ ||
         peer.window_times_ns.size() > kMaxLeadingWindowCount;
}

void Relay::hold_or_accept_frame(const Frame& frame) {
  PeerState& peer = peers_[frame.machine];
  const bool may_wait = frame.kind == FrameKind::kEncodedEvents ||
                        frame.kind == FrameKind::kProgress || frame.kind == FrameKind::kWindowTime;
  if (!may_wait || (peer.held_frames.is_empty() && !is_far_ahead(peer))) return accept_frame(frame);
  peer.held_frames.push_frame(frame);
  if (frame.kind != FrameKind::kProgress) return;
  // Some of the peer's workers may be far beyond a boundary before the last one hands off.
  const auto handoff_count = ByteReader(frame.payload).read_value<MachineProgress>().handoff_count;
  if (std::exchange(peer.received_progress.handoff_count, handoff_count) != handoff_count)
    publish_progress(frame.machine);
}

bool Relay::release_held_frames() {
  Promise least_promise = bus_.get_progress(0).promise;
  for (PartitionIndex worker = 1; worker < settings_.layout.get_worker_count(); ++worker)
    least_promise = std::min(least_promise, bus_.get_progress(worker).promise.load());
  max_input_promise_ = make_running_promise(get_promised_time_ns(least_promise) + kMaxInputLeadNs);
  bool is_active = false;
  settings_.layout.for_each_other_machine([&](std::uint16_t machine) {
    PeerState& peer = peers_[machine];
    for (; !peer.held_frames.is_empty() && !is_far_ahead(peer); is_active = true)
      peer.held_frames.pop_frame([this](const Frame& frame) { accept_frame(frame); });
    const std::uint64_t held_bytes =
        (peer.held_frames.get_size_bytes() + peer.waiting_bytes) & -kBacklogResolutionBytes;
    if (std::exchange(peer.reported_held_bytes, held_bytes) != held_bytes)
      mesh_.enqueue({FrameKind::kBacklog, 0, view_bytes(held_bytes), machine});
  });
  return is_active;
}

void Relay::adopt_new_stages() {
  {
    const std::scoped_lock lock(mutex_);
    if (new_node_maps_.empty()) return;
    new_node_maps_.merge(node_maps_);
    node_maps_ = std::exchange(new_node_maps_, {});
  }
  for (const auto& [stage, frames] : std::exchange(early_frames_, {})) {
    for_each_frame(frames, [this](const Frame& frame) {
      peers_[frame.machine].waiting_bytes -= frame.payload.size();
      accept_frame(frame);
    });
  }
  while (node_maps_.size() > kMaxLivePlacements) node_maps_.erase(node_maps_.begin());
  settings_.layout.for_each_other_machine(
      [this](MachineIndex machine) { publish_progress(machine); });
}

void Relay::accept_frame(const Frame& frame) {
  ByteReader payload(frame.payload);
  if (frame.kind == FrameKind::kEncodedEvents) {
    if (frame.receiving_worker >= settings_.layout.get_worker_count())
      throw Error("a frame names unknown worker {}", frame.receiving_worker);
    bus_.send(frame.receiving_worker, frame, make_progress_);
  } else if (frame.kind == FrameKind::kSnapshots) {
    const auto node_map = node_maps_.find(frame.stage);
    if (node_map == node_maps_.end()) {
      peers_[frame.machine].waiting_bytes += frame.payload.size();
      return append_frame(early_frames_[frame.stage], frame);
    }
    snapshots_.send_records(frame.stage, node_map->second, frame.payload);
  } else if (frame.kind == FrameKind::kProgress) {
    MachineProgress& progress = peers_[frame.machine].received_progress;
    const std::uint64_t handoff_count = progress.handoff_count;
    progress = payload.read_value<MachineProgress>();
    progress.handoff_count = std::max(progress.handoff_count, handoff_count);
    publish_progress(frame.machine);
  } else if (frame.kind == FrameKind::kWindowTime) {
    peers_[frame.machine].window_times_ns.push_back(payload.read_value<TimeNs>());
  } else {
    peers_[frame.machine].message_parts.add_frame(frame, [this](const Frame& message) {
      const std::scoped_lock lock(mutex_);
      messages_.emplace(std::tuple(message.kind, message.stage, message.machine), message.payload);
      peers_[message.machine].waiting_bytes += message.payload.size();
      message_received_.notify_all();
    });
  }
}

void Relay::publish_progress(MachineIndex machine) {
  if (node_maps_.empty()) return;
  const MachineProgress& progress = peers_[machine].received_progress;
  const PartitionIndex partition = settings_.layout.get_machine_partition(machine);
  bus_.get_progress(partition).promise = progress.promise;
  if (progress.flush_count > bus_.get_flush_count()) {
    bus_.get_flush_count() = progress.flush_count;
    for (PartitionIndex owner = 0; owner < settings_.layout.owner_count; ++owner)
      bus_.get_notifier(owner).wake();
  }
  // The snapshots of later stages are still in `early_frames_`, so the count must not cover them.
  bus_.publish_handoff(
      partition, std::min<std::uint64_t>(progress.handoff_count, node_maps_.rbegin()->first + 1));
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
