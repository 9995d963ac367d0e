#pragma once

#include <functional>
#include <unordered_map>

#include "engine/core/outbox.h"
#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// Sends snapshot records to the workers and machines that run their nodes in the next stage.
class SnapshotSender {
 public:
  /// Where the records come from.
  enum class Source : std::uint8_t {
    kOwner,
    kReplica,
    /// A checkpoint, or an owner on another machine.
    kExternal
  };

  /// `make_progress` is that of MachineBus::send.
  SnapshotSender(const MachineBus& bus, Source source, std::function<void()> make_progress)
      : bus_(bus),
        source_(source),
        outbox_(bus.get_layout().get_partition_count()),
        make_progress_(std::move(make_progress)) {}

  /// `stage` starts from the record, and has `node_map`.
  void send_record(Stage stage, const NodeMap& node_map, const SnapshotRecord& record);
  /// Follows the last record of `stage`.
  void flush(Stage stage);

  /// Both steps for a sequence of records. Throws Error if one names an unknown node.
  void send_records(Stage stage, const NodeMap& node_map, ByteView records);

 private:
  void add_receivers(const NodeMap& node_map, UnitId unit);

  const MachineBus& bus_;
  Source source_;
  Outbox outbox_;
  std::function<void()> make_progress_;
  /// Those of the last record.
  std::vector<PartitionIndex> receivers_;
  /// By divided router: those of all its units, since the last flush.
  std::unordered_map<NodeId, std::vector<PartitionIndex>> router_receivers_;
};

}  // namespace orbitwarp
