#pragma once

#include <algorithm>
#include <cmath>

#include "model/scenario/queue_settings.h"

namespace orbitwarp {

/// The controller of RFC 8289, section 5, which judges each packet that leaves a FIFO. Checkpoints
/// have this layout.
class Codel {
 public:
  /// Returns true if the packet must be dropped, or marked if `is_markable`. After a drop, the next
  /// call must judge the next packet at the same time. `remaining_bytes` follow the packet.
  bool judge_packet(const QueueSettings& settings, TimeNs now_ns, TimeNs sojourn_ns,
                    std::int32_t size_bytes, std::int64_t remaining_bytes, bool is_markable) {
    if (sojourn_ns < settings.target_ns || remaining_bytes <= std::max(kMinMtuBytes, size_bytes)) {
      droppable_ns_ = 0;
      mode_ = mode_ == Mode::kAfterFirstDrop ? Mode::kDropping : Mode::kWatching;
      return false;
    }
    if (droppable_ns_ == 0) droppable_ns_ = now_ns + settings.interval_ns;
    if (now_ns < droppable_ns_) {
      mode_ = Mode::kWatching;
      return false;
    }
    const Mode previous_mode = mode_;
    mode_ = Mode::kDropping;
    switch (previous_mode) {
      case Mode::kWatching:
        first_count_ = count_ = has_history(settings, now_ns) ? count_ - first_count_ : 1;
        next_drop_ns_ = now_ns + get_spacing_ns(settings);
        if (!is_markable) mode_ = Mode::kAfterFirstDrop;
        return true;
      case Mode::kAfterFirstDrop:
        return false;
      case Mode::kAfterLaterDrop:
        next_drop_ns_ += get_spacing_ns(settings);
        break;
      case Mode::kDropping:
        break;
    }
    if (now_ns < next_drop_ns_) return false;
    ++count_;
    if (is_markable) {
      next_drop_ns_ += get_spacing_ns(settings);
    } else {
      mode_ = Mode::kAfterLaterDrop;
    }
    return true;
  }

  /// The link could have sent a packet, but the FIFO had none.
  void handle_empty_queue() {
    droppable_ns_ = 0;
    mode_ = Mode::kWatching;
  }

  /// After handle_empty_queue: false if the controller acts like a new one from `now_ns` on.
  bool has_history(const QueueSettings& settings, TimeNs now_ns) const {
    constexpr int kHistoryIntervals = 16;
    return count_ - first_count_ > 1 &&
           now_ns - next_drop_ns_ < kHistoryIntervals * settings.interval_ns;
  }

 private:
  static constexpr std::int32_t kMinMtuBytes = 1500;

  /// The last two occur only between a drop and the next packet.
  enum class Mode : std::uint8_t { kWatching, kDropping, kAfterFirstDrop, kAfterLaterDrop };

  /// The control law.
  TimeNs get_spacing_ns(const QueueSettings& settings) const {
    return static_cast<TimeNs>(static_cast<double>(settings.interval_ns) / std::sqrt(count_));
  }

  /// One interval after the sojourn time rose to the target, or 0 while it is below.
  TimeNs droppable_ns_ = 0;
  TimeNs next_drop_ns_ = 0;
  /// Sets the drop rate.
  std::uint64_t count_ = 0;
  /// `count_` at the start of the last dropping state.
  std::uint64_t first_count_ : 56 = 0;
  Mode mode_ : 8 = Mode::kWatching;
};

}  // namespace orbitwarp
