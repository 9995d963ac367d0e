// The shared memory through which the processes of one machine communicate.
#pragma once

#include <atomic>
#include <span>

#include "engine/core/event.h"
#include "parallel/placement/node_map.h"
#include "parallel/sync/inbox.h"
#include "parallel/sync/notifier.h"
#include "parallel/sync/thread_timer.h"

namespace orbitwarp {

/// A position in simulated time that never decreases, across stages too.
///
/// `running(t)` promises that all further events of the current stage are sent at or after `t`.
/// `finished(boundary)` promises no more events of the stage that ends there, and nothing about the
/// next one, which starts by sending the packets that were queued across the boundary.
using Promise = std::int64_t;
constexpr Promise make_running_promise(TimeNs time_ns) { return 2 * time_ns + 1; }
constexpr Promise make_finished_promise(TimeNs boundary_ns) { return 2 * boundary_ns; }
constexpr TimeNs get_promised_time_ns(Promise promise) { return promise / 2; }

/// The last workers of a machine, which include its replicas, have an EventRing to each other.
inline constexpr std::uint32_t kMaxRingWorkers = 32;

/// A queue with one sender and one receiver.
struct EventRing {
  static constexpr std::size_t kCapacity = 128;

  std::array<Event, kCapacity> events;
  std::atomic<std::uint8_t> read_position;
};

/// What a partition publishes, always after it has sent the frames that the value covers.
struct alignas(kCacheLineBytes) PartitionProgress {
  std::atomic<Promise> promise = -1;
  /// A worker's promise to other machines, whose events it may send later than local ones.
  std::atomic<Promise> exported_promise = -1;
  /// The number of stages from 0 whose starting snapshots the partition has sent.
  std::atomic<Epoch> handoff_count = 0;
  /// The number of stages from 0 whose routes a worker no longer reads, and whose totals it has
  /// written to the EpochContext.
  std::atomic<Epoch> executed_count = 0;
  /// For progress reports only.
  std::atomic<std::uint64_t> packet_events = 0;
  /// By get_ring_index of the receiver: the write position of the partition's EventRing.
  std::array<std::atomic<std::uint8_t>, kMaxRingWorkers> ring_positions{};
};

/// What a worker publishes for parallel/sync/idle_detection.h. The frames are those of events
/// between local workers. Each event in an EventRing counts as one.
struct alignas(kCacheLineBytes) WorkerActivity {
  std::atomic<TimeNs> next_event_ns = 0;
  std::atomic<std::uint64_t> received_frame_count = 0;
  /// Increases before the frames are sent.
  std::atomic<std::uint64_t> sent_frame_count = 0;
};

constexpr Topic get_progress_topic(PartitionIndex partition) { return partition + 4; }
inline constexpr Topic kWindowTopic = 1;
inline constexpr Topic kPlanTopic = 2;
inline constexpr Topic kCollectorTopic = 3;

/// The state of the window protocol's reduction.
struct WindowReduction {
  alignas(kCacheLineBytes) std::atomic<TimeNs> partial_time_ns = kInfiniteTime;
  std::atomic<std::uint32_t> arrived_count = 0;
  /// The minimum over this machine's workers, valid once `local_round` has advanced.
  alignas(kCacheLineBytes) std::atomic<TimeNs> local_time_ns = 0;
  std::atomic<std::uint64_t> local_round = 0;
  /// The minimum over all machines, valid once `global_round` has advanced.
  alignas(kCacheLineBytes) std::atomic<TimeNs> global_time_ns = 0;
  std::atomic<std::uint64_t> global_round = 0;
};

/// Constructed before the workers are forked.
class MachineBus {
 public:
  /// The capacity is address space; only the high-water mark of an inbox uses memory.
  MachineBus(const MachineLayout& layout, std::size_t inbox_capacity_bytes);

  const MachineLayout& get_layout() const { return layout_; }
  PartitionProgress& get_progress(PartitionIndex partition) const { return progress_[partition]; }
  WorkerActivity& get_activity(PartitionIndex worker) const { return activities_[worker]; }
  ThreadTimes& get_worker_times(PartitionIndex worker) const { return thread_times_[worker]; }
  ThreadTimes& get_planner_times() const { return thread_times_.back(); }
  WindowReduction& get_window() const { return *window_; }
  /// A worker increments this to make all workers encode their buffered rows.
  std::atomic<std::uint64_t>& get_flush_count() const { return *flush_count_; }

  /// Below kMaxRingWorkers exactly for the workers that have rings.
  std::uint32_t get_ring_index(PartitionIndex partition) const {
    return layout_.get_worker_count() - 1 - partition;
  }
  bool has_ring(PartitionIndex sender, PartitionIndex receiver) const {
    return std::max(get_ring_index(sender), get_ring_index(receiver)) < ring_worker_count_;
  }
  EventRing& get_ring(PartitionIndex sender, PartitionIndex receiver) const {
    return rings_[get_ring_index(sender) * ring_worker_count_ + get_ring_index(receiver)];
  }

  /// The inbox of a worker or, for a machine, that of the relay which forwards frames to it.
  Inbox& get_inbox(PartitionIndex partition) const { return inboxes_[get_receiver(partition)]; }
  Notifier& get_notifier(PartitionIndex partition) const {
    return notifiers_[get_receiver(partition)];
  }

  /// Queues `frame` for a worker or a machine, without waking it. While the inbox is full, calls
  /// `make_progress`, which must empty the caller's own inbox: the receiver may be blocked on it.
  void send(PartitionIndex receiver, Frame frame, const std::function<void()>& make_progress) const;

  struct AddressedFrame {
    PartitionIndex receiver;
    Frame frame;
    std::optional<Inbox::Reservation> reservation;
  };
  /// Does what `send` does for each of `frames`, with overlapping cache misses.
  void send_all(std::span<AddressedFrame> frames, const std::function<void()>& make_progress) const;

  /// The collector of the machine process receives the output of the workers, through a
  /// FrameAssembler. A payload of more than a quarter of an inbox travels in parts, during which
  /// `worker` may send no other.
  void send_to_collector(PartitionIndex worker, Frame frame) const;
  Inbox& get_collector_inbox() const { return inboxes_.back(); }
  Notifier& get_collector_notifier() const { return notifiers_[inboxes_.size() - 1]; }
  Notifier& get_planner_notifier() const { return notifiers_.back(); }

  /// Wakes every thread of the machine that sleeps on `topic`.
  void notify_all(Topic topic) const;

  /// The least promise and the least hand-off count of the owner workers.
  Promise get_owner_promise() const;
  Epoch get_owner_handoff_count() const;

  void publish_handoff(PartitionIndex partition, Epoch handoff_count) const;

  /// Ends a round of the window protocol.
  void publish_window_time(TimeNs global_time_ns) const;

 private:
  std::size_t get_receiver(PartitionIndex partition) const {
    return std::min(partition, layout_.get_worker_count());
  }

  MachineLayout layout_;
  std::uint32_t ring_worker_count_;
  Arena arena_;
  std::span<PartitionProgress> progress_;
  std::span<WorkerActivity> activities_;
  /// The times of the workers and the planner.
  std::span<ThreadTimes> thread_times_;
  std::span<EventRing> rings_;
  WindowReduction* window_;
  std::atomic<std::uint64_t>* flush_count_;
  /// Of the workers, the relay, the collector and the planner.
  std::span<Notifier> notifiers_;
  /// Of the workers, the relay and the collector.
  std::span<Inbox> inboxes_;
};

}  // namespace orbitwarp
