#include "tools/report/map_data.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/base64.h"
#include "base/parallel.h"
#include "model/orbit/ephemeris.h"
#include "results/summary/link_utilization.h"
#include "tools/export/transmitters.h"
#include "tools/report/flow_paths.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxSatelliteCount = 20'000;
constexpr std::size_t kMaxLinkCount = 1500;
constexpr std::size_t kMaxPathCount = 400;
constexpr std::size_t kMaxTransmitterCount = 10;
/// The base64 length of one number, rounded up.
constexpr std::size_t kBytesPerNumber = 3;

/// Collects the numbers of one layer of a frame.
class LayerEncoder {
 public:
  LayerEncoder(const Ephemeris& ephemeris, TimeNs time_ns)
      : ephemeris_(ephemeris), time_ns_(time_ns) {}

  void add_number(double value) {
    hundredths_.push_back(std::min<long>(std::lround(100 * value), INT16_MAX));
  }
  void add_node(NodeId node) {
    const GeodeticPosition position = ephemeris_.get_geodetic_position(node, time_ns_);
    add_number(position.longitude_deg);
    add_number(position.latitude_deg);
  }
  std::string encode() const { return encode_base64(view_range_bytes(hundredths_)); }

 private:
  const Ephemeris& ephemeris_;
  TimeNs time_ns_;
  std::vector<std::int16_t> hundredths_;
};

std::size_t count_drawn_satellites(const Scenario& catalog) {
  return std::min<std::size_t>(catalog.get_satellite_count(), kMaxSatelliteCount);
}

void add_satellites(const Scenario& catalog, const Ephemeris& ephemeris, MapFrame& frame) {
  LayerEncoder layer(ephemeris, frame.time_ns);
  const std::size_t count = count_drawn_satellites(catalog);
  for (std::size_t i = 0; i < count; ++i) layer.add_node(i * catalog.get_satellite_count() / count);
  frame.satellites = layer.encode();
}

void add_links(const RunReader& reader, const Ephemeris& ephemeris, MapFrame& frame) {
  const std::vector<LinkRecord> links = reader.read_links(frame.epoch);
  const std::vector utilizations =
      compute_link_utilizations(reader.get_catalog(), frame.epoch, links);
  std::vector<std::pair<double, LinkEnds>> used_links;
  for (std::size_t i = 0; i < links.size(); ++i) {
    const double percent = 100 * std::max(utilizations[2 * i], utilizations[2 * i + 1]);
    if (percent > 0 && links[i].node_b < reader.get_catalog().get_router_count()) {
      used_links.emplace_back(percent, links[i]);
    }
  }
  std::ranges::sort(used_links, std::greater());
  used_links.resize(std::min(used_links.size(), kMaxLinkCount));

  LayerEncoder layer(ephemeris, frame.time_ns);
  for (const auto& [percent, link] : used_links) {
    layer.add_node(link.node_a);
    layer.add_node(link.node_b);
    layer.add_number(percent);
    frame.peak_utilization_percent = std::max(frame.peak_utilization_percent, percent);
  }
  frame.links = layer.encode();
}

/// The distance between at most `max_count` evenly spaced epochs.
Epoch compute_epoch_stride(const RunReader& reader, std::size_t max_count) {
  return (reader.get_epoch_count() + max_count - 1) / max_count;
}

}  // namespace

std::size_t estimate_satellite_bytes(const Scenario& catalog) {
  return 2 * kBytesPerNumber * count_drawn_satellites(catalog);
}

std::size_t estimate_traffic_bytes() { return 5 * kBytesPerNumber * kMaxLinkCount; }

std::vector<MapFrame> read_map_frames(const RunReader& reader, std::size_t max_frame_count,
                                      unsigned thread_count) {
  const Scenario& catalog = reader.get_catalog();
  const Ephemeris ephemeris(catalog);
  const Epoch stride = compute_epoch_stride(reader, max_frame_count);
  std::vector<MapFrame> frames;
  for (Epoch epoch = 0; epoch < reader.get_epoch_count(); epoch += stride)
    frames.push_back({epoch, catalog.get_boundary_ns(epoch)});
  run_in_parallel(frames.size(), thread_count, [&](std::size_t index, unsigned) {
    add_satellites(catalog, ephemeris, frames[index]);
    add_links(reader, ephemeris, frames[index]);
  });
  return frames;
}

std::vector<ReportJson> encode_paths(const RunReader& reader, std::span<const FlowId> flows,
                                     NodeId relay_count, unsigned thread_count) {
  const Scenario& catalog = reader.get_catalog();
  const Ephemeris ephemeris(catalog);
  const Epoch stride = compute_epoch_stride(reader, kMaxPathCount);
  const std::size_t path_count = (reader.get_epoch_count() + stride - 1) / stride;
  std::vector<ReportJson> paths(flows.size(), ReportJson::array_t(path_count));
  run_in_parallel(path_count, thread_count, [&](std::size_t index, unsigned) {
    const Epoch epoch = index * stride;
    std::optional<LinkGraph> graph;
    for (std::size_t i = 0; i < flows.size(); ++i) {
      std::vector<NodeId> nodes = find_sampled_path(reader, epoch, flows[i]);
      const bool is_sampled = !nodes.empty();
      if (!is_sampled) {
        if (!graph) graph.emplace(reader, ephemeris, epoch, relay_count, flows);
        const Flow& flow = catalog.flows[flows[i]];
        nodes = graph->find_shortest_path(flow.source, flow.destination);
      }
      LayerEncoder layer(ephemeris, catalog.get_boundary_ns(epoch));
      for (const NodeId node : nodes) layer.add_node(node);
      paths[i][index] = {{"epoch", epoch}, {"points", layer.encode()}, {"is_sampled", is_sampled}};
    }
  });
  return paths;
}

ReportJson encode_worst_transmitters(const RunReader& reader, EpochRange epochs,
                                     unsigned thread_count) {
  const Scenario& catalog = reader.get_catalog();
  const Ephemeris ephemeris(catalog);
  ReportJson json = ReportJson::array();
  for (const TransmitterTotals& totals : rank_transmitters(reader, thread_count, epochs)) {
    const TimeNs peak_ns = catalog.get_boundary_ns(totals.peak_epoch);
    const GeodeticPosition position = ephemeris.get_geodetic_position(totals.id.from_node, peak_ns);
    json.push_back({{"label", format_transmitter(catalog, totals.id)},
                    {"drops", totals.drops},
                    {"max_queue_ms", round_number(1.0 * totals.max_queue_ns / kMillisecond)},
                    {"peak_utilization_percent", round_number(100 * totals.peak_utilization)},
                    {"peak_time_s", encode_seconds(peak_ns)},
                    {"position",
                     {round_number(position.longitude_deg), round_number(position.latitude_deg)}}});
    if (json.size() == kMaxTransmitterCount) break;
  }
  return json;
}

}  // namespace orbitwarp
