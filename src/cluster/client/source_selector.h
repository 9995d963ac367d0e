#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/protocol/object_download.h"

namespace orbitwarp {

/// Orders the sources of an object by the time that their last failure took. So an unreachable
/// node delays only the first downloads. Thread-safe.
class SourceSelector {
 public:
  /// Calls `download` with one source after another, while it throws UnavailableError.
  void try_sources(const LocatedObject& located,
                   const std::function<void(const LocatedObject&)>& download) {
    if (located.sources.empty()) return download(located);
    std::vector<Endpoint> sources = located.sources;
    {
      const std::scoped_lock lock(mutex_);
      std::ranges::stable_sort(sources, {}, [&](const Endpoint& source) {
        return failure_durations_[{source.host, source.port}];
      });
    }
    for (const Endpoint& source : sources) {
      const SteadyClock::time_point start_time = SteadyClock::now();
      try {
        return download({located.object, {source}});
      } catch (const UnavailableError&) {
        const std::scoped_lock lock(mutex_);
        failure_durations_[{source.host, source.port}] = SteadyClock::now() - start_time;
        if (&source == &sources.back()) throw;
      }
    }
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, std::uint16_t>, SteadyClock::duration> failure_durations_;
};

}  // namespace orbitwarp
