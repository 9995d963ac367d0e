#include "cluster/metadata/client/etcd_failover.h"

#include <condition_variable>
#include <deque>

#include "base/errors.h"
#include "base/thread_cache.h"

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;
using Status = EtcdReply::Status;

// Between these limits, the timeouts and the hedge delay are a multiple of the recent answer times.
constexpr int kAnswerTimeFactor = 4;
constexpr milliseconds kMinCallTimeout = 5s;
constexpr milliseconds kMaxCallTimeout = 15s;
/// Of the only attempt of a request that is not idempotent.
constexpr milliseconds kMinAttemptTimeout = 1600ms;
constexpr milliseconds kMaxHedgeDelay = 1600ms;
/// etcd does not repeat a proposal that it has forwarded to a leader that is then replaced.
constexpr milliseconds kMinHedgeDelay = 150ms;
/// After each round over members that have all refused.
constexpr milliseconds kRetryInterval = 50ms;

struct EndedAttempt {
  std::size_t member_index = 0;
  milliseconds duration{};
  EtcdReply reply;
  std::exception_ptr exception;
};

EndedAttempt run_attempt(EtcdGateway& gateway, const MemberAddress& member,
                         const std::string& method, const nlohmann::json& request,
                         milliseconds timeout) {
  const Clock::time_point start_time = Clock::now();
  EndedAttempt attempt;
  try {
    attempt.reply = gateway.post_request(member, method, request, timeout);
  } catch (...) {
    attempt.exception = std::current_exception();
  }
  attempt.duration = std::chrono::ceil<milliseconds>(Clock::now() - start_time);
  return attempt;
}

bool has_ended(const std::future<void>& attempt) {
  return attempt.wait_for(0s) == std::future_status::ready;
}

class AttemptQueue {
 public:
  void push_attempt(EndedAttempt attempt) {
    const std::lock_guard lock(mutex_);
    attempts_.push_back(std::move(attempt));
    attempt_ended_.notify_one();
  }

  std::optional<EndedAttempt> pop_attempt(Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    if (!attempt_ended_.wait_until(lock, deadline, [&] { return !attempts_.empty(); }))
      return std::nullopt;
    EndedAttempt attempt = std::move(attempts_.front());
    attempts_.pop_front();
    return attempt;
  }

 private:
  std::mutex mutex_;
  std::condition_variable attempt_ended_;
  std::deque<EndedAttempt> attempts_;
};

}  // namespace

EtcdFailover::~EtcdFailover() {
  for (const auto& [member_index, attempt] : attempts_) attempt.wait();
}

EtcdFailover::Result EtcdFailover::post_request(const std::vector<MemberAddress>& members,
                                                const std::string& method,
                                                const nlohmann::json& request, bool is_idempotent) {
  const auto queue = std::make_shared<AttemptQueue>();
  const std::size_t first_index = preferred_index_;
  const Clock::time_point start_time = Clock::now();
  const milliseconds slow_time = kAnswerTimeFactor * answer_time_.load();
  const milliseconds call_timeout = std::clamp(slow_time, kMinCallTimeout, kMaxCallTimeout);
  const Clock::time_point deadline = start_time + call_timeout;
  // A hedged attempt keeps running, since a slow member would be as slow to answer a new one.
  const milliseconds attempt_timeout =
      is_idempotent ? call_timeout : std::clamp(slow_time, kMinAttemptTimeout, kMaxCallTimeout);
  const milliseconds hedge_delay =
      is_idempotent ? std::clamp(slow_time, kMinHedgeDelay, kMaxHedgeDelay) : call_timeout;
  const bool is_responsive = start_time < responsive_until_time_.load();
  Result result{.reply = {.error_message = "timeout"}};
  std::size_t attempt_count = 0;
  std::size_t pending_count = 0;
  for (Clock::time_point next_time; !result.reply.is_answer() && Clock::now() < deadline;) {
    std::optional<EndedAttempt> ended = queue->pop_attempt(std::min(next_time, deadline));
    if (!ended) {
      if (Clock::now() >= deadline) break;
      const std::size_t index = (first_index + attempt_count++) % members.size();
      next_time =
          Clock::now() + std::max<Clock::duration>(hedge_delay, (Clock::now() - start_time) / 4);
      // A further attempt needs a connection, whose handshakes take CPU time from a starved member.
      if (!is_responsive && pending_count > 0 && has_pending_attempt(index)) continue;
      start_attempt(
          index, [this, queue, index, member = members[index], method, request, attempt_timeout] {
            EndedAttempt attempt = run_attempt(gateway_, member, method, request, attempt_timeout);
            attempt.member_index = index;
            queue->push_attempt(std::move(attempt));
          });
      ++pending_count;
      continue;
    }
    --pending_count;
    if (ended->exception) std::rethrow_exception(ended->exception);
    result.reply = std::move(ended->reply);
    if (result.reply.status == Status::kRejected)
      throw Error("etcd refused {}: {}", method, result.reply.error_message);
    if (result.reply.is_answer()) {
      answer_time_ = (7 * answer_time_.load() + ended->duration) / 8;
      preferred_index_ = ended->member_index;
      responsive_until_time_ = Clock::now() + kMinCallTimeout;
    } else if (result.reply.status == Status::kUnknown) {
      result.has_unknown_attempt = true;
      if (!is_idempotent) break;
    }
    // An attempt that has lasted longer already has its successor.
    if (ended->duration < hedge_delay)
      next_time = Clock::now() + (attempt_count % members.size() == 0 ? kRetryInterval : 0ms);
  }
  result.has_unknown_attempt |= pending_count > 0;
  return result;
}

void EtcdFailover::start_attempt(std::size_t member_index, std::function<void()> attempt) {
  const std::lock_guard lock(mutex_);
  std::erase_if(attempts_, [](const auto& entry) { return has_ended(entry.second); });
  attempts_.emplace(member_index, run_on_cached_thread(std::move(attempt)));
}

bool EtcdFailover::has_pending_attempt(std::size_t member_index) {
  const std::lock_guard lock(mutex_);
  const auto [begin, end] = attempts_.equal_range(member_index);
  return std::any_of(begin, end, [](const auto& entry) { return !has_ended(entry.second); });
}

}  // namespace orbitwarp
