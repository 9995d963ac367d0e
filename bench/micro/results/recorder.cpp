// Replays the saved hops of a run's first epoch through an EpochRecorder, in time
// order. Usage: bench_recorder RUN_DIRECTORY
#include <fmt/core.h>

#include <ctime>

#include "results/statistics/epoch_recorder.h"
#include "results/summary/run_reader.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxLoadedRows = 5'000'000;
constexpr std::size_t kReplayedRows = 32 * EpochRecorder::kDefaultMaxBufferedRows;

template <typename Row>
std::vector<Row> load_rows(const RunReader& reader, TimeNs Row::*time_ns) {
  std::vector<Row> rows;
  for (auto cursor = reader.read_rows<Row>({0, 1});
       cursor.has_row() && rows.size() < kMaxLoadedRows; cursor.advance()) {
    rows.push_back(cursor.get_row());
  }
  std::ranges::sort(rows, {}, time_ns);
  return rows;
}

template <typename Row>
void measure_replay(const char* name, const Scenario& catalog, const std::vector<Row>& rows,
                    auto record_row) {
  if (rows.empty()) return;
  double size_bytes = 0;
  EpochRecorder recorder(
      catalog, [&](ByteView block) { size_bytes += block.size(); },
      std::min(rows.size(), EpochRecorder::kDefaultMaxBufferedRows));
  std::size_t row_count = 0;
  const std::clock_t start = std::clock();
  for (; row_count < kReplayedRows; row_count += rows.size()) {
    for (const Row& row : rows) record_row(recorder, row);
  }
  fmt::print("{:14} {:5.1f} ns, {:5.2f} bytes per row\n", name,
             1e9 * (std::clock() - start) / CLOCKS_PER_SEC / row_count, size_bytes / row_count);
}

void measure_recorder(const RunReader& reader) {
  const Scenario& catalog = reader.get_catalog();
  const std::vector<HopRecord> hops = load_rows(reader, &HopRecord::arrive_ns);
  for (const bool is_sampled : {false, true}) {
    measure_replay(is_sampled ? "saved hop" : "unsaved hop", catalog, hops,
                   [&](EpochRecorder& recorder, const HopRecord& hop) {
                     recorder.record_hop(hop, is_sampled);
                   });
  }
}

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: bench_recorder RUN_DIRECTORY\n");
    return 2;
  }
  orbitwarp::measure_recorder(orbitwarp::RunReader(arguments[1]));
}
