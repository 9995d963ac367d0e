#include "model/plan/links/handover_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/prefetch.h"
#include "base/serialization.h"
#include "model/plan/links/epoch_handover_context.h"
#include "model/plan/links/handover_history.h"
#include "model/plan/links/site_priority.h"
#include "model/scenario/schedule.h"

namespace orbitwarp {

namespace {

SiteRange get_site_range(const Scenario& scenario, NodeKind kind) {
  const auto [first_site, end_site] = scenario.get_site_range(kind);
  return {first_site, end_site};
}

bool has_handover(const SiteSelection& selection) {
  const std::span<const NodeId> selected = selection.get_selected_satellites();
  const std::span<const NodeId> previous = selection.get_previous_satellites();
  return !selected.empty() && !previous.empty() && selected.front() != previous.front();
}

/// Records on which of one site's candidates a choice depends.
class CandidateRecorder final : public CandidateSource {
 public:
  explicit CandidateRecorder(std::span<const NodeId> candidates) : candidates_(candidates) {}

  bool is_candidate(NodeId /*site*/, NodeId satellite) override {
    // Full satellites stay full, so a negative answer cannot change.
    if (std::ranges::find(candidates_, satellite) == candidates_.end()) return false;
    has_several_dependencies_ |= dependency_ != kNoNode && dependency_ != satellite;
    dependency_ = satellite;
    return true;
  }

  Candidates list_candidates(NodeId /*site*/) override {
    has_several_dependencies_ = true;
    return {candidates_, candidates_};
  }

  /// kNoNode unless the choice depends on exactly one candidate.
  NodeId get_only_dependency() const { return has_several_dependencies_ ? kNoNode : dependency_; }

 private:
  std::span<const NodeId> candidates_;
  NodeId dependency_ = kNoNode;
  bool has_several_dependencies_ = false;
};

}  // namespace

/// The candidates of any site in the current epoch, before a site has chosen. Thread-safe.
class HandoverPlanner::EpochCandidates final : public CandidateSource {
 public:
  explicit EpochCandidates(HandoverPlanner& planner) : planner_(planner) {}

  SiteCandidates get_site_candidates(NodeId site) {
    return SiteCandidates(planner_.describe_site(site, get_track(site), {}, this));
  }

  bool is_candidate(NodeId site, NodeId satellite) override {
    return orbitwarp::is_candidate(geometry_, planner_.conditions_, site, get_track(site),
                                   satellite);
  }

  Candidates list_candidates(NodeId site) override {
    CandidateLists& lists = planner_.all_candidate_lists_;
    std::call_once(listing_flag_, [&] { planner_.list_candidates(*planner_.batches_, lists); });
    const std::span<const NodeId> candidates = lists.get_candidates(site);
    return {candidates, candidates};
  }

  void visit_candidates(std::span<const NodeId> sites, const CandidateVisitor& visit_site) {
    GroupSatellites& groups = planner_.group_satellites_;
    std::call_once(culling_flag_, [&] {
      groups.cull_for_groups(geometry_, planner_.conditions_, planner_.available_satellites_,
                             *planner_.batches_);
    });
    groups.visit_candidates(geometry_, planner_.conditions_, sites, visit_site);
  }

 private:
  const SiteTrack& get_track(NodeId site) const {
    return geometry_.get_ephemeris().get_site_track(site);
  }

