#pragma once

#include <cstdlib>

#include "simulation/simulation_checks.h"

namespace orbitwarp {

inline std::uint64_t read_setting(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

/// Each fault lasts a random time, and is undone before its method returns.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster) : cluster_(cluster) {}

  void inject_random_fault() {
    static constexpr std::array kFaults = {
        &FaultInjector::crash_node, &FaultInjector::replace_disk,      &FaultInjector::pause_node,
        &FaultInjector::cut_link,   &FaultInjector::partition_network, &FaultInjector::slow_disk,
        &FaultInjector::fill_disk};
    const std::size_t index = draw_index(3) == 0 ? cluster_.find_leader() : draw_node();
    if (!faulty_indices_.insert(index).second) return;
    const std::size_t fault_index = draw_index(kFaults.size());
    spdlog::info("fault {} of node{} starts", fault_index, index);
    (this->*kFaults[fault_index])(index, draw_duration(draw_index(2) == 0 ? 4s : 16s));
    spdlog::info("fault {} of node{} ends", fault_index, index);
    faulty_indices_.erase(index);
  }

 private:
  std::size_t draw_node() const { return draw_index(cluster_.get_node_count()); }

  void crash_node(std::size_t index, Milliseconds duration) {
    cluster_.crash_node(index);
    sleep_for(duration);
    cluster_.start_node(index);
  }

  /// By an empty or an old one. Two lost disks could hold both copies of a run's inputs.
  void replace_disk(std::size_t index, Milliseconds duration) {
    if (std::exchange(has_replaced_disk_, true)) return;
    FakeDisk& disk = cluster_.get_machine(index).disk;
    FakeDisk replacement = draw_index(2) == 0 ? disk : FakeDisk();
    sleep_for(duration);
    cluster_.crash_node(index);
    sleep_for(1s);
    disk = std::move(replacement);
    cluster_.start_node(index);
  }

  void pause_node(std::size_t index, Milliseconds duration) {
    cluster_.get_machine(index).threads.resume_time = SteadyClock::now() + duration;
    sleep_for(duration);
  }

  void cut_link(std::size_t index, Milliseconds duration) {
    const std::size_t other_index = draw_node();
    cluster_.set_links_cut({index}, {other_index}, true);
    sleep_for(duration);
    cluster_.set_links_cut({index}, {other_index}, false);
  }

  void partition_network(std::size_t index, Milliseconds duration) {
    const std::vector<std::size_t> separated = {index, draw_node()};
    cluster_.set_partitioned(separated, true);
    sleep_for(duration);
    cluster_.set_partitioned(separated, false);
  }

  void slow_disk(std::size_t index, Milliseconds duration) {
    cluster_.get_machine(index).write_duration = draw_duration(3s);
    sleep_for(duration);
    cluster_.get_machine(index).write_duration = FakeMachine().write_duration;
  }

  void fill_disk(std::size_t index, Milliseconds duration) {
    cluster_.get_machine(index).is_disk_full = true;
    sleep_for(duration);
    cluster_.get_machine(index).is_disk_full = false;
  }

  SimulatedCluster& cluster_;
  std::set<std::size_t> faulty_indices_;
  bool has_replaced_disk_ = false;
};

}  // namespace orbitwarp
