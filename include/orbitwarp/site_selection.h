#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "orbitwarp/math.h"
#include "orbitwarp/types.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

/// The candidates of one site, in ascending order.
struct Candidates {
  std::span<const NodeId> all;
  /// A subset that includes every candidate with the greatest elevation at the start of the epoch.
  std::span<const NodeId> highest;
};

/// Implemented by the engine, which lists the candidates of a site only if a scheme reads the list.
class CandidateSource {
 public:
  virtual bool is_candidate(NodeId site, NodeId satellite) = 0;
  virtual Candidates list_candidates(NodeId site) = 0;

 protected:
  ~CandidateSource() = default;
};

/// The satellites that one site may link to in one epoch.
class SiteCandidates {
 public:
  /// Filled in by the engine. Positions are Earth-fixed, at the start of the epoch.
  struct Inputs {
    NodeId site = 0;
    std::size_t antenna_count = 1;
    Vector3 position;
    Vector3 zenith;
    std::span<const Vector3> satellite_positions;
    Candidates candidates;
    /// If not null, it replaces `candidates`.
    CandidateSource* candidate_source = nullptr;
    std::span<const NodeId> previous_satellites;
    /// If not null, it is set when the scheme reads `previous_satellites`.
    std::atomic<bool>* has_read_previous = nullptr;
  };

  explicit SiteCandidates(const Inputs& inputs) : inputs_(inputs) {}

  NodeId get_site() const { return inputs_.site; }

  /// The satellites that are available, not full, and visible throughout the epoch, in ascending
  /// order. Never empty in a SiteSelection.
  std::span<const NodeId> get_candidates() const { return list_candidates().all; }
  /// Several times faster than the first get_candidates().
  bool is_candidate(NodeId satellite) const {
    return inputs_.candidate_source == nullptr
               ? contains_satellite(inputs_.candidates.all, satellite)
               : inputs_.candidate_source->is_candidate(inputs_.site, satellite);
  }

  /// The site's satellites in the previous epoch, in the order of their selection. They need not be
  /// candidates.
  std::span<const NodeId> get_previous_satellites() const {
    if (inputs_.has_read_previous != nullptr)
      inputs_.has_read_previous->store(true, std::memory_order_relaxed);
    return inputs_.previous_satellites;
  }
  bool is_previous_satellite(NodeId satellite) const {
    return contains_satellite(get_previous_satellites(), satellite);
  }

  /// These three are measured at the start of the epoch.
  double get_range_km(NodeId satellite) const { return get_length(get_offset(satellite)); }
  /// Ranks satellites like get_elevation_deg, and is several times faster.
  double get_elevation_sine(NodeId satellite) const {
    return dot(get_offset(satellite), inputs_.zenith) / get_range_km(satellite);
  }
  double get_elevation_deg(NodeId satellite) const {
    return math::to_degrees(math::asin(std::clamp(get_elevation_sine(satellite), -1.0, 1.0)));
  }

 protected:
  static bool contains_satellite(std::span<const NodeId> satellites, NodeId satellite) {
    return std::find(satellites.begin(), satellites.end(), satellite) != satellites.end();
  }

  Candidates list_candidates() const {
    return inputs_.candidate_source == nullptr
               ? inputs_.candidates
               : inputs_.candidate_source->list_candidates(inputs_.site);
  }

  Inputs inputs_;

 private:
  Vector3 get_offset(NodeId satellite) const {
    return inputs_.satellite_positions[satellite] - inputs_.position;
  }
};

/// One site's choice of satellites for one epoch. At first none is selected. The first that a
/// terminal selects is its primary satellite, which carries its traffic.
class SiteSelection : public SiteCandidates {
 public:
  SiteSelection(const Inputs& inputs, std::vector<NodeId>& selected)
      : SiteCandidates(inputs), selected_(selected) {}

  std::span<const NodeId> get_selected_satellites() const { return selected_; }
  bool is_selected(NodeId satellite) const { return contains_satellite(selected_, satellite); }
  /// How many more satellites can be selected: limited by the antennas and by the candidates.
  std::size_t get_remaining_count() const {
    if (selected_.size() >= inputs_.antenna_count) return 0;
    const std::size_t limit = std::min(inputs_.antenna_count, get_candidates().size());
    return limit - std::min(limit, selected_.size());
  }

  /// The run fails unless `satellite` is an unselected candidate and the site has a free antenna.
  void select_satellite(NodeId satellite) { selected_.push_back(satellite); }

  /// Gives the free antennas to the unselected candidates with the greatest `get_score(satellite)`,
  /// ties to the lower id. A score is a number other than NaN, or a pair or tuple of such numbers.
  /// Selects at most `max_count` satellites, the best first.
  template <typename ScoreFunction>
  void select_best_satellites(const ScoreFunction& get_score, std::size_t max_count = SIZE_MAX) {
    const std::size_t count = max_count == 0 ? 0 : std::min(get_remaining_count(), max_count);
    if (count == 0) return;
    const std::span<const NodeId> candidates = get_candidates();
    if (count == 1 && selected_.empty())
      return select_satellite(find_best_satellite(candidates, get_score));
    std::vector<std::pair<std::decay_t<decltype(get_score(NodeId{}))>, NodeId>> ranking;
    ranking.reserve(candidates.size());
    for (const NodeId satellite : candidates) {
      if (!is_selected(satellite)) ranking.emplace_back(get_score(satellite), satellite);
    }
    std::ranges::partial_sort(ranking, ranking.begin() + count, [](const auto& a, const auto& b) {
      return a.first == b.first ? a.second < b.second : b.first < a.first;
    });
    for (std::size_t rank = 0; rank < count; ++rank) select_satellite(ranking[rank].second);
  }

  /// Equivalent to select_best_satellites with get_elevation_sine as the score, and faster.
  void select_highest_satellites() {
    const auto get_score = [this](NodeId satellite) { return get_elevation_sine(satellite); };
    if (inputs_.antenna_count > 1 || !selected_.empty()) return select_best_satellites(get_score);
    select_satellite(find_best_satellite(list_candidates().highest, get_score));
  }

 private:
  template <typename ScoreFunction>
  static NodeId find_best_satellite(std::span<const NodeId> satellites,
                                    const ScoreFunction& get_score) {
    NodeId best_satellite = satellites.front();
    auto best_score = get_score(best_satellite);
    for (const NodeId satellite : satellites.subspan(1)) {
      const auto score = get_score(satellite);
      best_satellite = best_score < score ? satellite : best_satellite;
      best_score = std::max(best_score, score);
    }
    return best_satellite;
  }

  std::vector<NodeId>& selected_;
};

}  // namespace orbitwarp
