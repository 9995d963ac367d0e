#include "model/plan/links/epoch_handover_context.h"

#include "model/orbit/beam_allocation.h"

namespace orbitwarp {

EpochHandoverContext::EpochHandoverContext(const EpochGeometry& geometry,
                                           MeasuredLinks measured_links, Inputs inputs)
    : EpochLinkContext(geometry, measured_links,
                       inputs.kind == NodeKind::kGateway ? RandomPurpose::kGatewayHandover
                                                         : RandomPurpose::kTerminalHandover),
      inputs_(std::move(inputs)),
      site_bytes_(measured_links.links.empty() ? 0 : inputs_.sites.get_size()) {
  const SiteRange sites = inputs_.sites;
  const auto [links, counters] = measured_links;
  for (std::size_t link = 0; link < links.size(); ++link) {
    for (const NodeId node : {links[link].node_a, links[link].node_b}) {
      if (!sites.contains_node(node)) continue;
      site_bytes_[node - sites.first_site] +=
          counters[2 * link].bytes + counters[2 * link + 1].bytes;
    }
  }
}

CellId EpochHandoverContext::find_cell(NodeId site, TimeNs time_ns) const {
  validate_site(site);
  return has_beams_ ? get_geometry().get_cells().find_cell(site, time_ns) : kNoCell;
}

BeamUse EpochHandoverContext::get_beam_use(NodeId satellite) const {
  std::call_once(beam_use_flag_, [&] { beam_uses_ = sum_previous_beam_uses(); });
  return beam_uses_[validate_satellite(satellite)];
}

std::vector<BeamUse> EpochHandoverContext::sum_previous_beam_uses() const {
  std::vector<BeamUse> uses(get_satellite_count());
  if (!has_beams_ || get_epoch() == 0) return uses;
  const BeamAllocation allocation = allocate_beams(get_geometry().get_cells(), get_epoch() - 1,
                                                   inputs_.previous_assignment.list_links());
  for (const CellDownlink& downlink : allocation.downlinks) {
    BeamUse& use = uses[downlink.satellite];
    ++use.cell_count;
    use.beam_count += 1.0 * downlink.rate_bps / get_scenario().terminals.downlink_bps;
  }
  return uses;
}

std::uint64_t EpochHandoverContext::get_site_bytes(NodeId site) const {
  const NodeId index = validate_site(site) - inputs_.sites.first_site;
  return site_bytes_.empty() ? 0 : site_bytes_[index];
}

double EpochHandoverContext::get_elevation_deg(NodeId site, NodeId satellite,
                                               TimeNs time_ns) const {
  return get_geometry().get_ephemeris().get_elevation_deg(validate_site(site),
                                                          validate_satellite(satellite), time_ns);
}

bool EpochHandoverContext::is_visible(NodeId site, NodeId satellite, TimeNs time_ns) const {
  return inputs_.conditions.compute_margin_km(get_site_track(site), validate_satellite(satellite),
                                              time_ns) >= 0;
}

TimeNs EpochHandoverContext::predict_visibility_end_ns(NodeId site, NodeId satellite) const {
  return inputs_.conditions.predict_visibility_end_ns(get_site_track(site),
                                                      validate_satellite(satellite));
}

NodeId EpochHandoverContext::validate_site(NodeId node) const {
  if (!inputs_.sites.contains_node(node)) {
    throw Error("node {} is not one of the scheme's sites, {} to {}", node,
                inputs_.sites.first_site, inputs_.sites.end_site - 1);
  }
  return node;
}

std::int64_t EpochHandoverContext::get_rate_bps(NodeId from_node, NodeId to_node) const {
  return conditions_.get_mean_rate_bps(
      link_classes_[get_geometry().find_link_class(from_node, to_node)], from_node, to_node);
}

const SiteTrack& EpochHandoverContext::get_site_track(NodeId site) const {
  return get_geometry().get_ephemeris().get_site_track(validate_site(site));
}

}  // namespace orbitwarp
