#include "results/summary/run_reader.h"

#include <algorithm>

#include "base/errors.h"
#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "model/scenario/loader.h"
#include "results/statistics/run_statistics.h"
#include "results/summary/link_utilization.h"
#include "results/summary/statistics_migration.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxCachedBlocks = 1 << 18;

std::pair<BlockKind, Epoch> get_index_key(const BlockLocation& block) {
  return {block.header.kind, block.header.epoch};
}

std::vector<BlockLocation> list_segment_blocks(const std::filesystem::path& object_directory,
                                               const Segment& segment) {
  std::vector<BlockLocation> blocks;
  for (const ObjectInfo& object : segment.traces) {
    const std::filesystem::path path = object_directory / object.name;
    if (const auto size_bytes = std::filesystem::file_size(path); size_bytes != object.size_bytes) {
      throw Error("{} is corrupt: it has {} bytes, expected {}", path.string(), size_bytes,
                  object.size_bytes);
    }
    for (BlockLocation& block : list_file_blocks(std::make_shared<TraceFile>(TraceFile{path}))) {
      if (block.header.epoch < segment.first_epoch || block.header.epoch >= segment.end_epoch) {
        throw Error("{} has a block of epoch {}, outside its segment", path.string(),
                    block.header.epoch);
      }
      blocks.push_back(std::move(block));
    }
  }
  return blocks;
}

}  // namespace

RunReader::RunReader(std::filesystem::path run_directory)
    : directory_(std::move(run_directory)), manifest_(read_manifest(directory_)) {
  Epoch end_epoch = get_first_epoch();
  for (const Segment& segment : manifest_.segments) {
    if (segment.first_epoch != end_epoch || segment.end_epoch <= end_epoch) {
      throw Error("the manifest of {} has no segment that starts at epoch {}", directory_.string(),
                  end_epoch);
    }
    end_epoch = segment.end_epoch;
  }
  const Epoch catalog_epoch = manifest_.origin.first_epoch;
  catalog_ = get_epoch_count() <= catalog_epoch
                 ? load_input_directory(directory_ / kInputDirectoryName).scenario
                 : decode_catalog_block(find_only_block(BlockKind::kCatalog, catalog_epoch));
  const TimeNs end_ns = catalog_.get_boundary_ns(get_epoch_count());
  const bool has_valid_time =
      manifest_.has_partial_epoch
          ? manifest_.committed_ns > catalog_.get_boundary_ns(get_complete_epoch_count()) &&
                manifest_.committed_ns < end_ns
          : manifest_.committed_ns == end_ns;
  if (manifest_.duration_ns != catalog_.duration_ns ||
      get_epoch_count() > catalog_.get_epoch_count() || !has_valid_time) {
    throw Error("the times in the manifest of {} do not match its scenario", directory_.string());
  }
}

void RunReader::require_whole_run() const {
  if (!get_replay_filter()) return;
  throw InputError("{} is a replay, which has no statistics; use the run that it was made from",
                   directory_.string());
}

const std::vector<BlockLocation>& RunReader::load_segment_index(const Segment& segment) const {
  if (const auto cached = cached_segments_.find(segment.first_epoch);
      cached != cached_segments_.end()) {
    segment_indices_.splice(segment_indices_.end(), segment_indices_, cached->second);
    return cached->second->second;
  }
  // Each thread may be reading two segments, and must not evict those of the others.
  const std::size_t min_segment_count = 2 * count_available_cores();
  while (cached_block_count_ > kMaxCachedBlocks && segment_indices_.size() > min_segment_count) {
    cached_block_count_ -= segment_indices_.front().second.size();
    cached_segments_.erase(segment_indices_.front().first);
    segment_indices_.pop_front();
  }
  std::vector blocks = list_segment_blocks(directory_ / kObjectDirectoryName, segment);
  std::ranges::stable_sort(blocks, {}, get_index_key);
  cached_block_count_ += blocks.size();
  cached_segments_[segment.first_epoch] =
      segment_indices_.emplace(segment_indices_.end(), segment.first_epoch, std::move(blocks));
  return segment_indices_.back().second;
}

std::vector<BlockLocation> RunReader::list_blocks(BlockKind kind, EpochRange epochs) const {
  const std::scoped_lock lock(mutex_);
  std::vector<BlockLocation> blocks;
  if (epochs.first >= epochs.end) return blocks;
  for (auto segment =
           std::ranges::upper_bound(manifest_.segments, epochs.first, {}, &Segment::end_epoch);
       segment != manifest_.segments.end() && segment->first_epoch < epochs.end; ++segment) {
    const std::vector<BlockLocation>& index = load_segment_index(*segment);
    const auto find_first = [&](Epoch epoch) {
      return std::ranges::lower_bound(index, std::pair(kind, epoch), {}, get_index_key);
    };
    blocks.insert(blocks.end(), find_first(epochs.first), find_first(epochs.end));
  }
  return blocks;
}

BlockLocation RunReader::find_only_block(BlockKind kind, Epoch epoch) const {
  const std::vector<BlockLocation> blocks = list_blocks(kind, {epoch, epoch + 1});
  if (blocks.size() != 1) {
    throw Error("{} has {} blocks of kind {} in epoch {}, expected 1", directory_.string(),
                blocks.size(), static_cast<int>(kind), epoch);
  }
  return blocks.front();
}

std::vector<LinkRecord> RunReader::read_links_without_cells(Epoch epoch) const {
  if (epoch < get_first_epoch()) return {};
  std::vector links = decode_link_block(find_only_block(BlockKind::kLinks, epoch), catalog_);
  for (const BlockLocation& block : list_blocks(BlockKind::kLinkAttributes, {epoch, epoch + 1})) {
    add_link_attribute_block(block, links);
  }
  for (const BlockLocation& block : list_blocks(BlockKind::kLinkConditions, {epoch, epoch + 1})) {
    add_link_condition_block(block, links);
  }
  return links;
}

std::vector<LinkRecord> RunReader::read_links_without_counters(Epoch epoch) const {
  std::vector<LinkRecord> links = read_links_without_cells(epoch);
  if (!catalog_.beams) return links;
  std::call_once(cells_flag_, [this] { cells_.emplace(catalog_); });
  add_cell_downlinks(*cells_, epoch, links);
  return links;
}

unsigned RunReader::choose_link_thread_count() const {
  // A thread takes about 300 bytes per node.
  constexpr unsigned kMaxTotalNodeCount = 1 << 23;
  return std::clamp(kMaxTotalNodeCount / std::max(catalog_.get_node_count(), 1U), 1U,
                    count_available_cores());
}

std::vector<LinkRecord> RunReader::read_links(Epoch epoch) const {
  std::vector<LinkRecord> links = read_links_without_counters(epoch);
  for (const BlockLocation& block : list_blocks(BlockKind::kLinkCounters, {epoch, epoch + 1})) {
    add_link_counter_block(block, links);
  }
  return links;
}

Statistics RunReader::read_statistics() const {
  Statistics statistics = read_statistics_objects(
      directory_ / kObjectDirectoryName, get_statistics_shape(catalog_), manifest_.statistics);
  if (manifest_.model_version < 5) migrate_statistics(*this, statistics);
  if (manifest_.has_partial_epoch) {
    // The workers count the packets in flight at the end of an epoch.
    const EpochStatistics totals = statistics.sum_epochs(0, get_epoch_count());
    statistics.epochs[get_complete_epoch_count()].packets_in_flight =
        totals.packets_created - totals.packets_delivered - totals.packets_dropped;
  }
  return statistics;
}

}  // namespace orbitwarp
