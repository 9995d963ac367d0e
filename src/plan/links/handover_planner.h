#pragma once

#include <optional>
#include <vector>

#include "orbitwarp/handover.h"
#include "plan/links/candidate_finder.h"
#include "plan/links/candidate_lists.h"
#include "plan/links/site_assignment.h"
#include "plan/registry/scheme_registry.h"

namespace orbitwarp {

/// Runs the handover scheme of the gateways or of the terminals, and validates its choices.
class HandoverPlanner {
 public:
  HandoverPlanner(const EpochGeometry& geometry, const SchemeRegistry& registry, NodeKind kind);

  bool has_scheme_state() const { return !instance_.save_state().empty(); }
  bool needs_counters() const {
    return sites_.get_size() > 0 && instance_.description.needs_link_counters;
  }

  /// Assigns satellites for the current epoch of the geometry, which follows that of the last call.
  /// `gateway_links` are those of the same epoch, in ascending order.
  void assign_satellites(MeasuredLinks measured_links,
                         std::span<const NodePair> gateway_links = {});

  const SiteAssignment& get_assignment() const { return assignment_; }
  const SiteAssignment& get_previous_assignment() const { return previous_assignment_; }

  Bytes save_state() const;
  void restore_state(ByteView state);

 private:
  /// Calls `task(region_index, region)` for the regions of `index`, in parallel.
  template <typename Task>
  void visit_regions(const SiteClusterIndex& index, const Task& task) const;
  /// `batches` are consecutive.
  void list_candidates(std::span<const SiteClusterIndex> batches, CandidateLists& lists) const;
  SiteCandidates::Inputs describe_site(NodeId site, const SiteTrack& track,
                                       const Candidates& candidates) const;
  void choose_in_parallel(const HandoverContext& context, const SiteClusterIndex& index);
  void choose_sequentially(const HandoverContext& context, const SiteClusterIndex& index);
  /// The order of a sequential choice: by id, unless satellites can be full. Then connected sites
  /// come first, and a seeded draw breaks the ties. Requires the sites' candidate lists.
  std::vector<NodeId> order_sites(SiteRange sites);
  /// Runs the scheme for one site, records its choice, and leaves it in `selected`.
  void choose_for_site(const HandoverContext& context, NodeId site, const SiteTrack& track,
                       const Candidates& candidates, std::vector<NodeId>& selected);
  /// Gives second antennas to old_satellites_. It follows all choices, so that it cannot fill a
  /// satellite on which a scheme's assignment relies.
  void retain_old_links();
  void validate_selection(const SiteSelection& selection) const;
  std::string_view describe_non_candidate(NodeId node) const;

  std::span<const NodeId> remove_full_satellites(std::span<NodeId> candidates) const;

  bool is_sequential() const { return independent_scheme_ == nullptr || max_sites_per_satellite_; }

  const EpochGeometry& geometry_;
  SchemeRegistry registry_;
  NodeKind kind_;
  const SiteTable& table_;
  SiteRange sites_;
  GroundConditions conditions_;
  SchemeInstance<HandoverSchemeBase> instance_;
  /// The scheme of instance_, or null if that is a SequentialHandoverScheme.
  const HandoverScheme* independent_scheme_;
  std::optional<std::uint32_t> max_sites_per_satellite_;
  /// Consecutive ranges of sites, each with its own index.
  std::vector<SiteClusterIndex> batches_;
  SiteAssignment assignment_;
  SiteAssignment previous_assignment_;
  /// By site index: the satellite that make-before-break should keep, or kNoNode. Empty without it.
  std::vector<NodeId> old_satellites_;
  SatelliteBlocks available_satellites_;
  /// Of the batch that is choosing in id order.
  CandidateLists candidate_lists_;
  /// Of all sites. Only filled in an epoch in which the scheme asks for them.
  CandidateLists all_candidate_lists_;
  /// By satellite: the sites that have chosen it in this epoch. Only if is_sequential().
  std::vector<std::uint32_t> site_counts_;
};

}  // namespace orbitwarp
