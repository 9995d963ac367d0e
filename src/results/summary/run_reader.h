#pragma once

#include <filesystem>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/storage/manifest.h"
#include "model/orbit/cell_grid.h"
#include "results/statistics/statistics.h"
#include "results/trace/row_codecs.h"
#include "results/trace/row_cursor.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {

/// The epochs in [first, end).
struct EpochRange {
  Epoch first = 0;
  Epoch end = 0;
};

/// Random access to the committed part of a run directory. Everything that it returns has passed a
/// checksum; corrupt data throws Error. Thread-safe.
class RunReader {
 public:
  /// Throws InputError if `run_directory` has no manifest.
  explicit RunReader(std::filesystem::path run_directory);

  const std::filesystem::path& get_run_directory() const { return directory_; }
  const Manifest& get_manifest() const { return manifest_; }
  /// The part of the scenario that decode_catalog_block restores.
  const Scenario& get_catalog() const { return catalog_; }
  /// Absent unless the run is a replay.
  const std::optional<ReplayFilter>& get_replay_filter() const { return manifest_.origin.replay; }
  /// Throws InputError if the run is a replay.
  void require_whole_run() const;
  /// The first epoch that has output. The earlier ones of a replay have no links.
  Epoch get_first_epoch() const { return get_replay_filter() ? manifest_.origin.first_epoch : 0; }
  /// The end of the epochs that have output. The last may be partial: see Manifest.
  Epoch get_epoch_count() const {
    return manifest_.segments.empty() ? get_first_epoch() : manifest_.segments.back().end_epoch;
  }
  /// The number of epochs that have link counters.
  Epoch get_complete_epoch_count() const { return manifest_.get_end_epoch(); }
  /// The start of `epoch`, or the committed time if that is earlier.
  TimeNs get_saved_boundary_ns(Epoch epoch) const {
    return std::min(catalog_.get_boundary_ns(epoch), manifest_.committed_ns);
  }

  /// Epochs that are not committed have no blocks.
  std::vector<BlockLocation> list_blocks(BlockKind kind, EpochRange epochs) const;

  /// The rows of all `epochs` as one sequence, ordered by flow first. The reader must outlive it.
  template <typename Row>
  RowCursor<Row> read_rows(EpochRange epochs, FlowRange flows = {}) const {
    return {catalog_, list_blocks(RowCodec<Row>::kKind, epochs), flows};
  }

  /// The links of a committed epoch, sorted by (node_a, node_b).
  std::vector<LinkRecord> read_links(Epoch epoch) const;
  /// The same, but faster, with all counters 0.
  std::vector<LinkRecord> read_links_without_counters(Epoch epoch) const;
  /// The same, but faster again, with only the ends and the attributes.
  std::vector<LinkRecord> read_links_without_cells(Epoch epoch) const;
  /// How many threads should process the links of different epochs at once. For a large network,
  /// that is fewer than the cores, so that their memory does not grow with the machine.
  unsigned choose_link_thread_count() const;

  Statistics read_statistics() const;

 private:
  /// Each with the first epoch of its segment.
  using SegmentIndices = std::list<std::pair<Epoch, std::vector<BlockLocation>>>;

  BlockLocation find_only_block(BlockKind kind, Epoch epoch) const;
  /// Sorted by kind and epoch. Requires `mutex_`, and is valid until the next call.
  const std::vector<BlockLocation>& load_segment_index(const Segment& segment) const;

  std::filesystem::path directory_;
  Manifest manifest_;
  Scenario catalog_;

  mutable std::once_flag cells_flag_;
  mutable std::optional<TerminalCells> cells_;

  mutable std::mutex mutex_;
  /// A cache, in which the most recently used index is the last.
  mutable SegmentIndices segment_indices_;
  /// Its elements, by the first epoch of the segment.
  mutable std::map<Epoch, SegmentIndices::iterator> cached_segments_;
  mutable std::size_t cached_block_count_ = 0;
};

}  // namespace orbitwarp
