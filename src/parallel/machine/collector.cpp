#include "parallel/machine/collector.h"

#include "parallel/sync/frame_assembler.h"
#include "results/statistics/statistics_codec.h"

namespace orbitwarp {

Collector::Collector(const MachineContext& machine, ControlChannel& control,
                     UsageMeter& usage_meter)
    : machine_(machine), job_(machine.settings.job), control_(control), usage_meter_(usage_meter) {}

void Collector::load_statistics() {
  Statistics& statistics = statistics_.emplace(machine_.scenario);
  if (job_.machine_index != 0) return;
  for (const ObjectInfo& object : job_.statistics) {
    merge_encoded_statistics(read_object(job_.object_directory, object), statistics);
  }
}

void Collector::wait_for_backlog() {
  std::unique_lock lock(mutex_);
  // The pipeline itself keeps up to three stages open.
  constexpr std::size_t kMaxOpenStages = 4;
  for (;;) {
    const bool awaits_merge = open_stages_.size() >= kMaxOpenStages;
    if (!awaits_merge &&
        (job_.is_time_range() || uncommitted_ends_ns_.size() < kMaxUncommittedSegments))
      return;
    const TimeCategory segment_category =
        complete_segments_.empty() ? TimeCategory::kWaitingForCommit : TimeCategory::kDisk;
    const ScopedTimeCategory category(awaits_merge ? TimeCategory::kDisk : segment_category);
    backlog_reduced_.wait(lock);
  }
}

std::optional<double> Collector::get_planned_s() const {
  const std::scoped_lock lock(mutex_);
  return planned_s_;
}

bool Collector::is_timed(Epoch epoch) const {
  const Epoch epoch_count = machine_.scenario.get_epoch_count();
  const Epoch stride = (epoch_count + kMaxTimedEpochCount - 1) / kMaxTimedEpochCount;
  return (epoch + 1) % stride == 0 || epoch + 1 == epoch_count;
}

bool Collector::has_commit_backlog() const {
  const std::scoped_lock lock(mutex_);
  return !job_.is_time_range() && uncommitted_ends_ns_.size() >= kMaxUncommittedSegments / 2;
}

std::shared_ptr<Collector::SegmentFiles> Collector::create_segment(
    Epoch epoch, std::optional<Stage> stage_after_cut) const {
  auto segment = std::make_shared<SegmentFiles>();
  segment->report.first_epoch = epoch;
  segment->name = fmt::format("{:08}-{}-{}", epoch, job_.generation, job_.machine_index);
  // The objects of two copies hold the same records in another order, so their names must differ.
  if (job_.copy_index > 0) segment->name += 'm';
  if (stage_after_cut) segment->name += fmt::format("-{}", *stage_after_cut);
  segment->trace.emplace(job_.object_directory, segment->name + ".trace");
  return segment;
}

void Collector::open_stage(const EpochContext& context, TimeNs end_ns, bool ends_segment) {
  const double planned_s = read_clock_s();
  std::unique_lock lock(mutex_);
  planned_s_ = planned_s_.value_or(planned_s);
  lock.unlock();
  wait_for_backlog();
  if (!growing_segment_) growing_segment_ = create_segment(context.plan.epoch, std::nullopt);
  lock.lock();
  open_stages_[context.stage] = {.segment = growing_segment_,
                                 .epoch = context.plan.epoch,
                                 .end_ns = end_ns,
                                 .ends_segment = ends_segment,
                                 .planned_s = planned_s};
  if (ends_segment) growing_segment_.reset();
}

void Collector::cut_stage(Stage stage, TimeNs cut_ns) {
  const std::shared_ptr<SegmentFiles> segment = get_segment(stage);
  const auto next_segment = create_segment(cut_ns / machine_.scenario.epoch_ns, stage + 1);
  if (growing_segment_ == segment) growing_segment_ = next_segment;
  const std::scoped_lock lock(mutex_);
  if (auto next_epoch = open_stages_.extract(stage + 1)) {
    ++next_epoch.key();
    if (next_epoch.mapped().segment == segment) next_epoch.mapped().segment = next_segment;
    open_stages_.insert(std::move(next_epoch));
  }
  OpenStage& state = open_stages_.at(stage);
  (open_stages_[stage + 1] = state).segment = next_segment;
  state.end_ns = cut_ns;
  state.ends_segment = true;
}

void Collector::record_mode(Stage stage, ExecutionMode mode) {
  mode_ = mode;
  const std::scoped_lock lock(mutex_);
  open_stages_.at(stage).mode = mode;
}

void Collector::request_checkpoint() {
  is_checkpoint_requested_ = true;
  machine_.bus.get_planner_notifier().wake();
}

CheckpointPosition Collector::get_end_position(const OpenStage& state) const {
  const Scenario& scenario = machine_.scenario;
  if (state.end_ns == scenario.get_boundary_ns(state.epoch + 1)) return {state.epoch + 1};
  return {state.epoch, state.end_ns - scenario.get_boundary_ns(state.epoch)};
}

void Collector::add_machine_output(Stage stage, MachineStageOutput output) {
  append_trace_blocks(stage, output.trace_blocks);
  if (!output.checkpoint_chunks.empty()) append_checkpoint_chunks(stage, output.checkpoint_chunks);
  const std::scoped_lock lock(mutex_);
  OpenStage& state = open_stages_.at(stage);
  state.machine_output = std::move(output);
  if (is_complete(state)) stage_completed_.notify_one();
}

Statistics Collector::wait_for_statistics(Stage stage) {
  Statistics statistics(machine_.scenario);
  std::unique_lock lock(mutex_);
  const std::vector<Bytes>& reports = open_stages_.at(stage).worker_reports;
  for (std::size_t index = 0; index < machine_.settings.layout.get_worker_count(); ++index) {
    report_added_.wait(lock, [&] { return index < reports.size(); });
    const ByteView worker_epoch = ByteView(reports[index]).substr(sizeof(EpochReport));
    if (!worker_epoch.empty())
      merge_encoded_statistics(WorkerEpoch(worker_epoch).statistics, statistics);
  }
  return statistics;
}

void Collector::acknowledge_commit(TimeNs end_ns) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(uncommitted_ends_ns_, [&](TimeNs time_ns) { return time_ns <= end_ns; });
  backlog_reduced_.notify_one();
}

