#include <gmock/gmock.h>

#include <random>

#include "test_network.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kDelayNs = 20 * kMillisecond;
constexpr unsigned kServer = 0;
constexpr unsigned kClient = 1;

struct ScriptedMessage {
  TimeNs time_ns;
  std::uint64_t size_bytes;
  /// The size of the other end's answer, or 0.
  std::uint64_t tag = 0;
};

/// Sends the messages of each direction at their times, and logs what arrives.
struct ScriptedApplication : Application {
  struct Endpoint : ApplicationEndpoint {
    Endpoint(const ScriptedApplication& application, unsigned direction)
        : application(application), direction(direction) {}

    TimeNs get_timer_ns() const override {
      const auto& script = application.scripts[direction];
      return index < script.size() ? script[index].time_ns : kInfiniteTime;
    }
    void handle_timer(ApplicationContext& context) override {
      for (; get_timer_ns() <= context.get_time_ns(); ++index) {
        const ScriptedMessage& message = application.scripts[direction][index];
        send_message(context, message.size_bytes, message.tag);
      }
    }
    void receive_message(ApplicationContext& context, const Message& message) override {
      application.received[1 - direction].emplace_back(message.size_bytes, message.tag);
      if (message.tag != 0) send_message(context, message.tag, 0);
    }
    void send_message(ApplicationContext& context, std::uint64_t size_bytes, std::uint64_t tag) {
      application.sent[direction].emplace_back(size_bytes, tag);
      context.send_message(size_bytes, tag);
    }
    void declare_state(StateArchive& archive) override { archive(index); }

    const ScriptedApplication& application;
    unsigned direction;
    std::size_t index = 0;
  };

  ApplicationProfile get_profile() const override { return {}; }
  std::unique_ptr<ApplicationEndpoint> create_endpoint(const ApplicationFlow& flow) const override {
    return std::make_unique<Endpoint>(*this, flow.is_client() ? kClient : kServer);
  }

  // All three by the direction of the sender.
  std::array<std::vector<ScriptedMessage>, 2> scripts;
  mutable std::array<std::vector<std::pair<std::uint64_t, std::uint64_t>>, 2> sent;
  mutable std::array<std::vector<std::pair<std::uint64_t, std::uint64_t>>, 2> received;
};

Scenario make_scenario(const TcpSettings& settings,
                       std::shared_ptr<ScriptedApplication> application) {
  Scenario scenario = make_tcp_scenario(settings);
  scenario.traffic[0].application = {.name = {"scripted"}, .instance = std::move(application)};
  return scenario;
}

/// The packets of a lossless connection whose client sends `requests`.
std::vector<SentPacket> trace_requests(std::vector<ScriptedMessage> requests,
                                       TcpSettings settings = {}) {
  const auto application = std::make_shared<ScriptedApplication>();
  application->scripts[kClient] = std::move(requests);
  settings.send_jitter_ns = 0;
  TestNetwork network(make_scenario(settings, application),
                      [](const SentPacket&) { return kDelayNs; });
  network.run_until(kInfiniteTime);
  return network.get_trace();
}

/// The segments that the server sends at once for a request at `request_ns`.
std::ptrdiff_t count_first_flight(const std::vector<SentPacket>& trace, TimeNs request_ns) {
  return std::ranges::count_if(trace, [&](const SentPacket& packet) {
    return packet.direction == kServer && packet.has_payload() &&
           packet.time_ns == request_ns + kDelayNs;
  });
}

TEST(TcpConnection, ResponsesAndRequestsCarryTheAcks) {
  std::vector<ScriptedMessage> requests;
  requests.reserve(20);
  for (int index = 0; index < 20; ++index)
    requests.push_back({index * 50 * kMillisecond + (index > 0 ? 40 * kMillisecond : 0), 100, 200});
  const std::vector<SentPacket> trace = trace_requests(requests);
  // The handshake, the first two ACKs before the connection is interactive, and the last ACK.
  EXPECT_EQ(std::ranges::count(trace, false, &SentPacket::has_payload), 6);
  EXPECT_EQ(std::ranges::count(trace, true, &SentPacket::has_payload), 40);
}

TEST(TcpConnection, WindowHalvesForEachTimeoutOfAnIdlePeriod) {
  const auto count_restart_flight = [](TimeNs idle_ns, TcpSettings settings = {}) {
    // The last of the 70 segments leave at 140 ms, and the retransmission timeout is 240 ms.
    const TimeNs request_ns = 120 * kMillisecond + idle_ns;
    settings.congestion_control = CongestionAlgorithm::kNewReno;
    return count_first_flight(
        trace_requests({{0, 100, 70 * kSegmentBytes}, {request_ns, 100, 500 * kSegmentBytes}},
                       settings),
        request_ns);
  };
  EXPECT_EQ(count_restart_flight(200 * kMillisecond), 80);
  EXPECT_EQ(count_restart_flight(300 * kMillisecond), 40);
  EXPECT_EQ(count_restart_flight(550 * kMillisecond), 20);
  EXPECT_EQ(count_restart_flight(100 * kSecond), kInitialWindow);
  EXPECT_EQ(count_restart_flight(100 * kSecond, {.slow_start_after_idle = false}), 80);
}

