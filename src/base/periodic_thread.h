#pragma once

#include <string>

#include "base/concurrency.h"

namespace orbitwarp {

/// Calls `step` until it is destroyed: at once, and then after each `interval` or `notify`. It logs
/// the exceptions of `step` under `name`.
class PeriodicThread {
 public:
  using Step = std::function<void(const std::stop_token&)>;

  PeriodicThread(std::string name, Milliseconds interval, Step step);
  void notify() { wakeup_.notify(); }

 private:
  WakeupEvent wakeup_;
  Thread thread_;
};

}  // namespace orbitwarp
