#include "parallel/machine/machine_usage.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/storage/json_fields.h"

namespace orbitwarp {

void CategoryTimes::add_times(const CategoryTimes& other, double factor) {
  for (std::size_t index = 0; index < seconds.size(); ++index)
    seconds[index] += factor * other.seconds[index];
}

double CategoryTimes::get_total_s() const { return std::reduce(seconds.begin(), seconds.end()); }

double CategoryTimes::get_waiting_s() const {
  using enum TimeCategory;
  return (*this)[kWaitingForWorkers] + (*this)[kWaitingForMachines] + (*this)[kWaitingForCommit];
}

double CategoryTimes::get_work_s() const {
  using enum TimeCategory;
  return (*this)[kComputing] + (*this)[kHandoff] + (*this)[kOutput];
}

void MachineUsage::add_times(const MachineUsage& other, double factor) {
  wall_s += factor * other.wall_s;
  core_s += factor * other.core_s;
  workers.add_times(other.workers, factor);
  busiest_worker.add_times(other.busiest_worker, factor);
  for (const auto& [peer, waiting_s] : other.waiting_by_peer_s)
    waiting_by_peer_s[peer] += factor * waiting_s;
  planner_s += factor * other.planner_s;
  machine_process_cpu_s += factor * other.machine_process_cpu_s;
}

void MachineUsage::add_usage(const MachineUsage& other) {
  add_times(other, 1);
  packet_events += other.packet_events;
}

MachineUsage MachineUsage::subtract_usage(const MachineUsage& earlier) const {
  MachineUsage difference = *this;
  difference.add_times(earlier, -1);
  difference.packet_events -= std::min(packet_events, earlier.packet_events);
  return difference;
}

void MachineUsage::keep_top_peers(std::size_t count) {
  while (waiting_by_peer_s.size() > count) {
    waiting_by_peer_s.erase(std::ranges::min_element(waiting_by_peer_s, {},
                                                     [](const auto& peer) { return peer.second; }));
  }
}

double round_to_microseconds(double time_s) { return std::round(time_s * 1e6) / 1e6; }

void to_json(nlohmann::json& json, const CategoryTimes& times) {
  json = nlohmann::json::object();
  for (std::size_t index = 0; index < kTimeCategoryCount; ++index) {
    if (const double time_s = round_to_microseconds(times.seconds[index]); time_s != 0)
      json[kTimeCategoryNames[index]] = time_s;
  }
}

void from_json(const nlohmann::json& json, CategoryTimes& times) {
  for (std::size_t index = 0; index < kTimeCategoryCount; ++index)
    times.seconds[index] = json.value(kTimeCategoryNames[index], 0.0);
}

ORBITWARP_DEFINE_JSON_FIELDS(MachineUsage, wall_s, core_s, packet_events, workers, busiest_worker,
                             waiting_by_peer_s, planner_s, machine_process_cpu_s)

}  // namespace orbitwarp