void Collector::receive_frames() {
  Inbox& inbox = machine_.bus.get_collector_inbox();
  FrameAssembler assembler;
  const auto accept_frame = [&](const Frame& frame) {
    if (frame.kind == FrameKind::kTraceBlock) {
      append_trace_blocks(frame.stage, frame.payload);
    } else if (frame.kind == FrameKind::kCheckpointChunk) {
      append_checkpoint_chunks(frame.stage, frame.payload);
    } else {
      const std::scoped_lock lock(mutex_);
      OpenStage& state = open_stages_.at(frame.stage);
      state.worker_reports.emplace_back(frame.payload);
      report_added_.notify_one();
      if (is_complete(state)) stage_completed_.notify_one();
    }
  };
  for (;;) {
    machine_.bus.get_collector_notifier().sleep_unless(kCollectorTopic,
                                                       [&] { return !inbox.is_empty(); });
    inbox.receive([&](const Frame& frame) { assembler.add_frame(frame, accept_frame); });
  }
}

std::shared_ptr<Collector::SegmentFiles> Collector::get_segment(Stage stage) {
  const std::scoped_lock lock(mutex_);
  return open_stages_.at(stage).segment;
}

void Collector::append_trace_blocks(Stage stage, ByteView blocks) {
  const std::shared_ptr<SegmentFiles> segment = get_segment(stage);
  const std::scoped_lock lock(segment->mutex);
  segment->trace->append(blocks);
}

void Collector::append_checkpoint_chunks(Stage stage, ByteView chunks) {
  std::unique_lock stages_lock(mutex_);
  const std::shared_ptr<SegmentFiles> segment = open_stages_.at(stage).segment;
  const CheckpointPosition position = get_end_position(open_stages_.at(stage));
  stages_lock.unlock();
  const std::scoped_lock lock(segment->mutex);
  if (!segment->checkpoint) {
    segment->checkpoint.emplace(job_.object_directory, segment->name + ".checkpoint");
    segment->checkpoint->append(encode_checkpoint_header(position));
  }
  segment->checkpoint->append(chunks);
}

