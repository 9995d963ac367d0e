#include "results/summary/derived_files.h"

#include "results/summary/summary_files.h"

namespace orbitwarp {

void visit_derived_files(
    const RunSnapshot& run, const RunInfo& info,
    const std::function<void(const std::filesystem::path&, const ContentWriter&)>& visit_file) {
  const Epoch epoch_count = run.reader.get_complete_epoch_count();
  visit_file("run.json", [&](const ByteSink& sink) {
    write_run_json(info, std::span(run.statistics.profiles).first(epoch_count),
                   run.statistics.sum_epochs(0, epoch_count).packet_events, sink);
  });
  // The statistics of a replay start with packets in flight, so they describe no whole run.
  if (run.reader.get_replay_filter()) return;
  for (const auto& file : format_statistics_files(run.reader, run.statistics)) {
    visit_file(std::filesystem::path(kStatisticsDirectoryName) / file.first,
               [&](const ByteSink& sink) { sink(file.second); });
  }
}

}  // namespace orbitwarp
