#include "machine/collector.h"

#include "results/statistics_codec.h"
#include "worker/checkpoint_format.h"

namespace orbitwarp {

Collector::Collector(const MachineContext& machine, ControlChannel& control)
    : machine_(machine), job_(machine.settings.job), control_(control) {
  if (job_.is_time_range()) return;
  Statistics& statistics = statistics_.emplace(machine.scenario);
  if (job_.machine_index != 0) return;
  for (const ObjectInfo& object : job_.statistics) {
    merge_encoded_statistics(read_object(job_.object_directory, object), statistics);
  }
}

void Collector::open_epoch(Epoch epoch, bool ends_segment, ExecutionMode mode) {
  mode_ = mode;
  if (!job_.is_time_range()) {
    std::unique_lock lock(segment_mutex_);
    segments_changed_.wait(
        lock, [&] { return uncommitted_end_epochs_.size() < kMaxUncommittedSegments; });
  }
  const std::scoped_lock lock(mutex_);
  if (!growing_segment_) {
    growing_segment_ = std::make_shared<SegmentFiles>();
    growing_segment_->report.first_epoch = epoch;
    growing_segment_->name = fmt::format("{:08}-{}-{}", epoch, job_.generation, job_.machine_index);
    growing_segment_->trace.emplace(job_.object_directory, growing_segment_->name + ".trace");
  }
  growing_segment_->report.mode = std::max(growing_segment_->report.mode, mode);
  open_epochs_[epoch] = {growing_segment_, ends_segment};
  if (ends_segment) growing_segment_.reset();
}

void Collector::add_machine_output(Epoch epoch, MachineEpochOutput output) {
  const std::scoped_lock lock(mutex_);
  OpenEpoch& state = open_epochs_.at(epoch);
  state.segment->trace->append(output.trace_blocks);
  if (!output.checkpoint_chunks.empty()) append_checkpoint_chunks(epoch, output.checkpoint_chunks);
  state.machine_output = std::move(output);
  merge_complete_epochs();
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
  const std::scoped_lock lock(segment_mutex_);
  std::erase_if(uncommitted_end_epochs_, [&](Epoch epoch) { return epoch <= end_epoch; });
  segments_changed_.notify_all();
}

void Collector::receive_frames() {
  Inbox& inbox = machine_.bus.get_collector_inbox();
  for (;;) {
    machine_.bus.get_collector_notifier().sleep_unless(kCollectorTopic,
                                                       [&] { return !inbox.is_empty(); });
    inbox.receive([&](const Frame& frame) {
      const std::scoped_lock lock(mutex_);
      OpenEpoch& state = open_epochs_.at(frame.epoch);
      if (frame.kind == FrameKind::kTraceBlock) {
        state.segment->trace->append(frame.payload);
      } else if (frame.kind == FrameKind::kCheckpointChunk) {
        append_checkpoint_chunks(frame.epoch, frame.payload);
      } else {
        state.worker_reports.emplace_back(frame.payload);
        report_added_.notify_one();
        merge_complete_epochs();
      }
    });
  }
}

void Collector::append_checkpoint_chunks(Epoch epoch, ByteView chunks) {
  SegmentFiles& segment = *open_epochs_.at(epoch).segment;
  if (!segment.checkpoint) {
    segment.checkpoint.emplace(job_.object_directory, segment.name + ".checkpoint");
    segment.checkpoint->append(encode_checkpoint_header(epoch + 1));
  }
  segment.checkpoint->append(chunks);
}

void Collector::merge_complete_epochs() {
  while (!open_epochs_.empty()) {
    const auto& [epoch, state] = *open_epochs_.begin();
    if (!state.machine_output ||
        state.worker_reports.size() < machine_.settings.layout.get_worker_count()) {
      return;
    }
    merge_epoch(epoch, state);
    open_epochs_.erase(open_epochs_.begin());
  }
}

void Collector::merge_epoch(Epoch epoch, const OpenEpoch& state) {
  SegmentFiles& segment = *state.segment;
  const auto add_statistics = [&](ByteView encoded) {
    // Most segments of a short time range are discarded, so merging them would be wasted.
    if (statistics_) return merge_encoded_statistics(encoded, *statistics_);
    segment.statistics += encoded;
  };
  const MachineEpochOutput& output = *state.machine_output;
  std::vector profiles = {output.profile};
  segment.report.state_digest = output.state_digest;
  for (const Bytes& bytes : state.worker_reports) {
    ByteReader reader(bytes);
    const auto report = reader.read_value<EpochReport>();
    profiles.push_back(report.profile);
    segment.report.transfer_balance += report.transfer_balance;
    segment.report.state_digest += report.state_digest;
    segment.report.packet_events += report.packet_events;
    if (reader.is_empty()) continue;
    const WorkerEpoch worker_epoch(reader.get_remaining());
    segment.report.digest += worker_epoch.digest;
    add_statistics(worker_epoch.statistics);
  }
  add_statistics(encode_machine_epoch(epoch, profiles, output.topology));
  if (!state.ends_segment) return;

  segment.report.end_epoch = epoch + 1;
  segment.report.end_ns = machine_.scenario.get_boundary_ns(epoch + 1);
  if (statistics_) segment.statistics = encode_statistics(*statistics_);
  const std::scoped_lock lock(segment_mutex_);
  complete_segments_.push_back(state.segment);
  uncommitted_end_epochs_.push_back(epoch + 1);
  segments_changed_.notify_all();
}

void Collector::finish_segments() {
  for (Epoch end_epoch = job_.first_epoch; end_epoch < job_.end_epoch;) {
    std::unique_lock lock(segment_mutex_);
    segments_changed_.wait(lock, [&] { return !complete_segments_.empty(); });
    const std::shared_ptr<SegmentFiles> segment = std::move(complete_segments_.front());
    complete_segments_.pop_front();
    lock.unlock();

    SegmentWritten& report = segment->report;
    report.trace = segment->trace->finish();
    if (segment->checkpoint) report.checkpoint = segment->checkpoint->finish();
    report.statistics =
        write_object(job_.object_directory, segment->name + ".statistics", segment->statistics);
    control_.send_report(report);
    end_epoch = report.end_epoch;
  }
}

}  // namespace orbitwarp
