// The search of path_search.h: label correcting with one SIMD lane per target.
//
// A router whose label has decreased waits in a queue. Each round releases the routers that have a
// lane below a growing threshold, and relaxes their incoming arcs. Any order gives the same
// distances; this one scans a router two or three times. The loops over routers have no
// data-dependent branch. journal/shortest-paths.md has the measurements.
//
// The including file defines ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include <algorithm>

#include "base/prefetch.h"
#include "plan/routes/path_search.h"

namespace orbitwarp {

/// `Simd` has the type `Register` and the function `is_nonzero(Register)`.
template <typename Simd, typename Distance>
class PathSearchKernel {
 public:
  ORBITWARP_KERNEL [[gnu::flatten]] static Distance run_search(
      const PathSearch<Distance>& search, SearchWorkspace<Distance>& workspace) {
    PathSearchKernel kernel(search, workspace);
    kernel.find_distances();
    return kernel.write_next_hops();
  }

 private:
  using Register = typename Simd::Register;
  using Vector [[gnu::vector_size(sizeof(Register)), gnu::may_alias]] = Distance;
  using Arc = typename ArcTable<Distance>::Arc;
  static constexpr std::size_t kVectorCount = kLabelBytes / sizeof(Register);
  static constexpr std::size_t kLookahead = SearchWorkspace<Distance>::kLookahead;

  /// A DistanceLabel as vector registers.
  struct [[gnu::may_alias]] Label {
    Vector vectors[kVectorCount];
  };

  /// The best port so far in each lane, counting from 1, and the weight of its path.
  struct PortChoice {
    Label distances;
    Label port_numbers;
  };

  PathSearchKernel(const PathSearch<Distance>& search, SearchWorkspace<Distance>& workspace)
      : search_(search),
        router_count_(workspace.labels.size()),
        incoming_rows_(search.incoming_arcs.rows.data()),
        labels_(reinterpret_cast<Label*>(workspace.labels.data())),
        is_queued_(workspace.is_queued.data()),
        queue_(workspace.queue.data()),
        released_(workspace.released.data()),
        released_with_extra_arcs_(workspace.released_with_extra_arcs.data()) {}

  ORBITWARP_KERNEL static Label add_weight(const Label& label, Distance weight) {
    Label sum;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kVectorCount; ++i) sum.vectors[i] = label.vectors[i] + weight;
    return sum;
  }

