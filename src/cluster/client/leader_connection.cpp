#include "cluster/client/leader_connection.h"

#include <future>
#include <set>
#include <thread>

#include "cluster/client/interrupted_error.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kFailoverTimeout = 30s;
/// A paused node accepts connections, so a short probe precedes each request.
constexpr Milliseconds kFirstProbeTimeout = 500ms;
constexpr Milliseconds kStatusHedgeDelay = 250ms;
constexpr Milliseconds kRetryInterval = 100ms;
constexpr Milliseconds kRetryReportInterval = 5s;
constexpr Milliseconds kInterruptionPollInterval = 100ms;

/// The failed attempts of one operation.
class FailureHistory {
 public:
  explicit FailureHistory(RetryObserver observer = {}) : observer_(std::move(observer)) {}

  /// Throws UnavailableError once failures have lasted longer than a failover. Its message is that
  /// of the last reachable node, if any, since such a node knows the cause.
  void record_failure(const std::string& message, bool is_reachable = true) {
    if (!first_failure_time_) first_failure_time_ = SteadyClock::now();
    if (is_reachable || message_.empty()) message_ = message;
    if (has_elapsed(*first_failure_time_, kFailoverTimeout)) throw UnavailableError("{}", message_);
    if (!observer_ || !has_elapsed(report_time_, kRetryReportInterval)) return;
    report_time_ = SteadyClock::now();
    observer_(message_);
  }

 private:
  const RetryObserver observer_;
  SteadyClock::time_point report_time_ = SteadyClock::now();
  std::optional<SteadyClock::time_point> first_failure_time_;
  std::string message_;
};

/// One request to one node, on a thread of its own. Destruction cancels it.
class NodeCall {
 public:
  NodeCall(RpcClientPool& clients, const MemberAddress& node, const RequestEnvelope& request,
           Milliseconds probe_timeout, WakeupEvent& end_event)
      : client_(clients.get_client(get_endpoint(node))),
        task_(std::bind_front(&NodeCall::call_node, this, node.name, std::cref(request),
                              probe_timeout)),
        thread_([this, &end_event] {
          task_();
          end_event.notify();
        }) {}

  ~NodeCall() {
    for (; !has_ended(); response_.wait_for(1ms)) client_.cancel_calls();
  }

  bool has_ended() const { return response_.wait_for(0s) == std::future_status::ready; }
  /// After the end: whether the node answered the probe.
  bool is_reachable() const { return is_reachable_; }
  /// Rethrows the call's exception.
  const nlohmann::json& get_response() const { return response_.get(); }

 private:
  nlohmann::json call_node(const std::string& name, const RequestEnvelope& request,
                           Milliseconds probe_timeout) {
    const NodeReport report = client_.call_method(DescribeNodeRequest{name}, probe_timeout);
    is_reachable_ = true;
    std::jthread watchdog;
    if (get_max_upload_duration(request) > kHeartbeatTimeout)
      watchdog = std::jthread(std::bind_front(&NodeCall::cancel_if_silent, this, name));
    try {
      return client_.call_envelope(request, 2 * kRequestTimeout + get_max_upload_duration(request));
    } catch (const UnavailableError& error) {
      throw UnavailableError("{} (etcd: {})", error.what(), report.metadata_status);
    }
  }

  /// The timeout of a large upload is too long to detect a lost node.
  void cancel_if_silent(const std::string& name, const std::stop_token& stop_token) {
    SteadyClock::time_point answer_time = SteadyClock::now();
    // The first probe opens its connection before the upload fills the network's queues.
    do {
      try {
        client_.call_method(DescribeNodeRequest{name}, 2 * kRequestTimeout);
        answer_time = SteadyClock::now();
      } catch (const std::exception&) {
        if (has_elapsed(answer_time, 2 * kRequestTimeout - kHeartbeatTimeout))
          return client_.cancel_calls();
      }
    } while (sleep_unless_stopped(stop_token, kHeartbeatTimeout));
  }

