// Each instruction set against the scalar definitions, with every packed field up to its limit.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "engine/core/calendar_queue.h"
#include "model/scenario/limits.h"
#include "results/trace/record_hash.h"
#include "unit/engine/core/calendar_execution.h"

namespace orbitwarp {
namespace {

/// Often 0 or `max_value`.
std::uint64_t draw_value(std::mt19937_64& random, std::uint64_t max_value) {
  const std::array values = {std::uint64_t{0}, max_value, random() % max_value,
                             random() % max_value};
  return values[random() % values.size()];
}

constexpr NodeId kMaxNode = (1 << 24) - 1;

Event draw_packet(std::mt19937_64& random, TimeNs time_ns) {
  Event packet{.time_ns = time_ns, .words = {random(), random(), random(), random()}};
  packet.node = draw_value(random, kMaxNode);
  packet.hop_count = random() % 2 == 0 ? random() % 50 : draw_value(random, kMaxHopCount - 1);
  packet.size_bytes = draw_value(random, kMaxPacketBytes);
  packet.has_source_route = random() % 4 != 0;
  packet.is_response = random() % 2 == 0;
  packet.kind = static_cast<EventKind>(random() % 4);
  packet.is_hop_sampled = random() % 2 == 0;
  packet.is_forwarded = random() % 2 == 0;
  packet.has_routing_header = random() % 2 == 0;
  packet.set_destination(draw_value(random, kMaxNode));
  packet.created_ns = draw_value(random, kMaxDurationNs);
  packet.key = make_packet_key(draw_value(random, kFirstControlFlow + kMaxNode),
                               draw_value(random, kTimerPacketId - 1));
  return packet;
}

Transmitter draw_transmitter(std::mt19937_64& random) {
  // From below the least delay to 10 s.
  const double delay_ns = std::min<double>(random() % (1ULL << random() % 35), kMaxFixedDelayNs);
  const auto draw_term = [&](double scale) { return scale * (random() % 2001 - 1000.0); };
  Transmitter transmitter{
      .curve = {delay_ns * delay_ns, draw_term(1e3), draw_term(1e2),
                static_cast<float>(draw_term(1e-3)), static_cast<float>(draw_term(1e-7))},
      .bypass_kind = static_cast<BypassKind>(random() % 4),
      .max_queue_ns = draw_value(random, kMaxTimeNs)};
  transmitter.link.receiver = draw_value(random, kMaxNode);
  transmitter.link.link_class = draw_value(random, 255);
  transmitter.link.flags = random() % 8;
  transmitter.link.queue_index = draw_value(random, (1 << LinkEnd::kIndexBits) - 1);
  return transmitter;
}

RC_GTEST_PROP(HopKernel, DecodesRoutesAsTheEventDoes, (std::uint32_t seed)) {
  for (const VectorKernel* kernel : list_supported_kernels()) {
    std::mt19937_64 random(seed);
    CalendarQueue queue(*kernel);
    for (std::size_t count = 1 + random() % 100; count > 0; --count) {
      Event event = draw_packet(random, random() % queue.get_bucket_ns());
      if (random() % 4 == 0) event.set_destination(event.node);
      if (random() % 8 == 0) {
        event.kind = EventKind::kTcpTimer;
        event.has_source_route = false;
      }
      queue.schedule(event);
    }
    queue.select_next_bucket(0);
    const UnsortedEvents bucket = queue.open_bucket(nullptr, nullptr);
    std::vector<std::uint32_t> expected_calls;
    std::vector<std::uint32_t> expected_indices;
    for (std::uint32_t index = 0; index < bucket.events.size(); ++index) {
      const Event& event = *bucket.events[index];
      const std::uint32_t code = event.get_route_code(event.hop_count);
      std::pair<NodeId, std::uint32_t> expected_step{NodeId{event.node}, code};
      if (code == kEndCode) expected_step = {};
      if (code == kDownlinkCode)
        expected_step = {event.get_destination(), Transmitter::kDownlinkOffset};
      if (event.is_tcp_call()) {
        expected_calls.push_back(index);
        RC_ASSERT(bucket.endpoint_ids[index] == get_tcp_endpoint_id(event));
      } else if (code == kEndCode) {
        expected_indices.push_back(index);
      }
      RC_ASSERT(std::pair(bucket.step_nodes[index], bucket.step_offsets[index]) == expected_step);
    }
    RC_ASSERT(std::ranges::equal(bucket.unrouted_indices, expected_indices));
    RC_ASSERT(std::ranges::equal(bucket.call_indices, expected_calls));
  }
}

/// A batch in the longest epoch, at the end of the longest run.
struct RandomHops {
  explicit RandomHops(std::mt19937_64& random) {
    batch.end_ns = kMaxDurationNs;
    batch.start_ns = kMaxDurationNs - (random() % 2 == 0 ? kMaxEpochNs : kSecond);
    for (std::size_t hop = 0; hop < HopBatch::kCapacity; ++hop) {
      packets[hop] = draw_packet(random, kClockNs + random() % kMillisecond);
      transmitters[hop] = draw_transmitter(random);
      batch.send_ns[hop] = packets[hop].time_ns + random() % (kMaxTimeNs >> random() % 2 * 30);
    }
    std::iota(packet_addresses.begin(), packet_addresses.end(), packets.data());
    std::iota(transmitter_addresses.begin(), transmitter_addresses.end(), transmitters.data());
    batch.packets = packet_addresses.data();
    batch.transmitters = transmitter_addresses.data();
    batch.accepted = random() << random() % 32 >> random() % 32;
  }

  static constexpr TimeNs kClockNs = kMaxDurationNs - kSecond;

