// The vector code of the engine. It is written once, in key_sort.h and hop_kernel.h, and compiled
// for each instruction set. All give the same bits.
#pragma once

#include <bit>
#include <span>

#include "base/instruction_set.h"
#include "engine/core/event.h"
#include "engine/core/transmitter.h"

namespace orbitwarp {

class CalendarQueue;

/// The transmitter that a route code selects: the first one of `node`, plus `offset`. kEndCode
/// gives zeros, which cause no cache miss.
struct RouteStep {
  NodeId node;
  std::uint32_t offset;
};

/// A TCP delivery or timer.
struct CallId {
  std::uint32_t index;
  /// `2 * flow + direction`.
  std::uint32_t endpoint_id;
};

/// Where index_events writes its results for the next event.
struct IndexCursor {
  Event** event;
  /// The time within the bucket, followed by a prefix of hash_node.
  std::uint32_t* key;
  RouteStep* step;
  /// A list of the events with kEndCode, other than calls.
  std::uint32_t* unrouted_index;
  std::uint32_t index;
  /// By node. The element of each step's node is prefetched.
  const std::uint32_t* node_table;
  CallId* call;
  /// By endpoint. The element of each call is prefetched.
  const std::uint32_t* endpoint_table;
};

/// A set of the hops of a HopBatch, with one bit for each.
using HopMask = std::uint64_t;

void for_each_hop(HopMask mask, auto visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<std::size_t>(std::countr_zero(mask)));
}

inline std::uint32_t get_queue_table_index(const Transmitter& transmitter, const Event& packet) {
  return transmitter.link.link_class << kSizeBits | packet.size_bytes;
}

/// Packets at their transmitters, with an array for each field.
struct alignas(kCacheLineBytes) HopBatch {
  static constexpr std::size_t kCapacity = 8 * sizeof(HopMask);
  template <typename Value>
  using Column = std::array<Value, kCapacity>;

  /// No packet waits as little as this allows.
  static constexpr QueueParameters kStopParameters{.safe_wait_ns = -1};

  // The results of load_hops.
  Column<TimeNs> enqueue_ns;
  /// Word 1 of the packet.
  Column<std::uint64_t> positions;
  Column<LinkEnd> links;
  /// The transmitter whose `busy_until_ns` applies. It is prefetched.
  Column<Transmitter*> queues;
  /// In `queue_table` or `cell_parameters`, or kStopParameters for one of the stop flags.
  Column<const QueueParameters*> parameters;
  Column<QueueParameters> cell_parameters;

  Column<TimeNs> send_ns;

  // The results of complete_hops. `arrive_ns` is its input for `known_arrivals`.
  Column<TimeNs> arrive_ns;
  /// The first two words of the packet at its receiver.
  Column<std::array<std::uint64_t, 2>> arrival_words;

  /// Each has kCapacity valid elements. The transmitters that follow them are prefetched.
  const Event* const* packets = nullptr;
  Transmitter* const* transmitters = nullptr;
  /// The array that LinkEnd::queue_index refers to.
  Transmitter* transmitter_array = nullptr;
  /// By get_queue_table_index.
  const QueueParameters* queue_table = nullptr;
  /// kCapacity events to prefetch.
  const Event* later_events = nullptr;
  /// The hops that have their `send_ns`, and await complete_hops.
  HopMask accepted = 0;
  HopMask known_arrivals = 0;
  /// The bounds of the epoch.
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;

  void copy_arrival(std::size_t hop, Event& arrival) const {
    arrival = *packets[hop];
    std::memcpy(static_cast<void*>(&arrival), &arrival_words[hop], sizeof arrival_words[hop]);
  }
};

struct HopResults {
  /// The hops that end within the epoch. The other sets are subsets.
  HopMask arrived = 0;
  /// The hops of all packets but control packets, and the sum of their hash_record.
  HopMask packet_events = 0;
  std::uint64_t digest = 0;
  HopMask sampled = 0;
  /// Hops over a transmitter without kIsLocal.
  HopMask exported = 0;
  /// Other hops that bring a UDP packet to its destination.
  HopMask delivered = 0;
};

struct VectorKernel {
  /// index_events and sort_keys overwrite up to this many elements after the last one.
  static constexpr std::size_t kPadding = 64;

  /// Takes a chunk of a calendar bucket, and prefetches the next one.
  void (*index_events)(std::span<Event> chunk, const Event* next_chunk, int bucket_bits,
                       IndexCursor& cursor);
  /// Replaces the `index_mask` bits of each key by its index, and sorts the keys. Returns true if
  /// two of them may be equal in all other bits. Meanwhile it prefetches `transmitters`, which has
  /// one element for each key and kPadding more.
  bool (*sort_keys)(std::uint32_t* keys, std::size_t count, std::uint32_t index_mask,
                    const Transmitter* const* transmitters);
  /// Transposes what the queue rule reads of the first `count` hops.
  void (*load_hops)(HopBatch& batch, std::size_t count, std::uint32_t stop_flags);
  /// Completes the accepted hops, and schedules the arrivals within the epoch that are neither
  /// exported nor delivered. The digest is 0 unless `computes_digest`.
  HopResults (*complete_hops)(HopBatch& batch, bool computes_digest, CalendarQueue& queue);
};

extern const VectorKernel kSse2Kernel;
extern const VectorKernel kAvx2Kernel;
extern const VectorKernel kAvx512Kernel;

inline const VectorKernel& get_vector_kernel(
    InstructionSet instruction_set = detect_instruction_set()) {
  const std::array kernels = {&kSse2Kernel, &kAvx2Kernel, &kAvx512Kernel};
  return *kernels.at(static_cast<std::size_t>(instruction_set));
}

}  // namespace orbitwarp
