#pragma once

#include <filesystem>

#include "base/concurrency.h"
#include "base/storage/object_file.h"
#include "parallel/worker/state_comparison.h"
#include "results/statistics/run_statistics.h"
#include "run/machine_handle.h"
#include "run/time_ranges/range_host.h"

namespace orbitwarp {

/// Executes time ranges on this machine, with one copy of their objects.
class LocalRangeHost final : public RangeHost {
 public:
  /// `tasks` must outlast the RangeExecution.
  LocalRangeHost(std::filesystem::path object_directory, TaskGroup& tasks)
      : object_directory_(std::move(object_directory)), tasks_(tasks) {}

  void execute_job(MachineJob job, const ReportHandler& handle_reports,
                   std::atomic<bool>& needs_checkpoint,
                   const std::stop_token& stop_token) override {
    MachineHandle machine(job);
    while (!stop_token.stop_requested()) {
      if (needs_checkpoint.exchange(false)) machine.request_checkpoint();
      handle_reports(machine.read_reports(20ms));
    }
  }

  bool compare_checkpoints(Epoch epoch, const HeldObject& first,
                           const HeldObject& second) override {
    return have_equal_states(epoch, read_object(object_directory_, first.object),
                             read_object(object_directory_, second.object));
  }

  ObjectInfo merge_statistics(const std::string& /*node_name*/,
                              const StatisticsMerge& merge) override {
    return merge_statistics_objects(object_directory_, merge);
  }

  std::string copy_objects(const std::string& /*node_name*/,
                           const std::vector<ObjectInfo>& /*objects*/,
                           const std::string& /*target_name*/) override {
    return "";
  }
  void start_task(std::function<void()> task) override { tasks_.start_task(std::move(task)); }
  bool is_machine_up(const std::string& /*node_name*/) const override { return true; }
  MachineFailed classify_failure(const std::exception& error) const override {
    return {classify_exception(error), error.what()};
  }

 private:
  const std::filesystem::path object_directory_;
  TaskGroup& tasks_;
};

}  // namespace orbitwarp