  RpcClient& client_;
  bool is_reachable_ = false;
  std::packaged_task<nlohmann::json()> task_;
  std::shared_future<nlohmann::json> response_ = task_.get_future();
  std::jthread thread_;
};

}  // namespace

void retry_while_unavailable(const std::function<void()>& attempt) {
  for (FailureHistory failures;; std::this_thread::sleep_for(kRetryInterval)) {
    try {
      return attempt();
    } catch (const UnavailableError& error) {
      failures.record_failure(error.what());
    }
  }
}

LeaderConnection::LeaderConnection(const std::filesystem::path& cluster_file,
                                   std::function<bool()> is_interrupted)
    : cluster_(read_cluster_file(cluster_file)) {
  if (!is_interrupted) return;
  interruption_thread_.emplace(
      std::bind_front(&LeaderConnection::poll_interruption, this, std::move(is_interrupted)));
}

void LeaderConnection::check_interruption() const {
  if (is_interrupted_) throw InterruptedError();
}

void LeaderConnection::poll_interruption(const std::function<bool()>& is_interrupted,
                                         const std::stop_token& stop_token) {
  // It continues after an interruption, since a shutdown misses a socket that is about to connect.
  do {
    try {
      if (is_interrupted()) is_interrupted_ = true;
    } catch (const std::exception&) {
      // The next poll may succeed, as after an I/O error.
    }
    if (!is_interrupted_) continue;
    clients_.shut_down();
    status_clients_.shut_down();
  } while (sleep_unless_stopped(stop_token, kInterruptionPollInterval));
}

std::vector<RunStatus> LeaderConnection::query_statuses(const RunStatusRequest& request) {
  return call_envelope(status_clients_, wrap_request(request),
                       kStatusHedgeDelay + request.get_max_wait());
}

nlohmann::json LeaderConnection::call_envelope(RpcClientPool& clients,
                                               const RequestEnvelope& request,
                                               Milliseconds hedge_delay,
                                               const RetryObserver& observer) {
  const std::vector<MemberAddress>& nodes = cluster_.nodes;
  const std::size_t first_index = node_index_;
  WakeupEvent end_event;
  std::map<std::size_t, NodeCall> calls;
  FailureHistory failures(observer);
  std::set<std::size_t> refusing_indices;
  for (std::size_t attempt = 0;; ++attempt) {
    check_interruption();
    const std::size_t index = (first_index + attempt) % nodes.size();
    const Milliseconds probe_timeout = kFirstProbeTimeout * (1 + attempt / nodes.size());
    calls.try_emplace(index, clients, nodes[index], request,
                      std::min(probe_timeout, 2 * kHeartbeatTimeout), end_event);
    // The delay grows, so that an overloaded cluster gets few further requests.
    end_event.wait_for({},
                       (hedge_delay + 2 * get_max_upload_duration(request)) * std::ssize(calls));
    for (auto entry = calls.begin(); entry != calls.end();) {
      const auto& [call_index, call] = *entry++;
      if (!call.has_ended()) continue;
      try {
        const nlohmann::json& response = call.get_response();
        node_index_ = call_index;
        return response;
      } catch (const UnavailableError& error) {
        failures.record_failure(
            fmt::format("the cluster is unavailable: {}: {}", nodes[call_index].name, error.what()),
            call.is_reachable());
      } catch (const Error& error) {
        if (call.is_reachable()) throw;
        // The node has refused the probe, as after a disk error. The others may be healthy.
        const std::string message = fmt::format("{}: {}", nodes[call_index].name, error.what());
        refusing_indices.insert(call_index);
        if (refusing_indices.size() == nodes.size()) throw Error("{}", message);
        failures.record_failure("the cluster is unavailable: " + message);
      }
      if (call.is_reachable() || attempt % nodes.size() == nodes.size() - 1)
        std::this_thread::sleep_for(kRetryInterval);
      calls.erase(std::prev(entry));
    }
  }
}

}  // namespace orbitwarp
