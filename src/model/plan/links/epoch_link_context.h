#pragma once

#include "base/errors.h"
#include "base/random.h"
#include "model/plan/links/epoch_geometry.h"
#include "orbitwarp/link_context.h"

namespace orbitwarp {

/// Implements the LinkContext part of `Interface`, which is HandoverContext or TopologyContext.
template <typename Interface>
class EpochLinkContext : public Interface {
 public:
  EpochLinkContext(const EpochGeometry& geometry, MeasuredLinks measured_links,
                   RandomPurpose purpose)
      : geometry_(geometry),
        measured_links_(measured_links),
        purpose_(purpose),
        satellite_count_(geometry.get_scenario().get_satellite_count()) {}

  Epoch get_epoch() const final { return geometry_.get_epoch(); }
  TimeNs get_start_ns() const final { return geometry_.get_start_ns(); }
  TimeNs get_epoch_ns() const final { return get_scenario().epoch_ns; }
  NodeId get_satellite_count() const final { return satellite_count_; }
  std::span<const Shell> get_shells() const final { return get_scenario().shells; }
  bool is_available(NodeId node) const final { return geometry_.is_available(validate_node(node)); }
  Vector3 get_position(NodeId node, TimeNs time_ns) const final {
    return geometry_.get_ephemeris().get_position(validate_node(node), time_ns);
  }
  MeasuredLinks get_measured_links() const final { return measured_links_; }
  RandomStream create_random_stream(std::uint32_t subject) const final {
    return {get_scenario().seed, static_cast<std::uint32_t>(purpose_), get_epoch(), subject};
  }
  void run_in_parallel(std::size_t task_count,
                       const std::function<void(std::size_t)>& task) const final {
    constexpr std::size_t kTaskCostNs = 200'000;
    geometry_.get_threads().run_tasks(task_count, task_count * kTaskCostNs, task);
  }

 protected:
  ~EpochLinkContext() = default;

  const EpochGeometry& get_geometry() const { return geometry_; }
  const Scenario& get_scenario() const { return geometry_.get_scenario(); }

  /// Returns `node`, or throws Error if it is not the id of a satellite.
  NodeId validate_satellite(NodeId node) const {
    if (node >= satellite_count_) throw Error("node {} is not a satellite", node);
    return node;
  }

 private:
  NodeId validate_node(NodeId node) const {
    if (node >= get_scenario().get_node_count()) throw Error("node {} does not exist", node);
    return node;
  }

  const EpochGeometry& geometry_;
  MeasuredLinks measured_links_;
  RandomPurpose purpose_;
  NodeId satellite_count_;
};

}  // namespace orbitwarp
