#pragma once

#include "orbitwarp/loss_based_control.h"

namespace orbitwarp {

/// RFC 5681: congestion halves the window, and each window of deliveries adds one segment.
class NewReno final : public LossBasedControl {
 private:
  std::int32_t handle_congestion(TimeNs /*now_ns*/, CongestionSignal /*signal*/) override {
    return window_ / 2;
  }
  std::int32_t avoid_congestion(TimeNs /*now_ns*/, std::int32_t /*segment_count*/) override {
    return window_;
  }
};

}  // namespace orbitwarp
