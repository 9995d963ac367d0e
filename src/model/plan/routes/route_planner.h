#pragma once

#include <memory>
#include <span>

#include "base/arena.h"
#include "base/bytes.h"
#include "model/plan/registry/scheme_registry.h"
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
  bool needs_counters() const { return instance_.description.needs_link_counters; }
  bool needs_demand() const { return instance_.description.needs_demand; }

  /// Null if the routing scheme has no per-packet half.
  const Forwarder* get_forwarder() const { return forwarder_.get(); }
  /// Null if the routing scheme has no agents.
  const DistributedScheme* get_distributed_scheme() const { return distributed_scheme_.get(); }

  /// Plans the routes of `links`, and their hash, into `arena`. Keeps no pointer into either.
  /// `counters` are those of epoch `links.epoch - 2`, two per link of that epoch, or empty. So are
  /// `created_bytes`.
  PlannedRoutes plan_routes(const LinkPlan& links, Arena& arena,
                            std::span<const LinkCounters> counters,
                            CreatedBytes created_bytes = {});

  /// All that later routes depend on.
  Bytes save_state() const;
  void restore_state(ByteView state);

 private:
  std::vector<NodeId> find_targets(const LinkPlan& links) const;
  std::vector<Demand> delay_demand(const LinkPlan& links, CreatedBytes created_bytes);
  bool needs_distances() const;
  bool needs_revisions() const;

  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  unsigned thread_count_;
  std::vector<NodeId> receivers_;
  SchemeInstance<RoutingScheme> instance_;
  std::unique_ptr<Forwarder> forwarder_;
  std::unique_ptr<const DistributedScheme> distributed_scheme_;
  /// By link of the last planned epoch: its previous_index. Empty unless needs_counters().
  std::vector<LinkIndex> counted_links_;
  /// The CreatedBytes that have not yet reached `routing.demand_age`, from the oldest on.
  std::vector<std::vector<std::uint64_t>> recent_bytes_;
  SearchHistory history_;
};

}  // namespace orbitwarp
