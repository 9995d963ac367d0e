// Whole runs under ThreadSanitizer. This program is also its own machine process. A report of any
// of its processes fails the test, through FAIL_REGULAR_EXPRESSION. Its working directory must be
// the root of the repository.
#include <gtest/gtest.h>

#include <deque>

#include "base/temporary_directory.h"
#include "base/tls/credentials.h"
#include "cluster/rpc/tls_connection.h"
#include "parallel/machine/machine_process.h"
#include "run/generation_monitor.h"
#include "run/local_run.h"
#include "run/machine_handle.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

LoadedScenario load_test_scenario(const std::string& name,
                                  const std::vector<std::string>& overrides = {}) {
  return load_scenario("tests/system/" + name, overrides);
}

std::uint64_t sum_digests(const Manifest& manifest) {
  std::uint64_t digest = 0;
  for (const Segment& segment : manifest.segments) digest += segment.digest;
  return digest;
}

Manifest run_on_one_machine(const LoadedScenario& loaded,
                            const RunOptions& options = {.process_count = 1}) {
  const TemporaryDirectory directory;
  run_locally(loaded, {directory.get_path(), options});
  return RunDirectory(directory.get_path()).find_manifest().value();
}

Manifest run_on_two_machines(const LoadedScenario& loaded, const ExecutionOptions& options) {
  constexpr const char* kHost = "127.0.0.1";
  const TemporaryDirectory parent;
  const RunDirectory directory(parent.get_path() / "run");
  directory.write_inputs(loaded.bundle);
  MachineJob job{.generation = create_generation_name(0),
                 .options = options,
                 .input_directory = directory.get_input_directory(),
                 .object_directory = directory.get_object_directory(),
                 .credentials_directory = parent.get_path() / "credentials",
                 .end_epoch = loaded.scenario.get_epoch_count(),
                 .cuts_epochs = true,
                 .cut_seed = 1};
  generate_credentials(job.credentials_directory);
  std::vector<FileDescriptor> listeners;
  for (const char* name : {"first", "second"}) {
    listeners.push_back(create_listener({kHost, 0}));
    job.machines.push_back({name, kHost, get_listener_port(listeners.back()), /*process_count=*/2});
  }
  std::deque<MachineHandle> machines;
  for (const FileDescriptor& listener : listeners) {
    machines.emplace_back(
        job, ChildProcessOptions{.descriptors = {{kPeerListenerDescriptor, listener.get()}}});
    ++job.machine_index;
  }

  GenerationMonitor monitor(job.machines, {});
  Manifest manifest = create_initial_manifest(loaded);
  while (!manifest.is_finished()) {
    for (std::size_t index = 0; index < machines.size(); ++index)
      monitor.record_reports(index, machines[index].read_reports(10ms));
    if (const auto failure = monitor.get_failure()) throw Error("{}", failure->message);
    const std::vector<CompleteSegment> segments = monitor.take_segments(0ms);
    if (segments.empty()) continue;
    advance_manifest(manifest, segments);
    for (MachineHandle& machine : machines) machine.acknowledge_segment(manifest.committed_ns);
  }
  return manifest;
}

TEST(DataRaces, TwoMachinesExchangeEventsAndFlowRates) {
  const LoadedScenario loaded =
      load_test_scenario("all_options.toml", {"routing.scheme=load_aware"});
  const std::uint64_t expected_digest = sum_digests(run_on_one_machine(loaded));
  for (ExecutionOptions options :
       {ExecutionOptions{.sync = SyncMode::kNullMessage, .halo_ms = 0},
        ExecutionOptions{.sync = SyncMode::kWindow, .halo_ms = 0}, ExecutionOptions{.halo_ms = 12},
        ExecutionOptions{.halo_ms = kCompleteHaloMs}}) {
    options.checkpoint_interval_s = 0;
    EXPECT_EQ(sum_digests(run_on_two_machines(loaded, options)), expected_digest);
  }
}

TEST(DataRaces, TwoMachinesExchangeTheirSpeeds) {
  // LoadMeter measures speeds only at a high event rate.
  const LoadedScenario loaded = load_test_scenario(
      "all_options.toml",
      {"duration_s=0.04", "epoch_s=0.01", "traffic.peer.rate_pps=200000", "output.hop_sample=0",
       "gateways.setup_ms=0", "terminals.setup_ms=0", "routing.boundary_delay_ms=0",
       "routing.boundary_jitter_ms=0", "routing.update_delay_ms=0", "routing.update_jitter_ms=0",
       "handover.location_update_ms=0"});
  ASSERT_GT(estimate_run(loaded.scenario).packet_events, 16e6 * 0.04);
  EXPECT_EQ(sum_digests(run_on_two_machines(loaded, {.halo_ms = 0})),
            sum_digests(run_on_one_machine(loaded)));
}

TEST(DataRaces, OneMachineExecutesTimeRanges) {
  const LoadedScenario loaded =
      load_test_scenario("time_ranges.toml", {"duration_s=48", "routing.scheme=shortest_delay"});
  const Manifest manifest = run_on_one_machine(
      loaded, {.process_count = 6,
               .execution = {.sync = SyncMode::kNullMessage, .checkpoint_interval_s = 0},
               .time_range_count = 3});
  EXPECT_EQ(manifest.execution.mode, ExecutionMode::kTimeRanges);
  EXPECT_EQ(sum_digests(manifest), sum_digests(run_on_one_machine(loaded)));
}

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) {
  if (argument_count == 2 && std::string_view(arguments[1]) == "machine")
    orbitwarp::run_machine_process();
  testing::InitGoogleTest(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
