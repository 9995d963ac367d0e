#pragma once

#include <deque>
#include <map>

#include "cluster/rpc/tls_connection.h"

namespace orbitwarp {

/// Makes calls whose responses nobody waits for, on a bounded number of threads. A slow node delays
/// only its own calls. Thread-safe.
class PostQueue {
 public:
  /// Once this many threads exist, only a node without one gets another.
  static constexpr std::size_t kSharedThreadCount = 64;

  /// Returns at once. If `call` throws UnavailableError, the queued calls to `node` are discarded.
  /// Other exceptions are ignored.
  void post_call(const Endpoint& node, std::function<void()> call);

 private:
  struct NodeQueue {
    std::deque<std::function<void()>> calls;
    std::size_t thread_count = 0;
  };

  void run_calls(NodeQueue& queue);

  std::mutex mutex_;
  std::map<Endpoint, NodeQueue> queues_;
  std::size_t thread_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace orbitwarp
