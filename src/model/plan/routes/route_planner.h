#pragma once

#include <memory>
#include <span>

#include "base/arena.h"
#include "base/bytes.h"
#include "model/plan/registry/scheme_phases.h"
#include "model/plan/routes/demand_matrix.h"
#include "model/plan/routes/forwarder.h"
#include "model/plan/routes/search_history.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {

struct PlannedRoutes {
  RouteTable table;
  RevisionList revisions;
  PathTable paths;
  std::span<const std::byte> planned_bytes;
};

/// The route half of the Planner: runs the routing scheme on the links of consecutive epochs. The
/// routes do not depend on `thread_count`. `scenario` and `ephemeris` must outlive it.
class RoutePlanner {
 public:
  RoutePlanner(const Scenario& scenario, const Ephemeris& ephemeris, const SchemeRegistry& registry,
               unsigned thread_count);

  bool has_scheme_state() const { return !instance_.save_state().empty(); }
  bool needs_counters() const { return phases_.needs_counters(); }
  bool needs_demand() const { return phases_.needs_demand(); }
  /// Starts the scheme that the schedule has for `epoch`, unless that is the current one.
  void select_scheme(Epoch epoch);

  /// Null if the routing scheme of `epoch` has no per-packet half.
  const Forwarder* get_forwarder(Epoch epoch = 0) const {
    return worker_schemes_[phases_.find_index(epoch)].forwarder.get();
  }
  /// Null if the routing scheme of `epoch` has no agents.
  const DistributedScheme* get_distributed_scheme(Epoch epoch = 0) const {
    return worker_schemes_[phases_.find_index(epoch)].distributed_scheme.get();
  }

  /// Plans the routes of `links`, and their hash, into `arena`. Keeps no pointer into either.
  /// `counters` are those of epoch `links.epoch - 2`, two per link of that epoch, or empty. So are
  /// `created_bytes`.
  PlannedRoutes plan_routes(const LinkPlan& links, Arena& arena,
                            std::span<const LinkCounters> counters,
                            CreatedBytes created_bytes = {});

  /// All that later routes depend on. It belongs to the current scheme.
  Bytes save_state() const;
  void restore_state(ByteView state);

 private:
  /// Worker processes never plan. With its own instance, a scheme behaves the same in all.
  struct WorkerScheme {
    std::unique_ptr<Forwarder> forwarder;
    std::unique_ptr<const DistributedScheme> distributed_scheme;
  };

  SchemeInstance<RoutingScheme> create_instance(const SchemePhase& phase) const {
    return registry_.create_scheme<RoutingScheme>(phase.name, phase.options);
  }
  std::vector<NodeId> find_targets(const LinkPlan& links) const;
  std::vector<Demand> delay_demand(const LinkPlan& links, CreatedBytes created_bytes);
  bool needs_distances(Epoch epoch) const;
  bool needs_revisions() const;

  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  unsigned thread_count_;
  std::vector<NodeId> receivers_;
  SchemeRegistry registry_;
  SchemePhases phases_;
  SchemeInstance<RoutingScheme> instance_ = create_instance(phases_.get_current());
  /// By phase.
  std::vector<WorkerScheme> worker_schemes_;
  /// By link of the last planned epoch: its previous_index. Empty unless the scheme reads counters.
  std::vector<LinkIndex> counted_links_;
  /// The CreatedBytes that have not yet reached `routing.demand_age`, from the oldest on.
  std::vector<std::vector<std::uint64_t>> recent_bytes_;
  SearchHistory history_;
};

}  // namespace orbitwarp
