// Sends a request to whichever etcd member answers first.
#pragma once

#include <atomic>
#include <future>
#include <map>

#include "cluster/metadata/client/etcd_gateway.h"

namespace orbitwarp {

/// Thread-safe. Destruction waits for the attempts that a call has left behind.
class EtcdFailover {
 public:
  struct Result {
    /// The answer, or else the last failure. Never kRejected, which throws.
    EtcdReply reply;
    bool has_unknown_attempt = false;
  };

  explicit EtcdFailover(EtcdGateway& gateway) : gateway_(gateway) {}
  ~EtcdFailover();

  /// Tries the members in turn until one answers or the call times out. If `is_idempotent`, an
  /// attempt that is late is *hedged*: the next one starts beside it. Otherwise the call ends with
  /// the first attempt whose outcome is unknown. While etcd starts, or has long been silent, a
  /// hedge goes only to a member for which no call has a pending attempt.
  Result post_request(const std::vector<MemberAddress>& members, const std::string& method,
                      const nlohmann::json& request, bool is_idempotent);

 private:
  void start_attempt(std::size_t member_index, std::function<void()> attempt);
  bool has_pending_attempt(std::size_t member_index);

  EtcdGateway& gateway_;
  /// The index of the member that answered last.
  std::atomic<std::size_t> preferred_index_ = 0;
  /// A moving average, which extends the timeouts under load. It also delays hedging, since a
  /// further attempt adds to that load.
  std::atomic<std::chrono::milliseconds> answer_time_{};
  /// Until then, a recent answer lets a call hedge to members that have pending attempts.
  std::atomic<std::chrono::steady_clock::time_point> responsive_until_time_{};
  std::mutex mutex_;
  /// By member index.
  std::multimap<std::size_t, std::future<void>> attempts_;
};

}  // namespace orbitwarp