  HandoverPlanner& planner_;
  const EpochGeometry& geometry_ = planner_.geometry_;
  std::once_flag listing_flag_;
  std::once_flag culling_flag_;
};

HandoverPlanner::HandoverPlanner(const EpochGeometry& geometry, const SchemeRegistry& registry,
                                 NodeKind kind, const std::optional<Located<std::string>>& scheme)
    : geometry_(geometry),
      registry_(registry),
      kind_(kind),
      table_(kind == NodeKind::kGateway ? geometry.get_scenario().gateways
                                        : geometry.get_scenario().terminals),
      sites_(get_site_range(geometry.get_scenario(), kind)),
      conditions_(geometry, table_, sites_),
      phases_(list_handover_phases(geometry.get_scenario(), kind), SchemeKind::kHandover, registry),
      assignment_(sites_, std::min(table_.antennas, geometry.get_scenario().get_satellite_count())),
      previous_assignment_(assignment_) {
  create_instance(scheme.value_or(table_.handover_scheme));
  if (kind == NodeKind::kTerminal)
    max_sites_per_satellite_ = geometry.get_scenario().handover.max_terminals_per_satellite;
  create_batches();
}

void HandoverPlanner::select_scheme(Epoch epoch) {
  if (!phases_.select_epoch(epoch)) return;
  create_instance(phases_.get_current().name);
  create_batches();
}

void HandoverPlanner::create_batches() {
  batches_ = std::make_shared<std::vector<SiteClusterIndex>>();
  // A sequential choice stores the candidates of a whole batch, so its size bounds the memory.
  // Only the id order can be split into batches.
  constexpr NodeId kOrderedBatchSize = 1 << 16;
  const NodeId batch_size =
      is_sequential() && !max_sites_per_satellite_ ? kOrderedBatchSize : sites_.get_size();
  for (NodeId site = sites_.first_site; site < sites_.end_site; site += batch_size) {
    batches_->emplace_back(SiteRange{site, std::min(site + batch_size, sites_.end_site)});
  }
}

void HandoverPlanner::create_instance(const Located<std::string>& scheme) {
  instance_ = registry_.create_scheme<HandoverSchemeBase>(scheme, phases_.get_current().options);
  independent_scheme_ = dynamic_cast<const HandoverScheme*>(instance_.scheme.get());
}

void HandoverPlanner::assign_satellites(MeasuredLinks measured_links,
                                        std::span<const NodePair> gateway_links) {
  steady_state_.reset();
  if (batches_->empty()) return;
  if (geometry_.get_start_ns() != 0 || !has_steady_start_)
    return choose_for_all_sites(measured_links, gateway_links);
  // Before epoch 0, only a restored steady state has assigned satellites.
  if (assignment_.is_empty()) {
    // Without state or a limit, only the previous satellites carry the past into an epoch.
    // Choices that have not read them are the same after any history.
    if (supports_negative_times() && !max_sites_per_satellite_ && !has_scheme_state()) {
      is_probing_ = true;
      choose_for_all_sites(measured_links, gateway_links);
      is_probing_ = false;
      if (!has_read_previous_) return;
      create_instance(table_.handover_scheme);
    }
    HandoverHistory history = simulate_handover_history(geometry_, registry_, kind_, *this);
    assignment_ = std::move(history.assignment);
    if (history.scheme_state) instance_.restore_state(*history.scheme_state);
    steady_state_ = save_state();
  }
  choose_for_all_sites(measured_links, gateway_links);
  // Epoch 0 has no handovers.
  previous_assignment_.clear();
}

void HandoverPlanner::choose_for_all_sites(MeasuredLinks measured_links,
                                           std::span<const NodePair> gateway_links) {
  std::swap(assignment_, previous_assignment_);
  assignment_.clear();
  // Epoch 0 has no handovers, and so no old links.
  retains_old_links_ = kind_ == NodeKind::kTerminal && geometry_.get_start_ns() != 0 &&
                       geometry_.get_scenario().handover.make_before_break;
  load_available_satellites(geometry_, available_satellites_);
  if (is_sequential()) site_counts_.assign(geometry_.get_scenario().get_satellite_count(), 0);
  for (SiteClusterIndex& batch : *batches_)
    batch.update_clusters(geometry_.get_ephemeris(), geometry_.get_start_ns());
  EpochCandidates candidates(*this);
  const EpochHandoverContext context(
      geometry_, reads_counters(geometry_.get_epoch()) ? measured_links : MeasuredLinks(),
      {.conditions = conditions_,
       .previous_assignment = previous_assignment_,
       .kind = kind_,
       .sites = sites_,
       .max_sites_per_satellite = max_sites_per_satellite_.value_or(sites_.get_size()),
       .gateway_links = gateway_links,
       .get_site_candidates = std::bind_front(&EpochCandidates::get_site_candidates, &candidates),
       .visit_candidates = std::bind_front(&EpochCandidates::visit_candidates, &candidates)});
  instance_.call_with_error_context(geometry_.get_epoch(), [&] {
    instance_.scheme->begin_epoch(context);
    for (SiteClusterIndex& batch : *batches_) {
      if (is_sequential()) {
        choose_sequentially(context, batch);
      } else {
        choose_in_parallel(context, batch);
      }
    }
  });
  add_second_links(std::exchange(deferred_old_links_, {}));
  add_second_links(std::exchange(deferred_second_choices_, {}));
}

void HandoverPlanner::retain_old_link(const SiteSelection& selection,
                                      std::vector<NodeId>& selected) {
  const NodeId site = selection.get_site();
  bool is_deferred = false;
  for (const NodeId satellite : selection.get_previous_satellites()) {
    if (satellite == selected.front() || !selection.is_candidate(satellite)) continue;
    const bool is_second_choice = selected.size() > 1 && selected[1] == satellite;
    if (!max_sites_per_satellite_ || (is_second_choice && !is_deferred)) {
      selected.resize(2);
      selected[1] = satellite;
      return;
    }
    deferred_old_links_.push_back({satellite, site});
    is_deferred = true;
  }
  if (!is_deferred || selected.size() < 2) return;
  deferred_second_choices_.push_back({selected[1], site});
  selected.pop_back();
}

void HandoverPlanner::add_second_links(std::span<const NodePair> links) {
  for (const auto [satellite, site] : links) {
    const std::span<const NodeId> selected = assignment_.get_satellites(site);
    if (selected.size() > 1 || site_counts_[satellite] >= *max_sites_per_satellite_) continue;
    ++site_counts_[satellite];
    assignment_.set_satellites(site, std::array{selected.front(), satellite});
  }
}

template <typename Task>
void HandoverPlanner::visit_regions(const SiteClusterIndex& index, const Task& task) const {
  constexpr std::size_t kSiteCostNs = 300;
  constexpr std::size_t kCullingCostNs = 2;
  const std::span<const ClusterRegion> regions = index.get_regions();
  const std::size_t cost_ns =
      index.get_range().get_size() * kSiteCostNs +
      regions.size() * geometry_.get_available_satellites().size() * kCullingCostNs;
  geometry_.get_threads().run_tasks(regions.size(), cost_ns,
                                    [&](std::size_t region) { task(region, regions[region]); });
}

void HandoverPlanner::list_candidates(std::span<const SiteClusterIndex> batches,
                                      CandidateLists& lists) const {
  std::size_t region_count = 0;
  for (const SiteClusterIndex& batch : batches)
    region_count = std::max(region_count, batch.get_regions().size());
  lists.reset_lists({batches.front().get_range().first_site, batches.back().get_range().end_site},
                    region_count);
  for (const SiteClusterIndex& batch : batches) {
    visit_regions(batch, [&](std::size_t region_index, const ClusterRegion& region) {
      RegionSearch search(geometry_, conditions_, available_satellites_, region);
      search.visit_sites([](NodeId) {},
                         [&](const IndexedSite& site) {
                           lists.set_candidates(region_index, site.site,
                                                search.list_candidates(site.site).all);
                         });
    });
  }
}

SiteCandidates::Inputs HandoverPlanner::describe_site(NodeId site, const SiteTrack& track,
                                                      const Candidates& candidates,
                                                      CandidateSource* source) const {
  const bool reports_read = geometry_.get_start_ns() == 0 && !has_read_previous_;
  return track.apply_to_pose(geometry_.get_start_ns(), [&](const SitePose& pose) {
    return SiteCandidates::Inputs{
        .site = site,
        .antenna_count = table_.antennas,
        .position = pose.position,
        .zenith = pose.zenith,
        .satellite_positions = geometry_.get_start_positions(),
        .candidates = candidates,
        .candidate_source = source,
        .previous_satellites = previous_assignment_.get_satellites(site),
        .has_read_previous = reports_read ? &has_read_previous_ : nullptr};
  });
}

inline void HandoverPlanner::prefetch_site(NodeId site) const {
  previous_assignment_.prefetch_site(site);
  assignment_.prefetch_site(site);
  if (independent_scheme_ != nullptr) independent_scheme_->prefetch_site(site);
}

void HandoverPlanner::choose_in_parallel(const HandoverContext& context,
                                         const SiteClusterIndex& index) {
  visit_regions(index, [&](std::size_t, const ClusterRegion& region) {
    if (is_probing_ && has_read_previous_) return;
    std::vector<NodeId> selected;
    RegionSearch search(geometry_, conditions_, available_satellites_, region);
    search.visit_sites([&](NodeId site) { prefetch_site(site); },
                       [&](const IndexedSite& site) {
                         choose_for_site(context, describe_site(site.site, site.track, {}, &search),
                                         selected);
                       });
  });
}

void HandoverPlanner::choose_sequentially(const HandoverContext& context,
                                          const SiteClusterIndex& index) {
  const SiteRange sites = index.get_range();
  list_candidates({&index, 1}, candidate_lists_);
  const std::vector<NodeId> order = order_sites(sites);
  // The threads take the cache misses of a window of sites, so that this one reads in sequence. The
  // id order has few misses, and is faster with a window that stays in the cache.
  const std::size_t window_size = (max_sites_per_satellite_ ? 64 : 1) * ThreadBudget::kChunkSize;
  constexpr std::size_t kSiteCostNs = 100;
  std::vector<GatheredSites> chunks(
      ThreadBudget::count_chunks(std::min(order.size(), window_size)));
  for (std::size_t first = 0; first < order.size(); first += window_size) {
    const auto window =
        std::span(order).subspan(first, std::min(window_size, order.size() - first));
    geometry_.get_threads().run_chunks(
        window.size(), kSiteCostNs, [&](std::size_t begin, std::size_t end) {
          GatheredSites& chunk = chunks[begin / ThreadBudget::kChunkSize];
          candidate_lists_.gather_sites(geometry_.get_ephemeris(),
                                        window.subspan(begin, end - begin), chunk);
          prepare_choices(context, chunk);
        });
    for (GatheredSites& chunk : std::span(chunks).first(ThreadBudget::count_chunks(window.size())))
      choose_in_order(context, chunk);
  }
}

void HandoverPlanner::prepare_choices(const HandoverContext& context, GatheredSites& chunk) {
  constexpr std::size_t kPrefetchDistance = 8;
  // After so many consecutive failed speculations, the chunk's other sites probably read lists too.
  constexpr unsigned kMaxFailureCount = 16;
  const bool can_speculate = !retains_old_links_ && independent_scheme_ != nullptr &&
                             independent_scheme_->supports_speculative_choices();
  unsigned failure_count = 0;
  std::vector<NodeId> selected;
  chunk.pending_choices.clear();
  for (std::uint32_t index = 0; index < chunk.sites.size(); ++index) {
    GatheredSites::Entry& entry = chunk.sites[index];
    const std::span<const NodeId> candidates = remove_full_satellites(chunk.get_candidates(entry));
    entry.candidate_count = candidates.size();
    if (candidates.empty()) continue;
    chunk.pending_choices.push_back({index, entry.site});
    if (!can_speculate || failure_count == kMaxFailureCount) continue;

    prefetch_site(chunk.sites[std::min(index + kPrefetchDistance, chunk.sites.size() - 1)].site);
    CandidateRecorder recorder(candidates);
    selected.clear();
    SiteSelection selection(describe_site(entry.site, entry.track, {}, &recorder), selected);
    independent_scheme_->choose_satellites(context, selection);
    if (selected.size() == 1 && selected.front() == recorder.get_only_dependency()) {
      chunk.pending_choices.back().speculative_satellite = selected.front();
      assignment_.set_satellites(entry.site, selected);
      failure_count = 0;
    } else {
      ++failure_count;
    }
  }
}

void HandoverPlanner::choose_in_order(const HandoverContext& context, GatheredSites& chunk) {
  constexpr std::size_t kPrefetchDistance = 8;
  const std::span choices = chunk.pending_choices;
  std::vector<NodeId> selected;
  for (std::size_t index = 0; index < choices.size(); ++index) {
    const auto& upcoming = choices[std::min(index + kPrefetchDistance, choices.size() - 1)];
    if (upcoming.speculative_satellite == kNoNode) prefetch_site(upcoming.site);
    const auto [entry_index, site, speculative_satellite] = choices[index];
    if (speculative_satellite != kNoNode) {
      if (site_counts_[speculative_satellite] < *max_sites_per_satellite_) {
        ++site_counts_[speculative_satellite];
        continue;
      }
      assignment_.set_satellites(site, std::array{kNoNode});
    }
    const GatheredSites::Entry& entry = chunk.sites[entry_index];
    const std::span<const NodeId> candidates = remove_full_satellites(chunk.get_candidates(entry));
    if (candidates.empty()) continue;
    choose_for_site(context, describe_site(site, entry.track, {candidates, candidates}, nullptr),
                    selected);
    for (const NodeId satellite : selected) ++site_counts_[satellite];
  }
}

std::vector<NodeId> HandoverPlanner::order_sites(SiteRange sites) const {
  std::vector<NodeId> order;
  for (NodeId site = sites.first_site; site < sites.end_site; ++site) {
    if (geometry_.is_available(site)) order.push_back(site);
  }
  if (max_sites_per_satellite_)
    sort_by_priority(geometry_, conditions_, previous_assignment_, order);
  return order;
}

std::span<const NodeId> HandoverPlanner::remove_full_satellites(
    std::span<NodeId> candidates) const {
  if (!max_sites_per_satellite_) return candidates;
  const std::uint32_t limit = *max_sites_per_satellite_;
  std::size_t count = 0;
  for (const NodeId satellite : candidates) {
    candidates[count] = satellite;
    count += site_counts_[satellite] < limit;
  }
  return candidates.first(count);
}

void HandoverPlanner::choose_for_site(const HandoverContext& context,
                                      const SiteCandidates::Inputs& site,
                                      std::vector<NodeId>& selected) {
  selected.clear();
  SiteSelection selection(site, selected);
  if (independent_scheme_ != nullptr) {
    independent_scheme_->choose_satellites(context, selection);
  } else {
    static_cast<SequentialHandoverScheme&>(*instance_.scheme).choose_satellites(context, selection);
  }
  validate_selection(selection);
  if (retains_old_links_ && has_handover(selection)) retain_old_link(selection, selected);
  assignment_.set_satellites(site.site, selected);
}

void HandoverPlanner::validate_selection(const SiteSelection& selection) const {
  const std::span<const NodeId> selected = selection.get_selected_satellites();
  if (selected.size() > table_.antennas) {
    throw Error("cannot link site {} to nodes {}: its antenna count is {}", selection.get_site(),
                fmt::join(selected, ", "), table_.antennas);
  }
  for (auto node = selected.begin(); node != selected.end(); ++node) {
    const bool is_duplicate = std::find(selected.begin(), node, *node) != node;
    if (!is_duplicate && selection.is_candidate(*node)) continue;
    throw Error("cannot link site {} to node {}: {}", selection.get_site(), *node,
                is_duplicate ? "it is selected twice" : describe_non_candidate(*node));
  }
}

std::string_view HandoverPlanner::describe_non_candidate(NodeId node) const {
  if (node >= geometry_.get_scenario().get_satellite_count()) return "it is not a satellite";
  if (!geometry_.is_available(node)) return "it is in an outage or a detected failure";
  if (max_sites_per_satellite_ && site_counts_[node] >= *max_sites_per_satellite_)
    return "it has reached handover.max_terminals_per_satellite";
  return "it is not visible throughout the epoch, or its link is in a detected failure";
}

Bytes HandoverPlanner::save_state() const {
  return serialize_values(assignment_, instance_.save_state());
}

void HandoverPlanner::restore_state(ByteView state) {
  Bytes scheme_state;
  deserialize_values(state, assignment_, scheme_state);
  instance_.restore_state(scheme_state);
}

}  // namespace orbitwarp
