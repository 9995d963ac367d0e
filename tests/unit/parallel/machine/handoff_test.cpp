// Runs the workers of one machine as threads, so that the test can watch the bus.
#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/failpoint.h"
#include "base/files.h"
#include "base/temporary_directory.h"
#include "model/scenario/loader.h"
#include "parallel/machine/epoch_pipeline.h"

namespace orbitwarp {
namespace {

/// If set, the worker on this thread waits for it before each hand-off.
thread_local std::latch* handoff_latch = nullptr;

bool wait_until(const std::function<bool()>& condition) {
  constexpr double kTimeoutS = 120;
  for (const Stopwatch stopwatch; !condition();) {
    if (stopwatch.get_elapsed_s() > kTimeoutS) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

TEST(Handoff, AWorkerExecutesTheNextEpochWhileADistantOneIsDelayed) {
  constexpr PartitionIndex kWorkerCount = 48;
  constexpr PartitionIndex kDelayedWorker = 0;
  const TemporaryDirectory directory;
  const LoadedScenario loaded = load_scenario(ORBITWARP_SOURCE_DIRECTORY "/scenarios/small.toml",
                                              {"epoch_s=0.1", "duration_s=0.2"});
  for (const auto& [name, content] : loaded.bundle) {
    write_file_durably(directory.get_path() / name, content);
  }
  MachineContext machine({.generation = "test",
                          .machines = {{.process_count = kWorkerCount}},
                          .options = {.sync = SyncMode::kNullMessage},
                          .input_directory = directory.get_path(),
                          .object_directory = directory.get_path(),
                          .end_epoch = 2});
  PlanSequence plans(machine);
  StageArenas arenas(machine);
  ControlChannel control;
  UsageMeter usage_meter(machine, {}, /*start_time_s=*/0, /*loaded_time_s=*/0);
  Collector collector(machine, control, usage_meter);

  std::latch resume_latch(1);
  std::vector<std::jthread> threads;
  threads.emplace_back(
      [&] { EpochPipeline(machine, plans, arenas, collector, nullptr).run_epochs(); });
  for (PartitionIndex worker = 0; worker < kWorkerCount; ++worker) {
    threads.emplace_back([&, worker] {
      if (worker == kDelayedWorker) handoff_latch = &resume_latch;
      run_worker(machine, worker);
    });
  }

  const TimeNs boundary_ns = machine.scenario.epoch_ns;
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::any_of(std::views::iota(0U, kWorkerCount), [&](PartitionIndex worker) {
      return machine.bus.get_progress(worker).promise > make_running_promise(boundary_ns);
    });
  }));
  EXPECT_LE(machine.bus.get_progress(kDelayedWorker).promise, make_finished_promise(boundary_ns));
  EXPECT_EQ(machine.bus.get_progress(kDelayedWorker).handoff_count, 0);

  resume_latch.count_down();
  threads.clear();
  EXPECT_EQ(machine.bus.get_owner_promise(), make_finished_promise(machine.scenario.duration_ns));
}

}  // namespace

// These replace the empty failpoints of the base library.
bool is_failpoint_active(std::string_view /*name*/) { return false; }
std::optional<std::uint64_t> read_failpoint_value(std::string_view /*name*/) {
  return std::nullopt;
}

void pause_at_failpoint(std::string_view /*name*/) {}

void crash_at_failpoint(std::string_view name) {
  if (name == "before_handoff" && handoff_latch != nullptr) handoff_latch->wait();
}

}  // namespace orbitwarp
