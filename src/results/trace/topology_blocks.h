// The trace blocks that machine processes write.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "model/scenario/link_classes.h"
#include "results/trace/trace_block.h"

namespace orbitwarp {

struct LinkEnds {
  NodeId node_a = 0;
  NodeId node_b = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const LinkEnds&) const = default;
};

/// The properties of a link in one epoch that do not follow from its ends.
struct LinkAttributes {
  /// node_b is a terminal, and another link is its primary one.
  bool is_secondary = false;
  /// Link::is_backup.
  bool is_backup = false;
  /// LinkConditions::has_rate_trace.
  ByDirection<bool> has_rate_trace{};
  /// The rates of both directions at the link's elevation, relative to their nominal ones.
  std::uint32_t rate_ppm = kNominalRatePpm;
  /// LinkConditions::rate_ppm.
  ByDirection<std::uint32_t> condition_ppm{kNominalRatePpm, kNominalRatePpm};
  /// The longer set-up of the two directions, or -1 if the plan has no LinkConditions.
  TimeNs setup_ns = -1;
  /// When a site moves to this secondary or backup link, from the start of the epoch, or -1.
  TimeNs takeover_ns = -1;

  /// The share of `nominal_bps` that `direction` has, as a mean over the epoch.
  std::int64_t scale_rate(std::int64_t nominal_bps, std::size_t direction) const {
    return scale_rate_bps(scale_rate_bps(nominal_bps, get_elevation_ppm(direction)),
                          condition_ppm[direction]);
  }
  std::uint32_t get_elevation_ppm(std::size_t direction) const {
    return has_rate_trace[direction] ? kNominalRatePpm : rate_ppm;
  }

  bool operator==(const LinkAttributes&) const = default;
};

struct LinkRecord : LinkEnds {
  /// From node_a, then from node_b.
  std::array<LinkCounters, 2> counters;
  LinkAttributes attributes;
  /// With `[beams]`, the CellDownlink of a link to a terminal. Set by add_cell_downlinks.
  CellId cell = kNoCell;
  std::int64_t cell_bps = 0;
};

/// The nodes and flows of the run. One machine writes it, in the first `epoch` that it executes.
Bytes encode_catalog_block(const Scenario& scenario, Epoch epoch = 0);

/// The links of `epoch`, sorted by (node_a, node_b). Written by one machine.
Bytes encode_link_block(Epoch epoch, std::span<const LinkEnds> links);

/// One element per link of `epoch`. Written with the links. The result has up to two blocks, and
/// none if all links have their defaults.
Bytes encode_link_attribute_block(Epoch epoch, std::span<const LinkAttributes> links);

/// Two counters per link of `epoch`: from node_a, then from node_b. Every machine writes one, with
/// zeros for the directions whose sender it does not own.
Bytes encode_link_counter_block(Epoch epoch, std::span<const LinkCounters> counters);

// The decoders throw Error on a corrupt block, and on an id that is out of range.

/// The part of the scenario that readers need: times, shells, satellites, sites, link rates, set-up
/// times, the names and protocols of the traffic tables, flows, failures, and the output settings.
Scenario decode_catalog_block(const BlockLocation& block);

/// The counters of the result are 0.
std::vector<LinkRecord> decode_link_block(const BlockLocation& block, const Scenario& catalog);

void add_link_attribute_block(const BlockLocation& block, std::span<LinkRecord> links);
void add_link_condition_block(const BlockLocation& block, std::span<LinkRecord> links);
void add_link_counter_block(const BlockLocation& block, std::span<LinkRecord> links);

}  // namespace orbitwarp
