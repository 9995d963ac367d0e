// Usage: trace_player SCENARIO TRACE
//
// Runs the client of the scenario's first flow without a network, and prints the totals of its
// metrics as JSON. Each request is answered at the rates of TRACE, which repeats: a JSON list of
// periods with `duration_ms`, `bandwidth_kbps` and `latency_ms`. It runs until the client has no
// timer.
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "engine/host/application/application_context.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

class RateTrace {
 public:
  explicit RateTrace(const nlohmann::json& periods) : periods_(periods) {}

  /// The response to a request at `time_ns`, and the time of its last byte.
  std::pair<Message, TimeNs> download(TimeNs time_ns, std::uint64_t size_bytes) {
    const double first_byte_ms = consume(time_ns / 1e6, 1, [](const nlohmann::json& period) {
      return 1 / std::max(period.at("latency_ms").get<double>(), 1e-9);
    });
    const double end_ms = consume(
        first_byte_ms, 8.0 * size_bytes,
        [](const nlohmann::json& period) { return period.at("bandwidth_kbps").get<double>(); });
    return {{size_bytes, 0, std::llround(first_byte_ms * 1e6)}, std::llround(end_ms * 1e6)};
  }

 private:
  /// When the integral of `get_rate(period)`, which is per millisecond, reaches `amount`.
  double consume(double time_ms, double amount, auto get_rate) {
    for (;; ++index_) {
      const nlohmann::json& period = periods_.at(index_ % periods_.size());
      const double end_ms = period_start_ms_ + period.at("duration_ms").get<double>();
      const double capacity = std::max(end_ms - time_ms, 0.0) * get_rate(period);
      if (capacity >= amount) return time_ms + amount / get_rate(period);
      amount -= capacity;
      time_ms = std::max(time_ms, period_start_ms_ = end_ms);
    }
  }

  nlohmann::json periods_;
  std::size_t index_ = 0;
  double period_start_ms_ = 0;
};

struct Player {
  RateTrace trace;
  std::pair<Message, TimeNs> response{{}, kInfiniteTime};
  std::map<std::string, std::array<double, 2>> sums{};
};

class PlayerContext final : public ScenarioApplicationContext {
 public:
  PlayerContext(FlowContext flow, TimeNs now_ns, Player& player)
      : ScenarioApplicationContext(flow, /*is_client=*/true, now_ns), player_(player) {}

  void send_message(std::uint64_t /*size_bytes*/, std::uint64_t tag) override {
    player_.response = player_.trace.download(get_time_ns(), tag);
  }
  void record_metric(std::size_t metric, double amount, double weight) override {
    auto& [amount_sum, weight_sum] = player_.sums[flow_.table.get_metrics()[metric].name];
    amount_sum += amount;
    weight_sum += weight;
  }

 private:
  Player& player_;
};

nlohmann::json play_trace(const Scenario& scenario, const nlohmann::json& periods) {
  const FlowContext flow{scenario, 0, get_traffic_table(scenario, 0)};
  Player player{RateTrace(periods)};
  const auto client =
      flow.table.application.value().instance->create_endpoint(PlayerContext(flow, 0, player));
  while (std::min(client->get_timer_ns(), player.response.second) < kInfiniteTime) {
    const bool is_response = player.response.second <= client->get_timer_ns();
    PlayerContext context(flow, std::min(client->get_timer_ns(), player.response.second), player);
    if (is_response) {
      client->receive_message(context, std::exchange(player.response, {{}, kInfiniteTime}).first);
    } else {
      client->handle_timer(context);
    }
  }
  return player.sums;
}

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) throw orbitwarp::Error("usage: trace_player SCENARIO TRACE");
  fmt::print("{}\n",
             orbitwarp::play_trace(orbitwarp::load_scenario(arguments[1]).scenario,
                                   nlohmann::json::parse(orbitwarp::read_file(arguments[2])))
                 .dump());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
