#include "results/statistics/run_statistics.h"

#include <cmath>
#include <numeric>

#include "base/byte_stream.h"
#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "results/statistics/delivery_gaps.h"
#include "results/statistics/statistics_codec.h"

namespace orbitwarp {

namespace {

EpochProfile convert_profile(const ExecutionProfile& profile) {
  EpochProfile addend{.null_messages = profile.null_messages,
                      .migrated_satellites = profile.migrated_satellites,
                      .busiest_router_events = profile.busiest_router_events,
                      .rounds = profile.rounds,
                      .machine_rounds = profile.machine_rounds,
                      .worker_lookahead_ns = profile.worker_lookahead_ns,
                      .machine_lookahead_ns = profile.machine_lookahead_ns};
  if (profile.role == ExecutionProfile::Role::kOwnerWorker) {
    addend.workers = 1;
    addend.owner_events = addend.busiest_owner_events = profile.executed_events;
  } else if (profile.role == ExecutionProfile::Role::kReplicaWorker) {
    addend.halo_workers = 1;
    addend.halo_events = profile.executed_events;
  }
  const std::array phase_seconds = {profile.events_s,  profile.waiting_s, profile.planning_s,
                                    profile.handoff_s, profile.output_s,  profile.checkpoint_s};
  std::ranges::transform(phase_seconds, addend.phase_microseconds.begin(),
                         [](double seconds) { return std::llround(std::max(seconds, 0.0) * 1e6); });
  addend.split_routers = profile.split_routers;
  addend.owner_microseconds = addend.busiest_owner_microseconds =
      addend.workers * addend.phase_microseconds.front();
  return addend;
}

}  // namespace

WorkerEpoch::WorkerEpoch(ByteView bytes)
    : statistics(bytes.substr(0, bytes.size() - sizeof digest)),
      digest(ByteReader(bytes.substr(statistics.size())).read_value<std::uint64_t>()) {}

Bytes encode_machine_epoch(Epoch epoch, std::span<const ExecutionProfile> profiles,
                           const TopologyCounts& topology) {
  StatisticsEncoder encoder;
  encoder.add_epoch(epoch, {.links = topology.links,
                            .links_added = topology.links_added,
                            .links_removed = topology.links_removed,
                            .nodes_changed = topology.nodes_changed,
                            .handovers = topology.handovers});
  EpochProfile total{.machines = profiles.empty() ? 0U : 1U};
  for (const ExecutionProfile& profile : profiles) total.merge(convert_profile(profile));
  total.busiest_machine_events = total.owner_events;
  encoder.add_profile(epoch, total);
  return encoder.finish_object();
}

/// Encodes all but `statistics.flows` and `statistics.flow_metrics`.
static Bytes encode_other_sections(const Statistics& statistics) {
  StatisticsEncoder encoder;
  for (Epoch epoch = 0; epoch < statistics.epochs.size(); ++epoch) {
    encoder.add_epoch(epoch, statistics.epochs[epoch]);
    encoder.add_profile(epoch, statistics.profiles[epoch]);
  }
  for (std::size_t table = 0; table < statistics.tables.size(); ++table) {
    encoder.add_table(table, statistics.tables[table]);
  }
  for (std::size_t index = 0; index < statistics.delay_ends.size(); ++index) {
    encoder.add_delay_ends(index, statistics.delay_ends[index]);
  }
  // The order of the hash table depends on its history.
  std::vector<std::pair<std::uint64_t, __int128_t>> counters(statistics.interval_counters.begin(),
                                                             statistics.interval_counters.end());
  std::ranges::sort(counters, {}, [](const auto& counter) { return counter.first; });
  for (const auto& [key, value] : counters) encoder.add_interval_counter(key, value);
  for (const auto& [index, span] : coalesce_delivery_spans(statistics.delivery_spans))
    encoder.add_delivery_span(index, span);
  return encoder.finish_object();
}

Bytes encode_statistics(const Statistics& statistics, unsigned thread_count) {
  // The columns of one part fit the second-level cache.
  constexpr std::size_t kFlowsPerPart = 8192;
  const std::size_t flow_count = statistics.flows.size();
  std::vector<Bytes> parts(2 + flow_count / kFlowsPerPart);
  run_in_parallel(parts.size(), std::min<std::size_t>(thread_count, parts.size() - 1),
                  [&](std::size_t part, unsigned) {
                    if (part == 0) {
                      parts[part] = encode_other_sections(statistics);
                      return;
                    }
                    StatisticsEncoder encoder;
                    for (FlowId flow = (part - 1) * kFlowsPerPart;
                         flow < std::min(part * kFlowsPerPart, flow_count); ++flow)
                      encoder.add_flow(flow, statistics.flows[flow]);
                    const std::size_t sum_count = statistics.flow_metrics.size();
                    for (std::size_t index = sum_count * (part - 1) / (parts.size() - 1);
                         index < sum_count * part / (parts.size() - 1); ++index)
                      encoder.add_flow_metric(index, statistics.flow_metrics[index]);
                    parts[part] = encoder.finish_object();
                  });
  return std::accumulate(parts.begin(), parts.end(), Bytes());
}

Statistics read_statistics_objects(const std::filesystem::path& directory,
                                   const StatisticsShape& shape,
                                   std::span<const ObjectInfo> objects) {
  // Bounds the memory.
  constexpr std::size_t kBatchSize = 8;
  const unsigned thread_count = count_available_cores();
  Statistics total(shape);
  for (std::size_t first = 0; first < objects.size(); first += kBatchSize) {
    std::vector<Bytes> contents(std::min(kBatchSize, objects.size() - first));
    run_in_parallel(contents.size(), thread_count, [&](std::size_t index, unsigned) {
      contents[index] = read_object(directory, objects[first + index]);
    });
    merge_encoded_statistics(std::vector<ByteView>(contents.begin(), contents.end()), total,
                             thread_count);
  }
  return total;
}

ObjectInfo merge_statistics_objects(const std::filesystem::path& directory,
                                    const StatisticsMerge& merge) {
  return write_object(
      directory, merge.name,
      encode_statistics(read_statistics_objects(directory, merge.shape, merge.objects),
                        count_available_cores()));
}

}  // namespace orbitwarp
