#include "run/branching/inheritance.h"

#include <algorithm>
#include <span>

namespace orbitwarp {
namespace {

/// `kept` may already differ from its own run, which has inherited it.
KeptCheckpoint add_conversion(KeptCheckpoint kept,
                              const std::optional<FlowConversion>& conversion) {
  if (!kept.conversion) {
    kept.conversion = conversion;
  } else if (conversion) {
    std::vector<std::uint16_t> tables;
    std::ranges::set_union(kept.conversion->changed_tables, conversion->changed_tables,
                           std::back_inserter(tables));
    kept.conversion->changed_tables = std::move(tables);
  }
  return kept;
}

}  // namespace

const KeptCheckpoint* find_start_checkpoint(const Manifest& parent,
                                            const Inheritance& inheritance) {
  const std::vector<KeptCheckpoint>& kept = parent.kept_checkpoints;
  const auto end =
      std::ranges::upper_bound(kept, inheritance.last_epoch, {}, &KeptCheckpoint::epoch);
  return end == kept.begin() ? nullptr : &end[-1];
}

std::optional<Manifest> inherit_state(Manifest initial, const Manifest& parent,
                                      const Inheritance& inheritance, TimeNs epoch_ns) {
  const KeptCheckpoint* const start = find_start_checkpoint(parent, inheritance);
  if (start == nullptr) return std::nullopt;
  Manifest manifest = std::move(initial);
  manifest.committed_ns = start->epoch * epoch_ns;
  manifest.checkpoints = start->checkpoints;
  manifest.origin.first_epoch = start->epoch;
  manifest.origin.conversion = add_conversion(*start, inheritance.conversion).conversion;
  std::ranges::copy_if(parent.segments, std::back_inserter(manifest.segments),
                       [&](const Segment& segment) { return segment.end_epoch <= start->epoch; });
  if (manifest.origin.replay) {
    manifest.origin.omitted_digest = manifest.sum_digests();
    manifest.segments.clear();
    return manifest;
  }
  manifest.statistics = start->statistics;
  if (manifest.keep_epochs == 0) return manifest;
  for (const KeptCheckpoint& kept : std::span(parent.kept_checkpoints.data(), start + 1))
    manifest.kept_checkpoints.push_back(add_conversion(kept, inheritance.conversion));
  return manifest;
}

}  // namespace orbitwarp
