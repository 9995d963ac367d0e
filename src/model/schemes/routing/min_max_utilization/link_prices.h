#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "link_graph.h"

namespace orbitwarp::traffic_engineering {

/// The planned utilization of each link, and the resulting *cost* of one more byte on it: its delay
/// plus a penalty. Paths of least cost minimize the sum of the costs' integrals, in which the
/// busiest links dominate.
class LinkPrices {
 public:
  LinkPrices(const LinkGraph& graph, double max_penalty_ns)
      : graph_(graph),
        max_penalty_ns_(max_penalty_ns),
        utilizations_(graph.links.size()),
        costs_(graph.delays_ns) {}

  std::span<const double> get_costs() const { return costs_; }
  double find_max_utilization() const {
    return utilizations_.empty() ? 0 : std::ranges::max(utilizations_);
  }

  double get_full_link_penalty() const { return compute_penalty(1); }

  /// The penalty is `max_penalty_ns` at `utilization`, which is in (0, 1].
  void set_reference_utilization(double utilization) {
    scale_ = 1 / utilization;
    for (LinkId link = 0; link < costs_.size(); ++link) costs_[link] = predict_cost(link, 0);
  }

  /// `bytes` may be negative in these two.
  void add_bytes(std::span<const LinkId> links, double bytes) {
    for (const LinkId link : links) {
      utilizations_[link] += bytes * graph_.utilizations_per_byte[link];
      costs_[link] = predict_cost(link, 0);
    }
  }
  double predict_path_cost(std::span<const LinkId> links, double bytes) const {
    double cost = 0;
    for (const LinkId link : links) cost += predict_cost(link, bytes);
    return cost;
  }

  double get_path_cost(std::span<const LinkId> links) const {
    double cost = 0;
    for (const LinkId link : links) cost += costs_[link];
    return cost;
  }

 private:
  /// The 64th power approximates the maximum, and the 8th keeps headroom where it costs little
  /// delay.
  double compute_penalty(double utilization) const {
    constexpr double kHeadroomShare = 0.1;
    // Smaller ratios give subnormal powers. After a greater one, a path's delays would vanish in
    // the rounding of its cost.
    constexpr double kMinRatio = 1e-3;
    constexpr double kMaxRatio = 1.2;
    const auto raise_to_8th = [](double value) {
      value *= value;
      value *= value;
      return value * value;
    };
    const double power = raise_to_8th(std::clamp(utilization * scale_, kMinRatio, kMaxRatio));
    return max_penalty_ns_ * (kHeadroomShare * power + (1 - kHeadroomShare) * raise_to_8th(power));
  }

  double predict_cost(LinkId link, double added_bytes) const {
    return graph_.delays_ns[link] +
           compute_penalty(utilizations_[link] + added_bytes * graph_.utilizations_per_byte[link]);
  }

  const LinkGraph& graph_;
  double max_penalty_ns_;
  double scale_ = 1;
  std::vector<double> utilizations_;
  std::vector<double> costs_;
};

}  // namespace orbitwarp::traffic_engineering
