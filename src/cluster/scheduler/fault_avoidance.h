#pragma once

#include "base/concurrency.h"
#include "cluster/scheduler/admission.h"
#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

/// What is known about the origin of a generation's failure.
enum class FailureOrigin : std::uint8_t {
  /// The run or a node may be at fault.
  kUnknown,
  /// A node went down or a link was cut, which the scheduler knows by itself.
  kReported,
  /// The node could not start the run, or write its output.
  kNode,
  /// The machines lost each other, although their nodes reach each other.
  kConnection,
  /// A machine refused the inputs, which the client had accepted. Its node may lack a library.
  kLoading,
};

/// Keeps runs away from the nodes on which they fail, whatever the cause. Not thread-safe.
///
/// A run avoids a node after two failures there without progress. If it then progresses elsewhere,
/// or if the failure was the node's own, the node is *suspect*: all runs avoid it for a time that
/// doubles with each failure, and then take it last until one progresses on it. No node is avoided
/// by a run that fits nowhere else.
class FaultAvoidance {
 public:
  /// The failures of one run.
  class RunFailures {
   public:
    /// Its machines keep losing each other, and it does not fit on one.
    bool awaits_network_repair() const;

   private:
    friend FaultAvoidance;
    struct NodeFailures {
      std::string name;
      unsigned count = 0;
      std::string cause;
    };

    /// Since the last progress. The node with the latest failure is last.
    std::vector<NodeFailures> nodes_;
    unsigned connection_failure_count_ = 0;
    unsigned loading_failure_count_ = 0;
    std::optional<std::uint32_t> max_machine_count_;
  };

  /// Returns false if the failure must not count, since other or fewer machines may succeed.
  bool record_failure(RunFailures& run, const MachineFailed& failure, FailureOrigin origin,
                      const NodeResources& layout);
  void record_progress(RunFailures& run, const NodeResources& layout);

  /// Sets RunDemand::avoided_nodes. A run that `has_started` also shrinks to the remaining nodes.
  RunDemand restrict_demand(RunDemand demand, const RunFailures& run, bool has_started,
                            const NodeResources& capacities) const;
  /// Empty unless the node is suspect.
  std::string get_cause(const std::string& node_name) const;

 private:
  struct Suspect {
    std::string cause;
    Milliseconds avoidance_duration{};
    SteadyClock::time_point retry_time;
    /// Runs also avoid the node until then, although it may have no `cause` yet.
    SteadyClock::time_point pause_end_time;
  };

  void suspect_node(const std::string& name, const std::string& cause);

  std::map<std::string, Suspect> suspects_;
};

}  // namespace orbitwarp
