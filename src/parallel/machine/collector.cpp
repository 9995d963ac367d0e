#include "parallel/machine/collector.h"

#include "parallel/sync/frame_assembler.h"
#include "parallel/worker/checkpoint_format.h"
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

void Collector::wait_for_backlog(std::unique_lock<std::mutex>& lock) {
  // The pipeline itself keeps up to three epochs open.
  constexpr std::size_t kMaxOpenEpochs = 4;
  for (;;) {
    const bool awaits_merge = open_epochs_.size() >= kMaxOpenEpochs;
    if (!awaits_merge &&
        (job_.is_time_range() || uncommitted_end_epochs_.size() < kMaxUncommittedSegments))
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

void Collector::open_epoch(Epoch epoch, bool ends_segment, ExecutionMode mode) {
  mode_ = mode;
  const double planned_s = read_clock_s();
  std::unique_lock lock(mutex_);
  planned_s_ = planned_s_.value_or(planned_s);
  wait_for_backlog(lock);
  lock.unlock();
  if (!growing_segment_) {
    growing_segment_ = std::make_shared<SegmentFiles>();
    growing_segment_->report.first_epoch = epoch;
    growing_segment_->name = fmt::format("{:08}-{}-{}", epoch, job_.generation, job_.machine_index);
    growing_segment_->trace.emplace(job_.object_directory, growing_segment_->name + ".trace");
  }
  growing_segment_->report.mode = std::max(growing_segment_->report.mode, mode);
  lock.lock();
  open_epochs_[epoch] = {growing_segment_, ends_segment, planned_s};
  if (ends_segment) growing_segment_.reset();
}

void Collector::add_machine_output(Epoch epoch, MachineEpochOutput output) {
  append_trace_blocks(epoch, output.trace_blocks);
  if (!output.checkpoint_chunks.empty()) append_checkpoint_chunks(epoch, output.checkpoint_chunks);
  const std::scoped_lock lock(mutex_);
  OpenEpoch& state = open_epochs_.at(epoch);
  state.machine_output = std::move(output);
  if (is_complete(state)) epoch_completed_.notify_one();
}

Statistics Collector::wait_for_statistics(Epoch epoch) {
  Statistics statistics(machine_.scenario);
  std::unique_lock lock(mutex_);
  const std::vector<Bytes>& reports = open_epochs_.at(epoch).worker_reports;
  for (std::size_t index = 0; index < machine_.settings.layout.get_worker_count(); ++index) {
    report_added_.wait(lock, [&] { return index < reports.size(); });
    const ByteView worker_epoch = ByteView(reports[index]).substr(sizeof(EpochReport));
    if (!worker_epoch.empty())
      merge_encoded_statistics(WorkerEpoch(worker_epoch).statistics, statistics);
  }
  return statistics;
}

void Collector::acknowledge_commit(Epoch end_epoch) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(uncommitted_end_epochs_, [&](Epoch epoch) { return epoch <= end_epoch; });
  backlog_reduced_.notify_one();
}

void Collector::receive_frames() {
  Inbox& inbox = machine_.bus.get_collector_inbox();
  FrameAssembler assembler;
  const auto accept_frame = [&](const Frame& frame) {
    if (frame.kind == FrameKind::kTraceBlock) {
      append_trace_blocks(frame.epoch, frame.payload);
    } else if (frame.kind == FrameKind::kCheckpointChunk) {
      append_checkpoint_chunks(frame.epoch, frame.payload);
    } else {
      const std::scoped_lock lock(mutex_);
      OpenEpoch& state = open_epochs_.at(frame.epoch);
      state.worker_reports.emplace_back(frame.payload);
      report_added_.notify_one();
      if (is_complete(state)) epoch_completed_.notify_one();
    }
  };
  for (;;) {
    machine_.bus.get_collector_notifier().sleep_unless(kCollectorTopic,
                                                       [&] { return !inbox.is_empty(); });
    inbox.receive([&](const Frame& frame) { assembler.add_frame(frame, accept_frame); });
  }
}

std::shared_ptr<Collector::SegmentFiles> Collector::get_segment(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  return open_epochs_.at(epoch).segment;
}

void Collector::append_trace_blocks(Epoch epoch, ByteView blocks) {
  const std::shared_ptr<SegmentFiles> segment = get_segment(epoch);
  const std::scoped_lock lock(segment->mutex);
  segment->trace->append(blocks);
}

void Collector::append_checkpoint_chunks(Epoch epoch, ByteView chunks) {
  const std::shared_ptr<SegmentFiles> segment = get_segment(epoch);
  const std::scoped_lock lock(segment->mutex);
  if (!segment->checkpoint) {
    segment->checkpoint.emplace(job_.object_directory, segment->name + ".checkpoint");
    segment->checkpoint->append(encode_checkpoint_header(epoch + 1));
  }
  segment->checkpoint->append(chunks);
}

bool Collector::is_complete(const OpenEpoch& state) const {
  return state.machine_output &&
         state.worker_reports.size() == machine_.settings.layout.get_worker_count();
}

void Collector::merge_epochs() {
  if (!job_.is_time_range()) load_statistics();
  for (Epoch epoch = job_.first_epoch; epoch < job_.end_epoch; ++epoch) {
    std::unique_lock lock(mutex_);
    epoch_completed_.wait(
        lock, [&] { return open_epochs_.contains(epoch) && is_complete(open_epochs_.at(epoch)); });
    const OpenEpoch state = std::move(open_epochs_.extract(epoch).mapped());
    lock.unlock();
    backlog_reduced_.notify_one();
    merge_epoch(epoch, state);
  }
}

void Collector::merge_epoch(Epoch epoch, const OpenEpoch& state) {
  SegmentFiles& segment = *state.segment;
  std::vector<ByteView> encoded_statistics;
  const MachineEpochOutput& output = *state.machine_output;
  std::vector profiles = {output.profile};
  segment.report.state_digest = output.state_digest;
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
  if (is_timed(epoch)) segment.report.epoch_times.push_back(times);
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

  segment.report.end_epoch = epoch + 1;
  segment.report.end_ns = machine_.scenario.get_boundary_ns(epoch + 1);
  if (statistics_) segment.statistics = encode_statistics(*statistics_, thread_count);
  const std::scoped_lock lock(mutex_);
  complete_segments_.push_back(state.segment);
  uncommitted_end_epochs_.push_back(epoch + 1);
  segment_completed_.notify_one();
}

void Collector::finish_segments() {
  for (Epoch end_epoch = job_.first_epoch; end_epoch < job_.end_epoch;) {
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
    end_epoch = report.end_epoch;
  }
}

}  // namespace orbitwarp
