// The search of path_search.h: label correcting with one SIMD lane per target.
//
// A router whose label has decreased waits in a queue. Each round releases the routers that have a
// lane below a growing threshold, and relaxes their incoming arcs. Any order gives the same
// distances; this one scans a router two or three times. The loops over routers have no
// data-dependent branch. journal/shortest-paths.md has the measurements.
//
// With a log, the search first visits the routers in the order of an earlier epoch's scans. The
// pass that writes the next hops then finds the labels that are still too high, and the rounds
// correct only those.
//
// The including file defines ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include <algorithm>

#include "base/prefetch.h"
#include "model/plan/routes/path_search.h"

namespace orbitwarp {

/// `Simd` has the type `Register` and the function `is_nonzero(Register)`.
template <typename Simd, typename Distance>
class PathSearchKernel {
 public:
  ORBITWARP_KERNEL [[gnu::flatten]] static bool run_search(const PathSearch<Distance>& search,
                                                           SearchWorkspace<Distance>& workspace) {
    PathSearchKernel kernel(search, workspace);
    if (!kernel.try_search_from_log()) kernel.search_from_targets();
    return kernel.finish_next_hops();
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

  ORBITWARP_KERNEL PathSearchKernel(const PathSearch<Distance>& search,
                                    SearchWorkspace<Distance>& workspace)
      : search_(search),
        workspace_(workspace),
        router_count_(workspace.labels.size()),
        incoming_rows_(search.incoming_arcs.rows.data()),
        outgoing_rows_(search.outgoing_arcs.rows.data()),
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

  ORBITWARP_KERNEL void reset_labels() {
    const Label unreached = add_weight({}, search_.infinity);
    for (NodeId router = 0; router < router_count_; ++router) labels_[router] = unreached;
    for (std::size_t lane = 0; lane < search_.targets.size(); ++lane) {
      if (search_.targets[lane] != kNoNode)
        reinterpret_cast<Distance*>(&labels_[search_.targets[lane]])[lane] = 0;
    }
  }

  ORBITWARP_KERNEL void search_from_targets() {
    reset_labels();
    for (const NodeId target : search_.targets) {
      if (target != kNoNode) enqueue_router_if(true, target);
    }
    run_rounds();
    if (SearchLog* const log = search_.log) {
      log->routers = workspace_.scanned;
      log->correction_count = 0;
      std::erase_if(log->routers, [limit = search_.relay_count](NodeId id) { return id >= limit; });
    }
    write_relay_hops<false>();
  }

  ORBITWARP_KERNEL bool try_search_from_log() {
    if (search_.log == nullptr || search_.log->routers.empty()) return false;
    reset_labels();
    replay_log();
    write_relay_hops<true>();
    // So many corrections cost more than a new search, and are likely in the next epochs too.
    if (queue_size_ > 16 + router_count_ / 4) {
      constexpr unsigned kPauseEpochCount = 16;
      search_.log->pause_count = kPauseEpochCount;
      std::fill_n(is_queued_, router_count_, 0);
      queue_size_ = 0;
      return false;
    }
    run_rounds();
    search_.log->correction_count += workspace_.scanned.size();
    // A changed label concerns the next hops of its router and of the neighbors.
    for (const NodeId router : workspace_.scanned) {
      enqueue_router_if(true, router);
      enqueue_neighbors(router);
    }
    for (const NodeId router : std::span(queue_, queue_size_)) {
      is_queued_[router] = 0;
      write_next_hops(router);
      update_max_distances(labels_[router]);
    }
    return true;
  }

  /// Unlike a scan, a step reads the neighbors and writes one label.
  ORBITWARP_KERNEL void replay_log() {
    const std::span<const NodeId> routers = search_.log->routers;
    for (std::size_t index = 0; index < routers.size(); ++index) {
      const NodeId distant_router = routers[std::min(index + 16, routers.size() - 1)];
      prefetch_label(distant_router);
      prefetch(&outgoing_rows_[distant_router]);
      prefetch(&search_.outgoing_arcs.first_extra_arc[distant_router]);
      const NodeId router = routers[index];
      Label label = add_weight(labels_[router], 0);
#pragma GCC unroll 8
      for (const Arc& arc : outgoing_rows_[router])
        lower_label(label, add_weight(labels_[arc.neighbor], arc.weight));
      for (const Arc& arc : search_.outgoing_arcs.get_extra_arcs(router))
        lower_label(label, add_weight(labels_[arc.neighbor], arc.weight));
      lower_label(labels_[router], label);
    }
  }

  ORBITWARP_KERNEL void run_rounds() {
    workspace_.scanned.clear();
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
      if (search_.log != nullptr)
        workspace_.scanned.insert(workspace_.scanned.end(), released_, released_ + released_count);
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

  void enqueue_neighbors(NodeId router) {
    for (const Arc& arc : search_.outgoing_arcs.rows[router]) enqueue_router_if(true, arc.neighbor);
    for (const Arc& arc : search_.outgoing_arcs.get_extra_arcs(router))
      enqueue_router_if(true, arc.neighbor);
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

  /// With `kChecksLabels`, also lowers each label that is too high, and queues its router.
  template <bool kChecksLabels>
  ORBITWARP_KERNEL void write_relay_hops() {
    for (NodeId router = 0; router < search_.relay_count; ++router) {
      // A router reads its neighbor in the next orbital plane, which is up to about 150 ids ahead.
      prefetch_label(std::min(router + 192, router_count_ - 1));
      prefetch(search_.low_bytes +
               std::min<std::size_t>(router + 32, router_count_ - 1) * RouteTable::kBatchColumns);
      Label label = add_weight(labels_[router], 0);
      update_max_distances(label);
      const Label distances = write_next_hops(router);
      if (kChecksLabels && lower_label(label, distances)) [[unlikely]] {
        lower_label(labels_[router], label);
        enqueue_router_if(true, router);
      }
    }
  }

  /// No arc has lowered the label of a router that does not relay, and its neighbors are done.
  ORBITWARP_KERNEL bool finish_next_hops() {
    for (NodeId router = search_.relay_count; router < router_count_; ++router) {
      lower_label(labels_[router], write_next_hops(router));
      update_max_distances(labels_[router]);
    }
    if (get_max_distance() <= search_.max_distance) return true;
    // A label may have been lowered since it counted.
    max_distances_ = Vector{};
    for (NodeId router = 0; router < router_count_; ++router) update_max_distances(labels_[router]);
    return get_max_distance() <= search_.max_distance;
  }

  ORBITWARP_KERNEL void update_max_distances(const Label& label) {
#pragma GCC unroll 8
    for (const Vector& distances : label.vectors) {
      const Vector finite = distances < search_.infinity ? distances : Vector{};
      max_distances_ = finite > max_distances_ ? finite : max_distances_;
    }
  }

  ORBITWARP_KERNEL Distance get_max_distance() const {
    return std::ranges::max(__builtin_bit_cast(
        std::array<Distance, kLaneCount<Distance> / kVectorCount>, max_distances_));
  }

  /// Returns the distances over those next hops.
  ORBITWARP_KERNEL Label write_next_hops(NodeId router) const {
    PortChoice choice{add_weight(labels_[router], 1), {}};
    lower_label(choice.distances, add_weight({}, search_.infinity));
    Distance port_number = 0;
#pragma GCC unroll 8
    for (const Arc& arc : outgoing_rows_[router]) compare_port(choice, arc, ++port_number);
    for (const Arc& arc : search_.outgoing_arcs.get_extra_arcs(router)) {
      compare_port(choice, arc, ++port_number);
    }
    store_port_numbers(router, choice.port_numbers);
    return choice.distances;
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
  SearchWorkspace<Distance>& workspace_;
  const NodeId router_count_;
  const typename ArcTable<Distance>::Row* incoming_rows_;
  const typename ArcTable<Distance>::Row* outgoing_rows_;
  Label* labels_;
  std::uint8_t* is_queued_;
  NodeId* queue_;
  NodeId* released_;
  NodeId* released_with_extra_arcs_;
  std::size_t queue_size_ = 0;
  /// Of the finite labels.
  Vector max_distances_{};
};

}  // namespace orbitwarp
