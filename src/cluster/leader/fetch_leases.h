#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/concurrency.h"
#include "base/storage/manifest.h"

namespace orbitwarp {

/// The objects that a fetch is about to read, and that commits therefore remove later than usual.
/// Thread-safe.
class FetchLeases {
 public:
  /// Longer than a client waits for an unreachable or suspended source.
  static constexpr Milliseconds kLeaseDuration = 15s;

  void add_leases(const std::vector<ObjectInfo>& objects) {
    const SteadyClock::time_point now = SteadyClock::now();
    const std::scoped_lock lock(mutex_);
    std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
    for (const ObjectInfo& object : objects) expiry_times_[object.name] = now + kLeaseDuration;
  }

  bool is_leased(const ObjectInfo& object) const {
    const SteadyClock::time_point now = SteadyClock::now();
    const std::scoped_lock lock(mutex_);
    const auto entry = expiry_times_.find(object.name);
    return entry != expiry_times_.end() && entry->second > now;
  }

 private:
  mutable std::mutex mutex_;
  /// By the object's name, whose nonce makes it unique among all runs.
  std::map<std::string, SteadyClock::time_point> expiry_times_;
};

}  // namespace orbitwarp