TEST(TcpConnection, SlowStartEndsAtTwiceTheDataInFlight) {
  std::vector<ScriptedMessage> requests;
  requests.reserve(11);
  for (int index = 0; index < 10; ++index)
    requests.push_back({index * 150 * kMillisecond, 100, 8 * kSegmentBytes});
  requests.push_back({1500 * kMillisecond, 100, 500 * kSegmentBytes});
  EXPECT_THAT(count_first_flight(trace_requests(requests), 1500 * kMillisecond),
              testing::AnyOf(16, 17));
}

TEST(TcpConnection, AckAtAnIdleSenderStartsNoPacingTimer) {
  // The response's ACKs arrive in reverse order, for some times just after a loss probe.
  for (TimeNs arrival_ns = 150 * kMillisecond; arrival_ns < 500 * kMillisecond;
       arrival_ns += kMillisecond / 2) {
    const auto application = std::make_shared<ScriptedApplication>();
    application->scripts[kClient] = {{0, 100, 10 * kSegmentBytes}};
    TestNetwork network(
        make_scenario({.congestion_control = CongestionAlgorithm::kBbr}, application),
        [&, count = 0](const SentPacket& packet) mutable {
          if (packet.direction == kServer || packet.time_ns < 3 * kDelayNs) return kDelayNs;
          return std::max(arrival_ns - packet.time_ns - ++count, kDelayNs);
        });
    network.run_until(kInfiniteTime);
    ASSERT_EQ(application->received, application->sent);
  }
}

struct RandomRun {
  std::shared_ptr<ScriptedApplication> application = std::make_shared<ScriptedApplication>();
  std::vector<SentPacket> trace;
  std::uint64_t goodput_bytes = 0;
  std::uint64_t arrived_bytes = 0;
};

/// Both ends send, under loss, reordering and a blackout that may outlast the short echoes.
RandomRun run_random_connection(unsigned seed, bool restores_state) {
  std::mt19937_64 random(seed);
  const auto choose = [&](std::initializer_list<std::int64_t> values) {
    return values.begin()[random() % values.size()];
  };
  RandomRun run;
  for (auto& script : run.application->scripts) {
    for (TimeNs time_ns = choose({0, kSecond}); script.size() < 12;) {
      script.push_back({time_ns,
                        static_cast<std::uint64_t>(choose({1, 999, 1000, 1001, 8000, 70'500})),
                        static_cast<std::uint64_t>(choose({0, 0, 1, 2000, 33'333}))});
      time_ns += choose({0, kMillisecond, 70 * kMillisecond, kSecond, 70 * kSecond});
    }
  }
  TcpSettings settings{.congestion_control = static_cast<CongestionAlgorithm>(random() % 3),
                       .delayed_ack = random() % 4 > 0,
                       .sack = random() % 4 > 0};
  if (random() % 4 == 0) settings.receive_window_bytes = 3 * kSegmentBytes;
  const std::uint64_t loss_percent = choose({0, 2, 20});
  const std::uint64_t jitter_ns = choose({1, 30 * kMillisecond});
  const TimeNs blackout_ns = choose({0, 30 * kMillisecond, kSecond});
  const TimeNs blackout_end_ns = blackout_ns + choose({0, kSecond, 80 * kSecond});
  settings.ecn = seed % 2 == 0;
  Scenario scenario = make_scenario(settings, run.application);
  if (seed % 3 == 0) select_congestion_scheme(scenario, "bbr3");
  TestNetwork network(
      scenario,
      [&](SentPacket& packet) -> std::optional<TimeNs> {
        if (packet.header.is_ecn_capable() && random() % 8 == 0) packet.header.mark_congestion();
        if (random() % 100 < loss_percent ||
            (packet.time_ns >= blackout_ns && packet.time_ns < blackout_end_ns))
          return std::nullopt;
        return kDelayNs + random() % jitter_ns;
      },
      /*allows_prediction=*/!restores_state);
  while (network.get_next_event_ns() < kInfiniteTime) {
    network.run_next_event();
    if (restores_state) network.save_and_restore_endpoints();
  }
  run.trace = network.get_trace();
  run.goodput_bytes = network.get_output().goodput_bytes;
  run.arrived_bytes = network.get_output().arrived_bytes;
  return run;
}

TEST(TcpConnection, EveryMessageArrivesOnceAndInOrderWhateverIsSavedOrPredicted) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    const RandomRun run = run_random_connection(seed, false);
    ASSERT_EQ(run.application->received, run.application->sent);
    std::uint64_t size_bytes = 0;
    for (const auto& messages : run.application->sent) {
      ASSERT_GE(messages.size(), 12);
      for (const auto& message : messages) size_bytes += message.first;
    }
    ASSERT_EQ(run.goodput_bytes, size_bytes);
    ASSERT_EQ(run.arrived_bytes, size_bytes);
    ASSERT_EQ(run_random_connection(seed, true).trace, run.trace);
  }
}

}  // namespace
}  // namespace orbitwarp
