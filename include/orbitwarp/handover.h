// Handover schemes: which satellites serve each terminal or gateway in an epoch.
//
// The terminals and the gateways each have their own instance of their scheme. In every epoch the
// engine calls begin_epoch, and then choose_satellites once for each site that has a candidate.
//
// With `handover.steady_start`, another instance first runs through steps of one or more epochs
// before time 0, in which get_start_ns() is negative, get_epoch() is 0, and counters and beam uses
// are zero. Epoch 0 continues from its satellites and its declared state.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "orbitwarp/beams.h"
#include "orbitwarp/link_context.h"
#include "orbitwarp/site_selection.h"

namespace orbitwarp {

/// How far past the end of an epoch visibility is predicted.
inline constexpr TimeNs kVisibilityHorizonNs = 86'400 * kSecond;

/// `candidates` is valid during the call.
using CandidateVisitor = std::function<void(std::size_t index, std::span<const NodeId> candidates)>;

class HandoverContext : public LinkContext {
 public:
  /// This instance serves the sites in [get_first_site(), get_first_site() + get_site_count()).
  /// Every `site` argument below is one of them.
  virtual NodeId get_first_site() const = 0;
  virtual NodeId get_site_count() const = 0;
  virtual NodeKind get_site_kind() const = 0;

  /// The candidates of `site` before any site has chosen, so that none is full. There may be none.
  /// The first SiteCandidates::get_candidates of an epoch finds and stores those of all sites.
  virtual SiteCandidates get_site_candidates(NodeId site) const = 0;
  /// Calls `visit_site(index, candidates)` for each of `sites` in turn, with the same satellites,
  /// and stores no list. It suits a scheme that needs each list once, or the lists of only some
  /// sites. It is fastest for many sites in the order of their cells.
  virtual void visit_candidates(std::span<const NodeId> sites,
                                const CandidateVisitor& visit_site) const = 0;
  /// How many sites may choose one satellite: `handover.max_terminals_per_satellite` if that
  /// applies, and otherwise get_site_count().
  virtual NodeId get_max_sites_per_satellite() const = 0;
  /// The links that the gateways have chosen for this epoch, in ascending order. Empty for the
  /// gateways' own scheme.
  virtual std::span<const NodePair> get_gateway_links() const = 0;

  /// Empty without `[beams]`, and for the gateways' scheme.
  virtual std::optional<BeamSettings> get_beams() const = 0;
  /// The cell of `site` in this epoch, or kNoCell if get_beams() is empty.
  virtual CellId get_cell(NodeId site) const = 0;
  /// The same one epoch earlier. It differs only for a site that moves.
  virtual CellId get_previous_cell(NodeId site) const = 0;
  /// In the previous epoch. Zero if get_beams() is empty.
  virtual BeamUse get_beam_use(NodeId satellite) const = 0;

  /// The bytes that `site` sent and received over all its links in epoch `k - 2`. Zero unless the
  /// scheme sets `needs_link_counters`.
  virtual std::uint64_t get_site_bytes(NodeId site) const = 0;

  virtual double get_elevation_deg(NodeId site, NodeId satellite, TimeNs time_ns) const = 0;
  /// The rates that a link between `site` and `satellite` would have in this epoch, toward the
  /// satellite and from it. They differ between satellites only with `rate_by_elevation`. With
  /// `[beams]`, a terminal's downlink rate is that of a whole beam. They include the site's rate
  /// factor, fades and traces, as a mean over the epoch.
  virtual std::int64_t get_uplink_bps(NodeId site, NodeId satellite) const = 0;
  virtual std::int64_t get_downlink_bps(NodeId site, NodeId satellite) const = 0;
  /// If false, all links of the sites have the same two rates.
  virtual bool has_elevation_rates() const = 0;
  /// True if the elevation and range conditions hold at `time_ns`.
  virtual bool is_visible(NodeId site, NodeId satellite, TimeNs time_ns) const = 0;
  /// The time until which the candidate `satellite` stays visible without a break: the end of the
  /// epoch plus whole microseconds, up to kVisibilityHorizonNs. Outages are not predicted.
  virtual TimeNs predict_visibility_end_ns(NodeId site, NodeId satellite) const = 0;

 protected:
  ~HandoverContext() = default;
};

/// The part that HandoverScheme and SequentialHandoverScheme share.
class HandoverSchemeBase : public Scheme {
 public:
  static constexpr SchemeKind kKind = SchemeKind::kHandover;

  virtual void begin_epoch(const HandoverContext& /*context*/) {}

  /// False if the scheme has no choices before time 0, like one that reads them from a file.
  /// `longest_visibility` then makes those choices, as it does if the scheme fails before time 0.
  virtual bool supports_negative_times() const { return true; }

 private:
  friend class HandoverScheme;
  friend class SequentialHandoverScheme;
  HandoverSchemeBase() = default;
};

/// A scheme whose sites choose independently. Only begin_epoch changes its state.
class HandoverScheme : public HandoverSchemeBase {
 public:
  virtual void choose_satellites(const HandoverContext& context,
                                 SiteSelection& selection) const = 0;
  /// Sites choose in spatial order, so a table by site id misses the cache. This is called a few
  /// sites ahead of choose_satellites, and may call `__builtin_prefetch` on the row of `site`.
  virtual void prefetch_site(NodeId /*site*/) const {}
  /// True if choose_satellites has no side effect, and most calls decide by is_candidate alone.
  /// With `handover.max_terminals_per_satellite`, the engine then calls it speculatively on several
  /// threads, and again for a site whose satellite has become full.
  virtual bool supports_speculative_choices() const { return false; }
};

/// Sites choose in turn: by id, or in seeded order with handover.max_terminals_per_satellite.
class SequentialHandoverScheme : public HandoverSchemeBase {
 public:
  virtual void choose_satellites(const HandoverContext& context, SiteSelection& selection) = 0;
};

}  // namespace orbitwarp