bool Collector::is_complete(const OpenStage& state) const {
  return state.machine_output &&
         state.worker_reports.size() == machine_.settings.layout.get_worker_count();
}

void Collector::merge_stages() {
  if (!job_.is_time_range()) load_statistics();
  for (Stage stage = machine_.settings.first_stage;; ++stage) {
    std::unique_lock lock(mutex_);
    stage_completed_.wait(
        lock, [&] { return open_stages_.contains(stage) && is_complete(open_stages_.at(stage)); });
    const OpenStage state = std::move(open_stages_.extract(stage).mapped());
    lock.unlock();
    backlog_reduced_.notify_one();
    merge_stage(state);
    if (state.end_ns == machine_.settings.end_ns) return;
  }
}

void Collector::merge_stage(const OpenStage& state) {
  const Epoch epoch = state.epoch;
  const CheckpointPosition end = get_end_position(state);
  const bool is_cut = end.offset_ns > 0;
  SegmentFiles& segment = *state.segment;
  segment.report.mode = std::max(segment.report.mode, state.mode);
  std::vector<ByteView> encoded_statistics;
  const MachineStageOutput& output = *state.machine_output;
  std::vector profiles = {output.profile};
  segment.report.state_digest = output.state_digest;
  segment.report.predicted_s += output.predicted_s;
  EpochTimes times{epoch, state.planned_s};
  for (const Bytes& bytes : state.worker_reports) {
    ByteReader reader(bytes);
    const auto report = reader.read_value<EpochReport>();
    profiles.push_back(report.profile);
    times.executed_s = std::max(times.executed_s, report.executed_s);
    times.handed_off_s = std::max(times.handed_off_s, report.handed_off_s);
    segment.report.transfer_balance += report.transfer_balance;
    segment.report.state_digest += report.state_digest;
    segment.report.packet_events += report.packet_events;
    if (reader.is_empty()) continue;
    const WorkerEpoch worker_epoch(reader.get_remaining());
    segment.report.digest += worker_epoch.digest;
    encoded_statistics.push_back(worker_epoch.statistics);
  }
  segment.report.executed_s = times.executed_s;
  // The profiles and times of the last stage cover the whole epoch.
  if (is_cut) profiles.clear();
  if (!is_cut && is_timed(epoch)) segment.report.epoch_times.push_back(times);
  const Bytes machine_statistics = encode_machine_epoch(epoch, profiles, output.topology);
  encoded_statistics.emplace_back(machine_statistics);
  const unsigned thread_count = machine_.settings.core_count;
  if (statistics_) {
    merge_encoded_statistics(encoded_statistics, *statistics_, thread_count);
  } else {
    // Most segments of a short time range are discarded, so merging them would be wasted.
    for (const ByteView encoded : encoded_statistics) segment.statistics += encoded;
  }
  if (!state.ends_segment) return;

  segment.report.end_epoch = end.epoch;
  segment.report.end_ns = state.end_ns;
  segment.report.ends_within_epoch = is_cut;
  if (statistics_) segment.statistics = encode_statistics(*statistics_, thread_count);
  const std::scoped_lock lock(mutex_);
  complete_segments_.push_back(state.segment);
  uncommitted_ends_ns_.push_back(state.end_ns);
  segment_completed_.notify_one();
}

void Collector::finish_segments() {
  for (TimeNs end_ns = 0; end_ns < machine_.settings.end_ns;) {
    std::unique_lock lock(mutex_);
    segment_completed_.wait(lock, [&] { return !complete_segments_.empty(); });
    const std::shared_ptr<SegmentFiles> segment = std::move(complete_segments_.front());
    complete_segments_.pop_front();
    lock.unlock();

    SegmentWritten& report = segment->report;
    report.trace = segment->trace->finish();
    if (segment->checkpoint) report.checkpoint = segment->checkpoint->finish();
    report.statistics =
        write_object(job_.object_directory, segment->name + ".statistics", segment->statistics);
    report.usage = usage_meter_.sample_usage();
    report.planned_s = get_planned_s().value();
    report.written_s = read_clock_s();
    control_.send_report(report);
    end_ns = report.end_ns;
  }
}

}  // namespace orbitwarp
