#include <sys/mman.h>

#include <algorithm>
#include <memory>

#include "base/arena.h"
#include "base/errors.h"
#include "model/scenario/limits.h"
#include "results/trace/column_codec.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {
namespace {

enum { kNodeA, kNodeB, kLinkColumnCount };
enum { kIsSecondary, kRateReduction, kAttributeColumnCount };
enum {
  kSetup,
  kTakeover,
  kIsBackup,
  kRateTraces,
  kFirstConditionRate,
  kConditionColumnCount = kFirstConditionRate + 2
};
/// Directions without any load are left out.
enum { kSkippedDirections, kBytes, kDrops, kMaxQueue, kCounterColumnCount };

void code_link(auto& coder, auto& link, const LinkEnds& previous) {
  coder.code_offset(kNodeA, link.node_a, previous.node_a);
  coder.code_offset(kNodeB, link.node_b,
                    link.node_a == previous.node_a ? previous.node_b : link.node_a);
}

/// On small pages, the page faults of a million links would take longer than their decoding.
std::vector<LinkRecord> allocate_links(std::size_t count) {
  std::vector<LinkRecord> links;
  links.reserve(count);
  void* start = links.data();
  std::size_t size_bytes = count * sizeof(LinkRecord);
  if (std::align(kHugePageBytes, kHugePageBytes, start, size_bytes) != nullptr)
    madvise(start, size_bytes / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
  links.resize(count);
  return links;
}

Bytes encode_link_condition_block(Epoch epoch, std::span<const LinkAttributes> links) {
  if (links.empty() || links.front().setup_ns < 0) return {};
  ColumnEncoder columns(kConditionColumnCount);
  for (const LinkAttributes& link : links) {
    columns.append_value(kSetup, link.setup_ns);
    columns.code_difference(kTakeover, link.takeover_ns, UINT64_MAX);
    columns.append_value(kIsBackup, link.is_backup ? 1 : 0);
    columns.append_value(kRateTraces,
                         (link.has_rate_trace[0] ? 1 : 0) + (link.has_rate_trace[1] ? 2 : 0));
    for (const std::size_t direction : {0, 1})
      columns.code_difference(kFirstConditionRate + direction, link.condition_ppm[direction],
                              kNominalRatePpm);
  }
  return encode_single_page_block(BlockKind::kLinkConditions, epoch, columns);
}

}  // namespace

Bytes encode_link_block(Epoch epoch, std::span<const LinkEnds> links) {
  ColumnEncoder columns(kLinkColumnCount);
  LinkEnds previous;
  for (const LinkEnds& link : links) code_link(columns, link, std::exchange(previous, link));
  return encode_single_page_block(BlockKind::kLinks, epoch, columns);
}

std::vector<LinkRecord> decode_link_block(const BlockLocation& block, const Scenario& catalog) {
  ColumnDecoder columns(read_single_page(block), kLinkColumnCount);
  std::vector<LinkRecord> links = allocate_links(columns.count_remaining_values(kNodeA));
  const NodeId satellite_count = catalog.get_satellite_count();
  const NodeId node_count = catalog.get_node_count();
  LinkEnds previous;
  for (LinkEnds& link : links) {
    code_link(columns, link, previous);
    if (link <= previous || link.node_a >= link.node_b ||
        (link.node_a >= satellite_count &&
         catalog.find_terrestrial_link(link.node_a, link.node_b) == nullptr) ||
        link.node_b >= node_count) {
      throw Error("{} has an invalid link from node {} to node {} in epoch {}",
                  block.file->path.string(), link.node_a, link.node_b, block.header.epoch);
    }
    previous = link;
  }
  return links;
}

Bytes encode_link_attribute_block(Epoch epoch, std::span<const LinkAttributes> links) {
  Bytes condition_block = encode_link_condition_block(epoch, links);
  const auto has_defaults = [](const LinkAttributes& link) {
    return !link.is_secondary && link.rate_ppm == kNominalRatePpm;
  };
  if (std::ranges::all_of(links, has_defaults)) return condition_block;
  ColumnEncoder columns(kAttributeColumnCount);
  for (const LinkAttributes& link : links) {
    columns.append_value(kIsSecondary, link.is_secondary ? 1 : 0);
    columns.append_value(kRateReduction, kNominalRatePpm - link.rate_ppm);
  }
  return encode_single_page_block(BlockKind::kLinkAttributes, epoch, columns) + condition_block;
}

void add_link_attribute_block(const BlockLocation& block, std::span<LinkRecord> links) {
  ColumnDecoder columns(read_single_page(block), kAttributeColumnCount);
  for (LinkRecord& link : links) {
    link.attributes.is_secondary = columns.read_value(kIsSecondary) != 0;
    const std::uint64_t reduction_ppm = columns.read_value(kRateReduction);
    if (reduction_ppm >= kNominalRatePpm) {
      throw Error("{} has an invalid rate from node {} to node {} in epoch {}",
                  block.file->path.string(), link.node_a, link.node_b, block.header.epoch);
    }
    link.attributes.rate_ppm = kNominalRatePpm - reduction_ppm;
  }
}

void add_link_condition_block(const BlockLocation& block, std::span<LinkRecord> links) {
  ColumnDecoder columns(read_single_page(block), kConditionColumnCount);
  for (LinkRecord& link : links) {
    LinkAttributes& attributes = link.attributes;
    columns.code_offset(kSetup, attributes.setup_ns);
    columns.code_difference(kTakeover, attributes.takeover_ns, UINT64_MAX);
    attributes.is_backup = columns.read_value(kIsBackup) != 0;
    const std::uint64_t trace_bits = columns.read_value(kRateTraces);
    for (const std::size_t direction : {0, 1}) {
      attributes.has_rate_trace[direction] = (trace_bits >> direction & 1) != 0;
      columns.code_difference(kFirstConditionRate + direction, attributes.condition_ppm[direction],
                              kNominalRatePpm);
    }
    if (attributes.setup_ns < 0 ||
        std::max(attributes.setup_ns, attributes.takeover_ns) > kMaxEpochNs ||
        std::ranges::min(attributes.condition_ppm) == 0) {
      throw Error("{} has an invalid rate or set-up from node {} to node {} in epoch {}",
                  block.file->path.string(), link.node_a, link.node_b, block.header.epoch);
    }
  }
}

Bytes encode_link_counter_block(Epoch epoch, std::span<const LinkCounters> counters) {
  ColumnEncoder columns(kCounterColumnCount);
  std::uint64_t skipped_directions = 0;
  for (const LinkCounters& direction : counters) {
    if ((direction.bytes | direction.drops | direction.max_queue_ns) == 0) {
      ++skipped_directions;
      continue;
    }
    columns.append_value(kSkippedDirections, std::exchange(skipped_directions, 0));
    columns.append_value(kBytes, direction.bytes);
    columns.append_value(kDrops, direction.drops);
    columns.append_value(kMaxQueue, direction.max_queue_ns);
  }
  return encode_single_page_block(BlockKind::kLinkCounters, epoch, columns);
}

void add_link_counter_block(const BlockLocation& block, std::span<LinkRecord> links) {
  ColumnDecoder columns(read_single_page(block), kCounterColumnCount);
  for (std::size_t index = 0; columns.count_remaining_values(kBytes) > 0; ++index) {
    index += columns.read_value(kSkippedDirections);
    if (index / 2 >= links.size()) {
      throw Error("{} has counters for link {}, but epoch {} has {} links",
                  block.file->path.string(), index / 2, block.header.epoch, links.size());
    }
    LinkCounters& counters = links[index / 2].counters[index % 2];
    counters.bytes += columns.read_value(kBytes);
    counters.drops += columns.read_value(kDrops);
    counters.max_queue_ns = std::max<TimeNs>(counters.max_queue_ns, columns.read_value(kMaxQueue));
  }
}

}  // namespace orbitwarp
