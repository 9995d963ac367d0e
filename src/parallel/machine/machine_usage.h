#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "parallel/sync/time_category.h"

namespace orbitwarp {

struct CategoryTimes {
  std::array<double, kTimeCategoryCount> seconds{};

  double& operator[](TimeCategory category) { return seconds[static_cast<std::size_t>(category)]; }
  double operator[](TimeCategory category) const {
    return seconds[static_cast<std::size_t>(category)];
  }
  /// Adds `factor` times `other`.
  void add_times(const CategoryTimes& other, double factor = 1);

  double get_total_s() const;
  /// For workers, machines and commits.
  double get_waiting_s() const;
  /// What a machine cannot blame on another: all but the waiting.
  double get_occupied_s() const { return get_total_s() - get_waiting_s(); }
  /// Events, hand-offs and output: the work that the run needs, however it is divided.
  double get_work_s() const;
};

/// How one machine spent an interval of wall time. The members add up over intervals, so the
/// difference of two reports describes the time between them.
struct MachineUsage {
  double wall_s = 0;
  /// `wall_s` times the cores that the workers can use at once.
  double core_s = 0;
  std::uint64_t packet_events = 0;
  /// The sum over the workers.
  CategoryTimes workers;
  /// In each sample of about 100 ms, that of the worker that waited least.
  CategoryTimes busiest_worker;
  /// By machine name: the part of `workers[kWaitingForMachines]` that names a machine.
  std::map<std::string, double> waiting_by_peer_s;
  /// The wall time in which the planner thread worked, whether or not workers waited for it.
  double planner_s = 0;
  /// The CPU time of all threads of the machine process: the planner, the relay and the collector.
  double machine_process_cpu_s = 0;

  void add_usage(const MachineUsage& other);
  MachineUsage subtract_usage(const MachineUsage& earlier) const;
  /// Removes all but the `count` greatest entries of `waiting_by_peer_s`.
  void keep_top_peers(std::size_t count);

 private:
  void add_times(const MachineUsage& other, double factor);
};

/// Short in JSON.
double round_to_microseconds(double time_s);

void to_json(nlohmann::json& json, const CategoryTimes& times);
void from_json(const nlohmann::json& json, CategoryTimes& times);
void to_json(nlohmann::json& json, const MachineUsage& usage);
void from_json(const nlohmann::json& json, MachineUsage& usage);

}  // namespace orbitwarp
