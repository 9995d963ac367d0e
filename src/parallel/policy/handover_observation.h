#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "orbitwarp/handover.h"
#include "parallel/policy/policy_session.h"

namespace orbitwarp {

/// The arrays that a handover policy observes, as docs/policies.md defines them.
class HandoverObservation {
 public:
  /// Epochs are observed in order. The result refers to this object, until the next call.
  PolicyMessage observe_epoch(const HandoverContext& context, const PolicySession& session);

 private:
  /// The visibility of a satellite from a terminal. Its end is predicted once, not in every epoch.
  struct Pass {
    NodeId satellite;
    TimeNs end_ns;
  };
  struct RankedPass : Pass {
    double elevation_sine;
  };

  void allocate_candidate_arrays(std::span<std::byte> memory, PolicyMessage& message);
  void observe_loads(const HandoverContext& context, const PolicySession& session);
  /// Follows observe_loads, and replaces its utilizations by those of all beams of a satellite.
  void observe_beams(const HandoverContext& context, const PolicySession& session,
                     const BeamSettings& beams, PolicyMessage& message);
  void observe_terminals(const HandoverContext& context, std::size_t begin, std::size_t end);
  /// Sets `ranking` to the candidates that have a column, in column order.
  void rank_candidates(const HandoverContext& context, const SiteCandidates& site,
                       std::vector<RankedPass>& ranking);
  void write_row(const HandoverContext& context, const SiteCandidates& site,
                 const std::vector<RankedPass>& ranking);

  std::size_t column_count_ = 0;
  /// By terminal index: its candidates in the last observed epoch, in ascending order.
  std::vector<std::vector<Pass>> passes_;
  // By terminal index, then column.
  std::span<std::uint8_t> mask_;
  std::span<NodeId> satellites_;
  /// The environment translates actions by this copy, since a policy may change its observation.
  std::span<NodeId> private_satellites_;
  std::span<float> elevations_deg_;
  std::span<float> ranges_km_;
  std::span<float> remaining_visibilities_s_;
  std::span<float> loads_;
  std::span<float> rates_mbps_;
  // By terminal index.
  std::vector<std::int32_t> candidate_counts_;
  std::vector<std::int32_t> current_columns_;
  std::vector<float> terminal_bytes_;
  std::vector<CellId> cells_;
  // By satellite.
  std::vector<float> downlink_utilizations_;
  std::vector<std::int32_t> terminal_counts_;
  std::vector<std::int32_t> gateway_counts_;
  std::vector<std::int32_t> cell_counts_;
  std::vector<float> beam_counts_;
};

/// An estimate from above of the candidates that a terminal can have, wherever it is.
std::size_t estimate_max_candidate_count(const Scenario& scenario);

}  // namespace orbitwarp
