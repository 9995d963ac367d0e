#include "base/periodic_thread.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace orbitwarp {

PeriodicThread::PeriodicThread(std::string name, Milliseconds interval, Step step)
    : thread_([this, name = std::move(name), interval,
               step = std::move(step)](const std::stop_token& stop_token) {
        std::string last_error;
        do {
          try {
            step(stop_token);
            last_error.clear();
          } catch (const std::exception& error) {
            if (std::exchange(last_error, error.what()) != error.what())
              spdlog::warn("{}: {}", name, last_error);
          }
        } while (wakeup_.wait_for(stop_token, interval));
      }) {}

}  // namespace orbitwarp
