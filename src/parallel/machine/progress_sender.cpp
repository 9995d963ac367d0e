#include "parallel/machine/progress_sender.h"

#include "parallel/sync/factors.h"
#include "base/affinity.h"
namespace orbitwarp {

void ProgressSender::add_stage(const SliceGrid& slices, std::span<const PartitionIndex> senders,
                               TimeNs step_ns) {
  if (senders.empty()) return;
  channels_.push_back(
      {slices.get_start_ns(), slices.get_end_ns(), step_ns, {senders.begin(), senders.end()}});
}

void ProgressSender::cut_stage(TimeNs cut_ns) {
  std::erase_if(channels_, [&](const StageChannel& channel) { return channel.start_ns > cut_ns; });
  if (!channels_.empty()) channels_.back().end_ns = std::min(channels_.back().end_ns, cut_ns);
}

std::optional<MachineProgress> ProgressSender::take_due_progress(const MachineBus& bus,
                                                                 Stage handoff_count) {
  bool is_due = std::exchange(sent_.handoff_count, handoff_count) != handoff_count;
  if (!channels_.empty()) {
    const std::uint64_t flush_count = bus.get_flush_count();
    is_due |= std::exchange(sent_.flush_count, flush_count) != flush_count;
    const StageChannel& channel = channels_.front();
    const Promise last_promise = make_finished_promise(channel.end_ns);
    const int level = get_level(get_promised_time_ns(sent_.promise), kPromiseStep);
    const TimeNs due_ns = get_promised_time_ns(sent_.promise) + (level == 0 ? channel.step_ns : level == 1 ? channel.step_ns / 4 : 2 * channel.step_ns);
    const bool has_started = sent_.promise >= make_running_promise(channel.start_ns);
    const Promise due_promise =
        std::min(make_running_promise(has_started ? due_ns : channel.start_ns), last_promise);
    Promise promise = last_promise;
    for (const PartitionIndex sender : channel.senders) {
      promise = std::min(promise, bus.get_progress(sender).exported_promise.load());
      if (promise < due_promise) break;
    }
    if (promise >= due_promise) {
      sent_.promise = promise;
      is_due = true;
    }
    if (promise == last_promise) channels_.pop_front();
  }
  return is_due ? std::optional(sent_) : std::nullopt;
}

}  // namespace orbitwarp
