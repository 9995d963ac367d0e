// Two relays exchange payloads that exceed an inbox. Each has a process, since a relay never stops.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "base/temporary_directory.h"
#include "base/tls/credentials.h"
#include "cluster/protocol/cluster_file.h"
#include "cluster/rpc/tls_connection.h"
#include "engine/core/snapshot.h"
#include "model/scenario/loader.h"
#include "parallel/machine/machine_protocol.h"
#include "parallel/machine/relay.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kInboxBytes = 12 << 20;
constexpr std::size_t kPayloadBytes = (26 << 20) + 8;

/// They are incompressible.
std::vector<std::uint64_t> generate_values(MachineIndex machine) {
  std::vector<std::uint64_t> values(kPayloadBytes / sizeof(std::uint64_t));
  std::ranges::generate(values, std::mt19937_64(machine));
  return values;
}

// Each returns true if the payload of the other machine arrives unchanged.
using Exchange = bool (*)(Relay&, const MachineBus&);

bool exchange_broadcasts(Relay& relay, const MachineBus& bus) {
  const MachineIndex machine = bus.get_layout().machine;
  return MachineExchange(bus.get_layout(), relay)
             .share_values(FrameKind::kLinkCounters, 0, generate_values(machine))
             .at(1 - machine) == generate_values(1 - machine);
}

/// Node `i` moves to machine `i`.
bool exchange_snapshots(Relay& relay, const MachineBus& bus) {
  static constexpr std::array<std::uint32_t, 2> kIndices = {0, 1};
  static constexpr std::array<PartitionIndex, 3> kWorkers = {0, kNoPartition, 0};
  const MachineIndex machine = bus.get_layout().machine;
  const NodeMap node_map{.layout = bus.get_layout(),
                         .units = {2, kIndices},
                         .workers = std::span(kWorkers).subspan(machine, 2),
                         .owner_machines = kIndices};
  SnapshotAssembler assembler;
  std::optional<Bytes> payload;
  const auto receive_frames = [&] {
    bus.get_inbox(0).receive([&](const Frame& frame) {
      for_each_snapshot_record(
          frame.payload, [&](const SnapshotRecord& part) { payload = assembler.add_part(part); });
    });
  };
  // The second machine may get records before it has planned their epoch.
  if (machine == 0) relay.add_stage(1, {node_map});
  SnapshotSender sender(bus, SnapshotSender::Source::kOwner, receive_frames);
  SnapshotWriter writer(
      [&](NodeId /*node*/, ByteView record) { sender.send_records(1, node_map, record); });
  const std::vector<std::uint64_t> values = generate_values(machine);
  writer.write_record(1 - machine, SnapshotKind::kFlowEndpoints,
                      [&](Bytes& record) { record += view_range_bytes(values); });
  if (machine == 1) relay.add_stage(1, {node_map});
  for (; !payload; std::this_thread::sleep_for(1ms)) receive_frames();
  const std::vector<std::uint64_t> expected_values = generate_values(1 - machine);
  return *payload == view_range_bytes(expected_values);
}

/// Increments `success_count` if `exchange` succeeds, and otherwise exits.
[[noreturn]] void run_machine(const RunSettings& settings, int listener, Exchange exchange,
                              std::atomic<unsigned>& success_count) noexcept {
  constexpr unsigned kTimeoutS = 120;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  alarm(kTimeoutS);
  dup2(listener, kPeerListenerDescriptor);
  const MachineBus bus(settings.layout, kInboxBytes);
  Relay relay(settings, bus);
  const std::jthread worker([&] {
    if (!exchange(relay, bus)) _exit(EXIT_FAILURE);
    ++success_count;
  });
  try {
    relay.forward_frames();
  } catch (const PeerLostError&) {
    _exit(EXIT_FAILURE);
  }
}

void check_exchange(Exchange exchange) {
  const TemporaryDirectory directory;
  const Scenario scenario =
      load_scenario(ORBITWARP_SOURCE_DIRECTORY "/scenarios/small.toml", {}).scenario;
  MachineJob job{.options = {.sync = SyncMode::kWindow},
                 .credentials_directory = directory.get_path() / "credentials"};
  generate_credentials(job.credentials_directory);
  const std::array listeners = {create_listener({kLoopbackAddress}),
                                create_listener({kLoopbackAddress})};
  for (const FileDescriptor& listener : listeners)
    job.machines.push_back({.host = kLoopbackAddress, .port = get_listener_port(listener)});
  Arena arena(kHugePageBytes, Arena::Sharing::kSharedWithChildren);
  std::atomic<unsigned>& success_count = arena.construct<std::atomic<unsigned>>(1).front();
  std::array<pid_t, 2> pids{};
  for (pid_t& pid : pids) {
    const RunSettings settings(job, scenario);
    pid = fork();
    ASSERT_GE(pid, 0);
    if (pid == 0)
      run_machine(settings, listeners[job.machine_index].get(), exchange, success_count);
    ++job.machine_index;
  }
  const auto has_exited = [](pid_t pid) {
    siginfo_t status{};
    waitid(P_PID, pid, &status, WEXITED | WNOHANG | WNOWAIT);
    return status.si_pid == pid;
  };
  while (success_count < pids.size() && std::ranges::none_of(pids, has_exited))
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(success_count, pids.size());
  for (const pid_t pid : pids) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

TEST(RelayPayload, ABroadcastMayExceedAnInbox) { check_exchange(exchange_broadcasts); }

TEST(RelayPayload, TheStateOfANodeMayExceedAnInbox) { check_exchange(exchange_snapshots); }

}  // namespace
}  // namespace orbitwarp
