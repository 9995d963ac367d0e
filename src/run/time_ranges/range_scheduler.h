#pragma once

#include "run/time_ranges/range_forecast.h"
#include "run/time_ranges/range_graph.h"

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
    RangeBoundaries boundaries;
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
  /// `range` took `wall_s` from `first_epoch` to its end.
  void record_segment_time(RangeId range, Epoch first_epoch, double wall_s);
  /// The process of `range` has ended.
  void free_executor(RangeId range);
  /// The executor of `range` is unusable.
  void remove_executor(RangeId range);
  void remove_machine(const std::string& node_name);
  /// From now on, only the front runs.
  void abandon_later_ranges();

 private:
  enum class Stage : std::uint8_t {
    /// Two ranges test whether states converge, before the front releases most of its machine.
    kTrial,
    /// Ranges share machines, and cover only as much of the run as the slack allows.
    kWave,
    kParallel,
    kFrontOnly,
  };

  struct Executor {
    MachineInfo machine;
    std::optional<RangeId> range;
    /// For a segment of mean load. 0 until it is measured.
    double segment_wall_s = 0;
  };

  void enter_stage(Stage stage, std::uint32_t range_count);
  void update_stage();
  /// Enters kParallel or kWave with the range count that the slack allows.
  void choose_parallel_stage();
  /// The time that `share` needs for a segment, over that of its whole machine.
  double predict_slowdown(const MachineInfo& share) const;
  /// Of the front's executor, or 1 if it has none.
  double predict_front_slowdown() const;
  /// The slack at the start.
  double get_max_loss() const;
  void update_slack();
  double get_front_segment() const { return to_segments(graph_[graph_.find_front()].end_epoch); }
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
  static bool is_worth_moving(const Executor& from, const Executor& to, double work);
  /// Moves the chains that an idle executor would finish much sooner.
  void move_slow_chains();
  void release_idle_executors();
  /// Spares a front that has just started the boundaries at which it is unlikely to join.
  void reduce_front_boundaries();

  RangeGraph& graph_;
  const TimeRangePlan plan_;
  const RangeForecast forecast_{plan_};
  std::vector<MachineInfo> machines_;
  const Epoch end_epoch_;
  Stage stage_ = Stage::kParallel;
  bool is_stage_new_ = true;
  bool has_joined_ = false;
  /// Where the front was at the first update after the latest join.
  std::optional<double> last_join_segment_;
  /// The time that the front may still lose against a run on one whole machine. The unit is that
  /// machine's time for a segment of mean load.
  double slack_ = 0;
  /// The front, its position and its slowdown after the previous update.
  RangeId last_front_ = RangeGraph::kRoot;
  double last_front_segment_ = 0;
  double last_front_slowdown_ = 1;
  /// In kWave: the work of each range.
  double wave_work_ = 0;
  std::vector<Executor> executors_;
  std::vector<RangeStart> starts_;
};

}  // namespace orbitwarp
