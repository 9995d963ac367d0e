// The limit that a network sets for a partitioned run: the wall time per simulated second of
// machines that exchange promises and payload over the product's TLS mesh, but execute no events.
//
// Usage, on every host at once:
//   bench_network_limit CREDENTIALS PORT BYTES_PER_SIMULATED_S COMPUTE_S INDEX HOST...
#include <fmt/core.h>
#include <netinet/in.h>

#include <algorithm>
#include <thread>

#include "base/stopwatch.h"
#include "parallel/machine/peer_mesh.h"

namespace orbitwarp {
namespace {

constexpr int kStepsPerLookahead = 4;
/// With the 2.16 ms between the machines of reference.toml, this is one simulated second.
constexpr int kStepCount = 460 * kStepsPerLookahead;
/// Long enough for the other hosts to start or to finish.
constexpr std::chrono::seconds kGracePeriod(2);

int listen_on_port(std::uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(descriptor, SOMAXCONN) != 0)
    throw_system_error(fmt::format("cannot listen on port {}", port));
  return descriptor;
}

double time_simulated_second(const MeshSettings& settings, double total_bytes, double compute_s) {
  PeerMesh mesh(settings);
  const std::size_t machine_count = settings.machines.size();
  const Bytes payload(total_bytes / kStepCount / (machine_count - 1), '\0');
  // By machine: the steps that it has finished. Its first frame only announces the connection.
  std::vector<int> step_counts(machine_count, -1);
  int& own_count = step_counts[settings.self.machine_index];
  const auto finish_step = [&] {
    ++own_count;
    for (std::size_t machine = 0; machine < machine_count; ++machine) {
      if (machine != settings.self.machine_index)
        mesh.send({FrameKind::kProgress, 0, payload, static_cast<std::uint16_t>(machine)});
    }
  };
  const auto poll_until = [&](auto is_ready) {
    do {
      mesh.poll({});
      mesh.receive([&](const Frame& frame, std::uint32_t) { ++step_counts[frame.machine]; });
    } while (!is_ready());
  };
  finish_step();
  poll_until([&] { return std::ranges::min(step_counts) >= 0; });
  const Stopwatch total_time;
  while (own_count < kStepCount) {
    poll_until([&] { return own_count < std::ranges::min(step_counts) + kStepsPerLookahead; });
    const Stopwatch step_time;
    poll_until([&] { return step_time.get_elapsed_s() >= compute_s / kStepCount; });
    finish_step();
  }
  poll_until([&] { return std::ranges::min(step_counts) == kStepCount; });
  const double wall_s = total_time.get_elapsed_s();
  // A peer may still need the rest of a write.
  poll_until([&] { return total_time.get_elapsed_s() > wall_s + 0.5; });
  std::this_thread::sleep_for(kGracePeriod);
  return wall_s;
}

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) {
  using namespace orbitwarp;
  if (argument_count < 8) {
    fmt::print(stderr,
               "usage: {} CREDENTIALS PORT BYTES_PER_SIMULATED_S COMPUTE_S INDEX HOST HOST...\n",
               arguments[0]);
    return 2;
  }
  const auto port = static_cast<std::uint16_t>(std::stoi(arguments[2]));
  MeshSettings settings{.self = {static_cast<std::uint32_t>(std::stoi(arguments[5]))},
                        .credentials_directory = arguments[1],
                        .listener_descriptor = listen_on_port(port)};
  for (int index = 6; index < argument_count; ++index)
    settings.machines.push_back({arguments[index], arguments[index], port});
  std::this_thread::sleep_for(kGracePeriod);
  fmt::print("{:.2f} s per simulated second\n",
             time_simulated_second(settings, std::stod(arguments[3]), std::stod(arguments[4])));
}
