#pragma once

#include <deque>

#include "parallel/sync/frame.h"

namespace orbitwarp {

/// A first-in, first-out queue of frames.
class FrameQueue {
 public:
  bool is_empty() const { return frames_.empty(); }
  std::size_t get_size_bytes() const { return size_bytes_; }

  void push_frame(const Frame& frame) {
    append_frame(frames_.emplace_back(), frame);
    size_bytes_ += frames_.back().size();
  }

  /// Calls `visit(Frame)` for the first frame, and removes it.
  void pop_frame(auto visit) {
    size_bytes_ -= for_each_frame(frames_.front(), visit);
    frames_.pop_front();
  }

 private:
  std::deque<Bytes> frames_;
  std::size_t size_bytes_ = 0;
};

}  // namespace orbitwarp
