#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "model/plan/links/candidate_finder.h"
#include "model/plan/links/candidate_lists.h"
#include "model/plan/links/site_assignment.h"
#include "model/plan/registry/scheme_phases.h"
#include "orbitwarp/handover.h"

namespace orbitwarp {

/// Runs the handover scheme of the gateways or of the terminals, and validates its choices.
class HandoverPlanner {
 public:
  /// `scheme` replaces the one that the scenario selects for `kind`.
  HandoverPlanner(const EpochGeometry& geometry, const SchemeRegistry& registry, NodeKind kind,
                  const std::optional<Located<std::string>>& scheme = {});

  Bytes save_scheme_state() const { return instance_.save_state(); }
  bool has_scheme_state() const { return !save_scheme_state().empty(); }
  bool supports_negative_times() const { return instance_.scheme->supports_negative_times(); }
  bool needs_counters() const { return sites_.get_size() > 0 && phases_.needs_counters(); }
  /// Whether the current scheme reads the link counters when it plans `epoch`.
  bool reads_counters(Epoch epoch) const {
    return sites_.get_size() > 0 && instance_.description.needs_link_counters &&
           phases_.get_current().has_measurements(epoch);
  }
  /// Starts the scheme that the schedule has for `epoch`, unless that is the current one.
  void select_scheme(Epoch epoch);

  /// Assigns satellites for the current epoch of the geometry, which follows that of the last call.
  /// `gateway_links` are those of the same epoch, in ascending order.
  void assign_satellites(MeasuredLinks measured_links,
                         std::span<const NodePair> gateway_links = {});

  /// Uses the spatial index of `other`, which has the same sites, if its batches are the same.
  void share_index(const HandoverPlanner& other) {
    if (other.batches_->size() == batches_->size()) batches_ = other.batches_;
  }

  void disable_steady_start() { has_steady_start_ = false; }

  const SiteAssignment& get_assignment() const { return assignment_; }
  const SiteAssignment& get_previous_assignment() const { return previous_assignment_; }

  Bytes save_state() const;
  void restore_state(ByteView state);
  /// save_state between the steady start and epoch 0, if the last assign_satellites ran both.
  const std::optional<Bytes>& get_steady_state() const { return steady_state_; }

 private:
  class EpochCandidates;

  void create_instance(const Located<std::string>& scheme);
  void create_batches();
  void choose_for_all_sites(MeasuredLinks measured_links, std::span<const NodePair> gateway_links);
  /// Calls `task(region_index, region)` for the regions of `index`, in parallel.
  template <typename Task>
  void visit_regions(const SiteClusterIndex& index, const Task& task) const;
  /// `batches` are consecutive.
  void list_candidates(std::span<const SiteClusterIndex> batches, CandidateLists& lists) const;
  SiteCandidates::Inputs describe_site(NodeId site, const SiteTrack& track,
                                       const Candidates& candidates, CandidateSource* source) const;
  void choose_in_parallel(const HandoverContext& context, const SiteClusterIndex& index);
  void choose_sequentially(const HandoverContext& context, const SiteClusterIndex& index);
  /// Fills `chunk.pending_choices`, with the satellites that are full so far. Thread-safe.
  void prepare_choices(const HandoverContext& context, GatheredSites& chunk);
  void choose_in_order(const HandoverContext& context, GatheredSites& chunk);
  /// The available sites in the order of a sequential choice: by id, unless satellites can be full.
  std::vector<NodeId> order_sites(SiteRange sites) const;
  void prefetch_site(NodeId site) const;
  /// Runs the scheme for one site, records its choice, and leaves it in `selected`.
  void choose_for_site(const HandoverContext& context, const SiteCandidates::Inputs& site,
                       std::vector<NodeId>& selected);
  /// Replaces the second choice of a terminal with a handover by an old link. Under a limit, that
  /// link could fill a satellite on which the scheme's assignment of a later terminal relies, so
  /// the second link is deferred until all have chosen, and counts toward no limit until then.
  void retain_old_link(const SiteSelection& selection, std::vector<NodeId>& selected);
  /// Adds, in order, each link whose terminal has a free antenna and whose satellite is not full.
  void add_second_links(std::span<const NodePair> links);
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
  SchemePhases phases_;
  SchemeInstance<HandoverSchemeBase> instance_;
  /// The scheme of instance_, or null if that is a SequentialHandoverScheme.
  const HandoverScheme* independent_scheme_ = nullptr;
  std::optional<std::uint32_t> max_sites_per_satellite_;
  /// Consecutive ranges of sites, each with its own index.
  std::shared_ptr<std::vector<SiteClusterIndex>> batches_;
  SiteAssignment assignment_;
  SiteAssignment previous_assignment_;
  bool has_steady_start_ = geometry_.get_scenario().handover.steady_start;
  std::optional<Bytes> steady_state_;
  /// Whether the scheme has read previous_assignment_ in epoch 0.
  mutable std::atomic<bool> has_read_previous_ = false;
  /// Whether the current choices are discarded once has_read_previous_ is set.
  bool is_probing_ = false;
  /// Whether make-before-break applies to this epoch.
  bool retains_old_links_ = false;
  // Pairs of a satellite and a terminal, from retain_old_link.
  std::vector<NodePair> deferred_old_links_;
  std::vector<NodePair> deferred_second_choices_;
  SatelliteBlocks available_satellites_;
  /// Of the batch that is choosing in id order.
  CandidateLists candidate_lists_;
  /// Of all sites. Only filled in an epoch in which the scheme asks for them.
  CandidateLists all_candidate_lists_;
  /// Only filled in an epoch in which the scheme calls HandoverContext::visit_candidates.
  GroupSatellites group_satellites_;
  /// By satellite: the sites that have chosen it in this epoch. Only if is_sequential().
  std::vector<std::uint32_t> site_counts_;
};

}  // namespace orbitwarp
