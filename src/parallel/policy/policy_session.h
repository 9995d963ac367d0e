#pragma once

#include <deque>
#include <filesystem>
#include <span>
#include <vector>

#include "base/files.h"
#include "model/plan/links/link_plan.h"
#include "model/schemes/action_file.h"
#include "parallel/policy/policy_socket.h"
#include "results/statistics/statistics.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {

/// The links of one executed epoch, in ascending order. Empty for an epoch before the first.
struct LinkLoads {
  std::vector<LinkRecord> links;
  /// From compute_link_utilizations.
  std::vector<double> utilizations;
};

/// A machine process's exchange with the policy during one episode. Only the planner thread uses
/// it.
class PolicySession {
 public:
  /// The actions are appended to `action_file`. At most one session exists at a time.
  PolicySession(const Scenario& scenario, const std::filesystem::path& action_file);
  PolicySession(const PolicySession&) = delete;
  PolicySession& operator=(const PolicySession&) = delete;
  ~PolicySession();

  /// For the schemes, whose constructors receive nothing but options.
  static PolicySession& get_current();

  const Scenario& get_scenario() const { return scenario_; }
  /// The columns of a handover observation, or the rows of a routing observation.
  std::size_t get_padded_length() const { return padded_length_; }
  /// Those of epoch `k - load_age`, while epoch `k` is planned.
  const LinkLoads& get_link_loads() const { return link_loads_.front(); }
  /// Those of epoch `k - 1`, whose counters the policy must not observe.
  std::span<const LinkRecord> get_previous_links() const { return link_loads_.back().links; }

  /// The shared memory for the next observation. Precedes each request_action().
  std::span<std::byte> receive_observation_memory() const;
  /// Sends `observation`, and returns and records the `header.value_count` values of the answer.
  template <typename Value>
  std::vector<Value> request_action(const PolicyMessage& observation, const ActionHeader& header) {
    observation.send_message();
    return receive_action<Value>(header);
  }
  /// The same for an answer that starts with the number of its values.
  template <typename Value>
  std::vector<Value> request_sized_action(const PolicyMessage& observation,
                                          std::uint64_t fingerprint) {
    observation.send_message();
    ActionHeader header{fingerprint};
    receive_policy_bytes(&header.value_count, sizeof header.value_count);
    return receive_action<Value>(header);
  }

  /// Sends the results of the epoch of `plan`. `statistics` cover only that epoch.
  void report_epoch(const LinkPlan& plan, std::span<const LinkCounters> counters,
                    const Statistics& statistics);

 private:
  template <typename Value>
  std::vector<Value> receive_action(const ActionHeader& header) {
    std::vector<Value> values(header.value_count);
    receive_policy_bytes(values.data(), values.size() * sizeof(Value));
    record_bytes(view_bytes(header));
    record_bytes(view_range_bytes(values));
    return values;
  }
  void record_bytes(ByteView bytes) const;

  const Scenario& scenario_;
  FileDescriptor action_file_;
  std::uint64_t padded_length_ = 0;
  std::span<std::byte> shared_memory_;
  std::uint64_t digest_ = 0;
  /// The loads of the last `load_age` epochs, from the oldest on.
  std::deque<LinkLoads> link_loads_;
};

}  // namespace orbitwarp
