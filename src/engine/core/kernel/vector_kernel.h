// The vector code of the engine. It is written once, in the headers of this directory, and compiled
// for each instruction set. All give the same bits.
#pragma once

#include <bit>
#include <span>

#include "base/instruction_set.h"
#include "engine/core/event.h"
#include "engine/core/transmitter.h"

namespace orbitwarp {

class CalendarQueue;

/// The arrays into which index_events decodes the events of a bucket, by their index.
struct BucketIndex {
  Event** events;
  /// The time within the bucket, followed by a prefix of hash_node, in which `call_bit` marks a TCP
  /// delivery or timer.
  std::uint32_t* keys;
  /// The transmitter that the route code selects is the first one of a node, plus an offset.
  /// kEndCode gives zeros, which cause no cache miss.
  std::uint32_t* step_nodes;
  std::uint32_t* step_offsets;
  /// get_tcp_endpoint_id of a call.
  std::uint32_t* endpoint_ids;
  /// The ends of two lists of indices: the calls, and the other events with kEndCode.
  std::uint32_t* call_end;
  std::uint32_t* unrouted_end;
  /// By node and by endpoint id. The elements that the steps and the calls select are prefetched.
  const std::uint32_t* node_table;
  const std::uint32_t* endpoint_table;
  int bucket_bits;
  std::uint32_t call_bit;
  /// The events that have been decoded.
  std::uint32_t count = 0;
};

/// A set of the hops of a HopBatch, with one bit for each.
using HopMask = std::uint64_t;

void for_each_hop(HopMask mask, auto visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<std::size_t>(std::countr_zero(mask)));
}

/// Packets at their transmitters, with an array for each field.
struct alignas(kCacheLineBytes) HopBatch {
  static constexpr std::size_t kCapacity = 8 * sizeof(HopMask);
  template <typename Value>
  using Column = std::array<Value, kCapacity>;

  // The results of load_hops.
  Column<TimeNs> enqueue_ns;
  /// Word 1 of the packet.
  Column<std::uint64_t> positions;
  Column<LinkEnd> links;
  /// The transmitter whose `busy_until_ns` applies. It is prefetched.
  Column<Transmitter*> queues;
  /// In `queue_table` or `cell_parameters`.
  Column<const QueueParameters*> parameters;
  Column<QueueParameters> cell_parameters;

  Column<TimeNs> send_ns;

  // The results of complete_hops. `arrive_ns` is its input for `known_arrivals`.
  Column<TimeNs> arrive_ns;
  Column<std::uint64_t> keys;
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
  /// A result of load_hops: those whose transmitters have kIsLocal.
  HopMask local_hops = 0;
  /// The hops that have their `send_ns`, and await complete_hops.
  HopMask accepted = 0;
  HopMask known_arrivals = 0;
  /// From load_hops: the hops with kHasAccessRules, and those with kHasLossBursts.
  HopMask access_hops = 0;
  HopMask burst_hops = 0;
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
  /// The exported hops that do so.
  HopMask exported_deliveries = 0;
};

struct VectorKernel {
  /// The functions on keys overwrite up to this many elements after the last one.
  static constexpr std::size_t kPadding = 64;

  /// Takes a chunk of a calendar bucket, and prefetches the next one.
  void (*index_events)(std::span<Event> chunk, const Event* next_chunk, BucketIndex& index);
  /// Replaces the `index_mask` bits of each key by its index, and sorts the keys. Returns true if
  /// two of them may be equal above the next bit, which is BucketIndex::call_bit. Meanwhile it
  /// prefetches `transmitters`, which has one element for each key and kPadding more.
  bool (*sort_keys)(std::uint32_t* keys, std::size_t count, std::uint32_t index_mask,
                    const Transmitter* const* transmitters);
  /// Moves the sorted keys with `call_bit` to `call_keys`, and lists the positions that they had.
  void (*separate_calls)(std::uint32_t* keys, std::size_t count, std::uint32_t call_bit,
                         std::uint32_t* call_keys, std::uint32_t* call_positions);
  /// Transposes what the queue rule reads of the first `count` hops, and returns those whose
  /// transmitters have one of `stop_flags`.
  HopMask (*load_hops)(HopBatch& batch, std::size_t count, std::uint32_t stop_flags);
  /// Completes the accepted hops, and schedules the arrivals within the epoch that are neither
  /// exported nor delivered. The digest is 0 unless `computes_digest`.
  HopResults (*complete_hops)(HopBatch& batch, bool computes_digest, CalendarQueue& queue);
  /// Follows complete_hops, and schedules the arrivals of further `hops`.
  void (*schedule_arrivals)(const HopBatch& batch, HopMask hops, CalendarQueue& queue);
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
