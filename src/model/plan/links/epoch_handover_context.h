#pragma once

#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "model/orbit/site_conditions.h"
#include "model/plan/links/epoch_link_context.h"
#include "model/plan/links/ground_conditions.h"
#include "model/plan/links/site_assignment.h"
#include "orbitwarp/handover.h"

namespace orbitwarp {

/// The HandoverContext of the gateways or of the terminals in one epoch. Thread-safe.
class EpochHandoverContext final : public EpochLinkContext<HandoverContext> {
 public:
  struct Inputs {
    const GroundConditions& conditions;
    const SiteAssignment& previous_assignment;
    NodeKind kind;
    SiteRange sites;
    NodeId max_sites_per_satellite;
    std::span<const NodePair> gateway_links;
    /// Thread-safe.
    std::function<SiteCandidates(NodeId site)> get_site_candidates;
    /// Thread-safe.
    std::function<void(std::span<const NodeId>, const CandidateVisitor&)> visit_candidates;
  };

  EpochHandoverContext(const EpochGeometry& geometry, MeasuredLinks measured_links, Inputs inputs);

  NodeId get_first_site() const override { return inputs_.sites.first_site; }
  NodeId get_site_count() const override { return inputs_.sites.get_size(); }
  NodeKind get_site_kind() const override { return inputs_.kind; }
  SiteCandidates get_site_candidates(NodeId site) const override {
    return inputs_.get_site_candidates(validate_site(site));
  }
  void visit_candidates(std::span<const NodeId> sites,
                        const CandidateVisitor& visit_site) const override {
    for (const NodeId site : sites) validate_site(site);
    inputs_.visit_candidates(sites, visit_site);
  }
  NodeId get_max_sites_per_satellite() const override { return inputs_.max_sites_per_satellite; }
  std::span<const NodePair> get_gateway_links() const override { return inputs_.gateway_links; }
  std::optional<BeamSettings> get_beams() const override {
    return inputs_.kind == NodeKind::kTerminal ? get_scenario().beams : std::nullopt;
  }
  CellId get_cell(NodeId site) const override { return find_cell(site, get_start_ns()); }
  CellId get_previous_cell(NodeId site) const override {
    return find_cell(site, get_start_ns() - get_scenario().epoch_ns);
  }
  BeamUse get_beam_use(NodeId satellite) const override;
  std::uint64_t get_site_bytes(NodeId site) const override;
  double get_elevation_deg(NodeId site, NodeId satellite, TimeNs time_ns) const override;
  std::int64_t get_uplink_bps(NodeId site, NodeId satellite) const override {
    return get_rate_bps(validate_site(site), validate_satellite(satellite));
  }
  std::int64_t get_downlink_bps(NodeId site, NodeId satellite) const override {
    return get_rate_bps(validate_satellite(satellite), validate_site(site));
  }
  bool has_elevation_rates() const override {
    return !get_scenario().get_site_table(get_first_site()).rate_steps.empty() ||
           get_scenario().has_link_conditions();
  }
  bool is_visible(NodeId site, NodeId satellite, TimeNs time_ns) const override;
  TimeNs predict_visibility_end_ns(NodeId site, NodeId satellite) const override;

 private:
  CellId find_cell(NodeId site, TimeNs time_ns) const;
  std::vector<BeamUse> sum_previous_beam_uses() const;
  NodeId validate_site(NodeId node) const;
  std::int64_t get_rate_bps(NodeId from_node, NodeId to_node) const;
  const SiteTrack& get_site_track(NodeId site) const;

  Inputs inputs_;
  /// By site index. Empty if no link was measured.
  std::vector<std::uint64_t> site_bytes_;
  std::vector<LinkParameters> link_classes_ = list_link_classes(get_scenario());
  SiteConditions conditions_{get_scenario(), get_geometry().get_ephemeris(), get_epoch()};
  bool has_beams_ = get_beams().has_value();
  /// By satellite. Filled on first use.
  mutable std::vector<BeamUse> beam_uses_;
  mutable std::once_flag beam_use_flag_;
};

}  // namespace orbitwarp