  /// Lowers each lane of `label` to that of `bound`. Returns true if any lane decreased.
  ORBITWARP_KERNEL static bool lower_label(Label& label, const Label& bound) {
    Vector changed_bits{};
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kVectorCount; ++i) {
      const Vector previous = label.vectors[i];
      const Vector candidate = bound.vectors[i];
      const Vector minimum = candidate < previous ? candidate : previous;
      label.vectors[i] = minimum;
      changed_bits |= minimum ^ previous;
    }
    return Simd::is_nonzero(reinterpret_cast<Register>(changed_bits));
  }

  ORBITWARP_KERNEL void find_distances() {
    const Label unreached = add_weight({}, search_.infinity);
    for (NodeId router = 0; router < router_count_; ++router) labels_[router] = unreached;
    for (std::size_t lane = 0; lane < search_.targets.size(); ++lane) {
      reinterpret_cast<Distance*>(&labels_[search_.targets[lane]])[lane] = 0;
      enqueue_router_if(true, search_.targets[lane]);
    }
    double threshold = 1;
    double step = search_.typical_weight;
    while (queue_size_ > 0) {
      const double queued_count = queue_size_;
      const std::size_t released_count = release_routers(
          threshold < search_.infinity ? static_cast<Distance>(threshold) : search_.infinity);
      // The threshold waits while corrections behind it dominate, and accelerates across gaps.
      const double waiting_share = queue_size_ / queued_count;
      threshold += 1.25 * step * waiting_share;
      step = waiting_share > 0.9 ? std::min<double>(2 * step, search_.infinity)
                                 : search_.typical_weight;
      scan_released_routers(released_count);
    }
  }

  void prefetch_label(NodeId router) const {
    static_assert(kLabelBytes == 2 * kCacheLineBytes);
    prefetch(&labels_[router].vectors[0]);
    prefetch(&labels_[router].vectors[kVectorCount - 1]);
  }

  void enqueue_router_if(bool condition, NodeId router) {
    const std::uint8_t was_queued = is_queued_[router];
    queue_[queue_size_] = router;
    queue_size_ += condition > was_queued;
    is_queued_[router] = was_queued | condition;
  }

  /// Moves the routers with a lane below `threshold` to released_, and returns their count.
  ORBITWARP_KERNEL std::size_t release_routers(Distance threshold) {
    std::size_t released_count = 0;
    for (const NodeId router : std::span(queue_, std::exchange(queue_size_, 0))) {
      prefetch(&incoming_rows_[router]);
      Label thresholds = add_weight({}, threshold);
      const bool is_released = lower_label(thresholds, labels_[router]);
      released_[released_count] = router;
      released_count += is_released;
      queue_[queue_size_] = router;
      queue_size_ += !is_released;
    }
    return released_count;
  }

  ORBITWARP_KERNEL void scan_released_routers(std::size_t released_count) {
    std::size_t extra_count = 0;
    for (std::size_t index = 0; index < released_count; ++index) {
      const NodeId distant_router = released_[std::min(index + 2 * kLookahead, released_count)];
      prefetch(&incoming_rows_[distant_router]);
      prefetch(&search_.incoming_arcs.first_extra_arc[distant_router]);
      prefetch_label(distant_router);
#pragma GCC unroll 8
      for (const Arc& arc : incoming_rows_[released_[index + kLookahead]])
        prefetch_label(arc.neighbor);
      const NodeId router = released_[index];
      is_queued_[router] = 0;
      released_with_extra_arcs_[extra_count] = router;
      extra_count += !search_.incoming_arcs.get_extra_arcs(router).empty();
      const Label label = add_weight(labels_[router], 0);
#pragma GCC unroll 8
      for (const Arc& arc : incoming_rows_[router]) relax_arc(label, arc);
    }
    for (const NodeId router : std::span(released_with_extra_arcs_, extra_count)) {
      for (const Arc& arc : search_.incoming_arcs.get_extra_arcs(router)) {
        relax_arc(labels_[router], arc);
      }
    }
  }

  ORBITWARP_KERNEL void relax_arc(const Label& label, Arc arc) {
    enqueue_router_if(lower_label(labels_[arc.neighbor], add_weight(label, arc.weight)),
                      arc.neighbor);
  }

  /// Returns the greatest finite distance.
  ORBITWARP_KERNEL Distance write_next_hops() {
    const Distance infinity = search_.infinity;
    const auto* rows = search_.outgoing_arcs.rows.data();
    Vector max_distances{};
    for (NodeId router = 0; router < router_count_; ++router) {
      // A router reads its neighbor in the next orbital plane, which is up to about 150 ids ahead.
      prefetch_label(std::min(router + 192, router_count_ - 1));
      prefetch(search_.low_bytes +
               std::min<std::size_t>(router + 32, router_count_ - 1) * RouteTable::kBatchColumns);
      PortChoice choice{add_weight(labels_[router], 1), {}};
      lower_label(choice.distances, add_weight({}, infinity));
      Distance port_number = 0;
#pragma GCC unroll 8
      for (const Arc& arc : rows[router]) compare_port(choice, arc, ++port_number);
      for (const Arc& arc : search_.outgoing_arcs.get_extra_arcs(router)) {
        compare_port(choice, arc, ++port_number);
      }
      store_port_numbers(router, choice.port_numbers);
      // No arc has lowered the label of a router that does not relay, and its neighbors are done.
      if (router >= search_.relay_count) lower_label(labels_[router], choice.distances);
#pragma GCC unroll 8
      for (const Vector& distances : labels_[router].vectors) {
        const Vector finite = distances < infinity ? distances : Vector{};
        max_distances = finite > max_distances ? finite : max_distances;
      }
    }
    return std::ranges::max(__builtin_bit_cast(
        std::array<Distance, kLaneCount<Distance> / kVectorCount>, max_distances));
  }

  ORBITWARP_KERNEL void compare_port(PortChoice& choice, Arc arc, Distance port_number) const {
    const Label distances = add_weight(labels_[arc.neighbor], arc.weight);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kVectorCount; ++i) {
      Vector& numbers = choice.port_numbers.vectors[i];
      numbers =
          distances.vectors[i] < choice.distances.vectors[i] ? Vector{} + port_number : numbers;
    }
    lower_label(choice.distances, distances);
  }

  ORBITWARP_KERNEL void store_port_numbers(NodeId router, const Label& port_numbers) const {
    const auto* numbers = reinterpret_cast<const Distance*>(&port_numbers);
    const std::size_t entry = std::size_t{router} * RouteTable::kBatchColumns;
    for (std::size_t lane = 0; lane < kLaneCount<Distance>; ++lane) {
      search_.low_bytes[entry + lane] = numbers[lane];
    }
    if (search_.high_bytes == nullptr) return;
    for (std::size_t lane = 0; lane < kLaneCount<Distance>; ++lane) {
      search_.high_bytes[entry + lane] = numbers[lane] >> 8;
    }
  }

  // Copies and raw pointers, which the compiler keeps in registers across stores of bytes.
  const PathSearch<Distance> search_;
  const NodeId router_count_;
  const typename ArcTable<Distance>::Row* incoming_rows_;
  Label* labels_;
  std::uint8_t* is_queued_;
  NodeId* queue_;
  NodeId* released_;
  NodeId* released_with_extra_arcs_;
  std::size_t queue_size_ = 0;
};

}  // namespace orbitwarp
