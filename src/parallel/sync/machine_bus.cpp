#include "parallel/sync/machine_bus.h"

#include <algorithm>
#include <thread>

#include "base/prefetch.h"
#include "parallel/sync/frame_assembler.h"

namespace orbitwarp {
namespace {

void send_with_backoff(Inbox& inbox, Notifier& notifier, const Frame& frame,
                       const std::function<void()>& make_progress, TimeCategory blocked_category) {
  constexpr std::chrono::microseconds kBackoffStep(50);
  for (auto backoff = kBackoffStep; !inbox.try_send(frame); backoff += kBackoffStep) {
    notifier.wake();
    make_progress();
    const ScopedTimeCategory category(blocked_category);
    const ScopedSleep sleep;
    std::this_thread::sleep_for(backoff);
  }
}

}  // namespace

MachineBus::MachineBus(const MachineLayout& layout, std::size_t inbox_capacity_bytes)
    : layout_(layout),
      ring_worker_count_(std::min(layout.get_worker_count(), kMaxRingWorkers)),
      arena_(
          2 * inbox_capacity_bytes * (layout.get_worker_count() + 3) +
              sizeof(EventRing) * ring_worker_count_ * ring_worker_count_ +
              (sizeof(ThreadTimes) + kCacheLineBytes + sizeof(TimeCounter) * layout.machine_count) *
                  (layout.get_worker_count() + 1),
          Arena::Sharing::kSharedWithChildren),
      progress_(arena_.construct<PartitionProgress>(layout.get_partition_count())),
      activities_(arena_.construct<WorkerActivity>(layout.get_worker_count())),
      thread_times_(arena_.construct<ThreadTimes>(layout.get_worker_count() + 1, arena_,
                                                  layout.machine_count)),
      // A fresh mapping holds zeros, so an unused ring takes no memory.
      rings_(arena_.allocate<EventRing>(std::size_t{ring_worker_count_} * ring_worker_count_)),
      window_(arena_.construct<WindowReduction>(1).data()),
      flush_count_(arena_.construct<std::atomic<std::uint64_t>>(1).data()),
      notifiers_(arena_.construct<Notifier>(layout.get_worker_count() + 3)),
      inboxes_(
          arena_.construct<Inbox>(layout.get_worker_count() + 2, arena_, inbox_capacity_bytes)) {}

void MachineBus::send(PartitionIndex receiver, Frame frame,
                      const std::function<void()>& make_progress) const {
  if (receiver >= layout_.get_worker_count()) frame.machine = receiver - get_receiver(receiver);
  send_with_backoff(get_inbox(receiver), get_notifier(receiver), frame, make_progress,
                    TimeCategory::kSending);
}

void MachineBus::send_all(std::span<AddressedFrame> frames,
                          const std::function<void()>& make_progress) const {
  for (const AddressedFrame& entry : frames) prefetch_for_writing(&get_inbox(entry.receiver));
  for (auto& [receiver, frame, reservation] : frames) {
    frame.machine = receiver - get_receiver(receiver);
    reservation = get_inbox(receiver).try_reserve(frame);
    if (!reservation) break;
  }
  for (const auto& [receiver, frame, reservation] : frames) {
    if (reservation) reservation->write_frame(frame);
  }
  for (const auto& [receiver, frame, reservation] : frames) {
    if (reservation) reservation->commit();
  }
  for (const auto& [receiver, frame, reservation] : frames) {
    if (!reservation) send(receiver, frame, make_progress);
  }
}

void MachineBus::send_to_collector(PartitionIndex worker, Frame frame) const {
  Inbox& inbox = get_collector_inbox();
  frame.sending_worker = worker;
  split_frame(frame, inbox.get_capacity_bytes() / 4, [&](const Frame& part) {
    send_with_backoff(
        inbox, get_collector_notifier(), part, [] {}, TimeCategory::kDisk);
  });
  get_collector_notifier().wake();
}

void MachineBus::notify_all(Topic topic) const {
  for (Notifier& notifier : notifiers_) notifier.notify(topic);
}

Promise MachineBus::get_owner_promise() const {
  Promise promise = std::numeric_limits<Promise>::max();
  for (const PartitionProgress& owner : progress_.first(layout_.owner_count)) {
    promise = std::min(promise, owner.promise.load());
  }
  return promise;
}

Epoch MachineBus::get_owner_handoff_count() const {
  Epoch count = std::numeric_limits<Epoch>::max();
  for (const PartitionProgress& owner : progress_.first(layout_.owner_count)) {
    count = std::min(count, owner.handoff_count.load());
  }
  return count;
}

void MachineBus::publish_handoff(PartitionIndex partition, Epoch handoff_count) const {
  progress_[partition].handoff_count = handoff_count;
  notify_all(get_progress_topic(partition));
}

void MachineBus::publish_window_time(TimeNs global_time_ns) const {
  window_->global_time_ns = global_time_ns;
  ++window_->global_round;
  notify_all(kWindowTopic);
}

}  // namespace orbitwarp
