#include "run/kept_checkpoints.h"

#include "model/estimate/estimate.h"

namespace orbitwarp {

void keep_checkpoint_if_due(Manifest& manifest, KeptCheckpoint candidate, Epoch previous_epoch) {
  std::vector<KeptCheckpoint>& kept = manifest.kept_checkpoints;
  if (candidate.epoch == manifest.origin.fork_epoch) return kept.push_back(std::move(candidate));
  // A run writes no checkpoint only to keep it, so it keeps the last that is likely to be in time.
  const Epoch next_epoch = 2 * candidate.epoch - previous_epoch;
  const Epoch last_kept_epoch = kept.empty() ? 0 : kept.back().epoch;
  if (manifest.keep_epochs == 0 || next_epoch <= last_kept_epoch + manifest.keep_epochs) return;
  kept.push_back(std::move(candidate));
  std::uint64_t trace_bytes = 0;
  for (const Segment& segment : manifest.segments) trace_bytes += sum_sizes(segment.traces);
  if (sum_sizes(manifest.list_kept_objects()) > get_max_kept_bytes(trace_bytes)) kept.pop_back();
}

}  // namespace orbitwarp
