#pragma once

#include <memory>
#include <span>

#include "base/arena.h"
#include "base/bytes.h"
#include "model/plan/epoch_plan.h"
#include "model/plan/routes/demand_matrix.h"
#include "model/plan/routes/forwarder.h"

namespace orbitwarp {

class DistributedScheme;

/// Loads the scenario's plugins, and checks its scheme names and options. Throws InputError.
void validate_schemes(const Scenario& scenario);

/// True if a plugin of `scenario` has a routing, handover or topology scheme.
bool has_planning_plugin(const Scenario& scenario);
/// True if a scheme of `scenario` reads link counters.
bool needs_link_counters(const Scenario& scenario);
/// True if a routing scheme of `scenario` reads the demand.
bool needs_demand(const Scenario& scenario);

/// Computes the plans of consecutive epochs. The plans do not depend on `thread_count`. No thread
/// outlives a call, and worker processes are forked after construction, before the first plan.
class Planner {
 public:
  Planner(const Scenario& scenario, const Ephemeris& ephemeris, unsigned thread_count);
  ~Planner();

  /// needs_link_counters of the scenario.
  bool needs_counters() const;
  bool needs_demand() const;

  /// Null if the routing scheme of `epoch` has no per-packet half.
  const Forwarder* get_forwarder(Epoch epoch = 0) const;
  /// The instance that creates the routers' agents, or null if the routing scheme of `epoch` has
  /// none.
  const DistributedScheme* get_distributed_scheme(Epoch epoch = 0) const;

  /// For estimates: the plans then differ from those of a run in the terminals' satellites.
  void disable_terminal_steady_start();

  /// Plans the next epoch `k` into `arena`, and keeps no pointer into it. If needs_counters() and
  /// k >= 2, `counters` are those of epoch k - 2, two per link of that epoch; otherwise empty.
  /// The same holds for needs_demand() and `created_bytes`.
  /// Throws Error with the scheme's name, the epoch and the nodes if a scheme's answer is invalid.
  EpochPlan plan_next_epoch(Arena& arena, std::span<const LinkCounters> counters,
                            CreatedBytes created_bytes = {});
  // The two halves of plan_next_epoch. With built-in schemes they may run at the same time, for
  // different epochs and arenas.
  LinkPlan plan_next_links(Arena& arena, std::span<const LinkCounters> counters);
  EpochPlan plan_routes(const LinkPlan& links, Arena& arena, std::span<const LinkCounters> counters,
                        CreatedBytes created_bytes = {});

  // These two require that no scheme needs counters or demand. They may reset and use `scratch`.
  /// Has the effect of plan_next_epoch on the state.
  void skip_epoch(Arena& scratch);
  /// Gives a new planner the state before `epoch`. If the choice of links seems to forget its past,
  /// only the last epochs are planned. The caller must then prove the result.
  void estimate_state(Epoch epoch, Arena& scratch);

  /// All that later plans depend on, including the number of the next epoch.
  Bytes save_state() const { return save_state(save_link_state()); }
  /// The part of the state that plan_next_links changes.
  Bytes save_link_state() const;
  /// `initial_link_state` was saved before the links of epoch 0, which are the last planned. The
  /// result gives the same plans, but does not repeat the steady start.
  Bytes add_steady_start(ByteView initial_link_state) const;
  /// `link_state` was saved before the epoch whose routes are planned next.
  Bytes save_state(const Bytes& link_state) const;
  void restore_state(ByteView state);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace orbitwarp