  HopBatch batch{};
  HopBatch::Column<Event> packets{};
  std::array<Transmitter, 2 * HopBatch::kCapacity> transmitters;
  HopBatch::Column<const Event*> packet_addresses{};
  std::array<Transmitter*, 2 * HopBatch::kCapacity> transmitter_addresses{};
};

/// Adds one accepted hop to `results`, and its arrival to `arrivals` if the kernel schedules it.
void complete_scalar_hop(const HopBatch& batch, std::size_t hop, HopResults& results,
                         std::multiset<Bytes>& arrivals) {
  const Event& packet = *batch.packets[hop];
  const Transmitter& transmitter = *batch.transmitters[hop];
  const TimeNs send_ns = batch.send_ns[hop];
  if (send_ns >= batch.end_ns) return;
  Event arrival = packet;
  arrival.time_ns = send_ns + transmitter.curve.get_delay_ns(send_ns - batch.start_ns);
  arrival.node = transmitter.link.receiver;
  ++arrival.hop_count;
  if (arrival.time_ns >= batch.end_ns) return;

  const HopMask bit = HopMask{1} << hop;
  results.arrived |= bit;
  if (packet.is_hop_sampled) results.sampled |= bit;
  if (packet.is_flow_packet()) {
    results.packet_events |= bit;
    results.digest += hash_record(
        HopRecord{packet.get_packet(), packet.time_ns, send_ns, arrival.time_ns, packet.get_flow(),
                  packet.node, arrival.node, static_cast<std::uint16_t>(packet.size_bytes),
                  static_cast<std::uint8_t>(packet.hop_count)});
  }
  const bool is_delivery = packet.kind == EventKind::kUdpPacket && arrival.is_at_destination();
  if (!transmitter.has_flag(LinkEnd::kIsLocal)) {
    results.exported |= bit;
    if (is_delivery) results.exported_deliveries |= bit;
  } else if (is_delivery) {
    results.delivered |= bit;
  } else {
    arrivals.emplace(view_bytes(arrival));
  }
}

RC_GTEST_PROP(HopKernel, LoadsWhatTheQueueRuleReads, (std::uint32_t seed)) {
  for (const VectorKernel* kernel : list_supported_kernels()) {
    std::mt19937_64 random(seed);
    RandomHops hops(random);
    HopBatch& batch = hops.batch;
    HopBatch::Column<QueueParameters> expected_cell_parameters;
    for (std::size_t hop = 0; hop < HopBatch::kCapacity; hop += 2) {
      // Round rates give times without a fraction.
      const std::int64_t rate_bps =
          random() % 4 == 0 ? 100'000'000 : 1 + draw_value(random, 1ULL << random() % 63);
      const TimeNs max_wait_ns = draw_value(random, 1ULL << random() % 62);
      hops.transmitters[hop].link.flags |= LinkEnd::kHasCellRate;
      hops.transmitters[hop].store_cell_rate(rate_bps, max_wait_ns);
      RC_ASSERT(hops.transmitters[hop].get_wait_ns(0) == 0);
      expected_cell_parameters[hop] =
          make_queue_parameters(hops.packets[hop].size_bytes, rate_bps, max_wait_ns);
    }
    const HopMask stopped_hops = kernel->load_hops(batch, HopBatch::kCapacity, LinkEnd::kHasSetup);
    // Both arrays are null, so an address is an offset.
    const auto get_index = [](const auto* element) {
      return reinterpret_cast<std::uintptr_t>(element) / sizeof *element;
    };
    for (std::size_t hop = 0; hop < HopBatch::kCapacity; ++hop) {
      const Transmitter& transmitter = hops.transmitters[hop];
      const QueueParameters* const parameters = batch.parameters[hop];
      RC_ASSERT(get_index(batch.queues[hop]) == std::size_t{transmitter.link.queue_index});
      RC_ASSERT((stopped_hops >> hop & 1) == (transmitter.has_flag(LinkEnd::kHasSetup) ? 1U : 0U));
      if (transmitter.has_flag(LinkEnd::kHasSetup)) continue;
      if (transmitter.has_flag(LinkEnd::kHasCellRate)) {
        RC_ASSERT(view_bytes(*parameters) == view_bytes(expected_cell_parameters[hop]));
      } else {
        RC_ASSERT(get_index(parameters) ==
                  get_queue_table_index(transmitter, hops.packets[hop].size_bytes));
      }
    }
  }
}

RC_GTEST_PROP(HopKernel, CompletesHopsAsTheScalarDefinitionsDo, (std::uint32_t seed)) {
  for (const VectorKernel* kernel : list_supported_kernels()) {
    std::mt19937_64 random(seed);
    RandomHops hops(random);
    HopResults expected;
    std::multiset<Bytes> expected_arrivals;
    for_each_hop(hops.batch.accepted, [&](std::size_t hop) {
      complete_scalar_hop(hops.batch, hop, expected, expected_arrivals);
    });

    CalendarQueue queue(*kernel, /*cache_bytes=*/seed % 2 == 0 ? 0 : SIZE_MAX);
    queue.reset(RandomHops::kClockNs, 0);
    kernel->load_hops(hops.batch, HopBatch::kCapacity, 0);
    const HopResults results = kernel->complete_hops(hops.batch, true, queue);
    RC_ASSERT(view_bytes(results) == view_bytes(expected));
    std::multiset<Bytes> arrivals;
    execute_until(queue, kMaxDurationNs,
                  [&](const Event& event) { arrivals.emplace(view_bytes(event)); });
    RC_ASSERT(arrivals == expected_arrivals);
  }
}

}  // namespace
}  // namespace orbitwarp
