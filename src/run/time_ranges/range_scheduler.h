#pragma once

#include "run/time_ranges/range_graph.h"
#include "run/time_ranges/range_plan.h"

namespace orbitwarp {

/// Decides which ranges run, and where. No decision can change a result. It does no I/O.
///
/// An *executor* is a share of one machine that runs one range at a time.
class RangeScheduler {
 public:
  /// `plan` has a resolved range count. The ranges end at `end_epoch`.
  RangeScheduler(RangeGraph& graph, const TimeRangePlan& plan, std::vector<MachineInfo> machines,
                 Epoch end_epoch);

  struct RangeStart {
    RangeId range;
    MachineInfo machine;
    /// The range from whose last checkpoint it continues. Absent if it starts from an empty
    /// network.
    std::optional<RangeId> predecessor;
  };
  /// Brings the set of running ranges up to date with the graph, to which it adds the new ones.
  std::vector<RangeStart> update_ranges();

  bool is_running(RangeId range) const;
  /// The machines that run a range, or are kept to do so.
  std::set<std::string> list_used_machines() const;
  std::size_t count_executors() const { return executors_.size(); }

  /// A comparison found two states equal, which shows that this scenario forgets its past.
  void record_join() {
    has_joined_ = true;
    last_join_segment_.reset();
  }
  void record_segment_time(RangeId range, double wall_s);
  /// The process of `range` has ended.
  void free_executor(RangeId range);
  /// The executor of `range` is unusable.
  void remove_executor(RangeId range);
  void remove_machine(const std::string& node_name);
  /// From now on, only the front runs.
  void abandon_later_ranges();

 private:
  enum class Stage : std::uint8_t {
    /// Two ranges test whether states converge, before the front gives up most of its machine.
    kTrial,
    kParallel,
    kFrontOnly,
  };

  struct Executor {
    MachineInfo machine;
    std::optional<RangeId> range;
    /// 0 until it is measured.
    double segment_wall_s = 0;
  };

  void enter_stage(Stage stage, std::uint32_t range_count);
  void update_stage();
  double to_segments(Epoch epoch) const {
    return static_cast<double>(epoch) / plan_.segment_epochs;
  }
  /// The segment at which `chain`, an element of `chains`, will probably join or end.
  double predict_end_segment(std::span<const RangeGraph::Chain> chains,
                             const RangeGraph::Chain& chain) const;
  /// The fastest idle executor, or null. One on `node_name` is preferred.
  Executor* find_idle_executor(const std::string& node_name = "");
  void start_range(Executor& executor, Epoch first_epoch, std::optional<RangeId> predecessor);
  void continue_chains();
  void spread_ranges();
  /// Lets `executor` take over part of the chain that would end last. Returns false if that gains
  /// nothing.
  bool split_longest_chain(Executor& executor);
  static bool is_worth_moving(const Executor& from, const Executor& to, double segment_count);
  /// Moves the chains that an idle executor would finish much sooner.
  void move_slow_chains();
  void release_idle_executors();

  RangeGraph& graph_;
  const TimeRangePlan plan_;
  std::vector<MachineInfo> machines_;
  const Epoch end_epoch_;
  Stage stage_ = Stage::kParallel;
  bool is_stage_new_ = true;
  bool has_joined_ = false;
  /// Where the front was at the first update after the latest join.
  std::optional<double> last_join_segment_;
  std::vector<Executor> executors_;
  std::vector<RangeStart> starts_;
};

}  // namespace orbitwarp
