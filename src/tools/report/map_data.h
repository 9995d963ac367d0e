// The frames of the report's map. Numbers are stored as base64 of 16-bit hundredths.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "results/summary/run_reader.h"
#include "tools/report/time_series.h"

namespace orbitwarp {

/// The network at the start of one epoch.
struct MapFrame {
  Epoch epoch = 0;
  TimeNs time_ns = 0;
  /// The longitude and latitude of each satellite, or of an even sample of a very large number.
  std::string satellites;
  /// For the busiest links between routers: the coordinates of both ends, and the utilization of
  /// the busier direction in percent. Sorted by decreasing utilization.
  std::string links;
  double peak_utilization_percent = 0;
};

/// The sizes of MapFrame::satellites, and of the rest of a frame.
std::size_t estimate_satellite_bytes(const Scenario& catalog);
std::size_t estimate_traffic_bytes();

/// At most `max_frame_count` frames, at evenly spaced epochs.
std::vector<MapFrame> read_map_frames(const RunReader& reader, std::size_t max_frame_count,
                                      unsigned thread_count);

/// For each of `flows`, its path in every epoch, or in evenly spaced epochs of a very long run. The
/// path is that of a sampled packet if there is one, and otherwise the shortest.
std::vector<ReportJson> encode_paths(const RunReader& reader, std::span<const FlowId> flows,
                                     NodeId relay_count, unsigned thread_count);

/// The first transmitters of rank_transmitters.
ReportJson encode_worst_transmitters(const RunReader& reader, EpochRange epochs,
                                     unsigned thread_count);

}  // namespace orbitwarp
