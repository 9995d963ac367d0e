#pragma once

#include <vector>

#include "engine/core/snapshot.h"
#include "engine/partition/network_model.h"

namespace orbitwarp {

/// Turns the snapshots in a checkpoint of a branch's parent into those of the branch. The flows
/// that the branch adds or changes get their initial state.
class FlowConverter {
 public:
  /// The checkpoint is that of the boundary `time_ns`.
  FlowConverter(const NetworkModel& model, const FlowConversion& conversion, TimeNs time_ns);

  Bytes convert_records(ByteView records);
  /// After all records: those of the added flows that no converted record holds.
  Bytes create_missing_records();

 private:
  bool is_stored(FlowId flow) const { return flow < conversion_.stored_flow_count; }
  bool keeps_state(const EndpointInfo& endpoint) const;
  std::span<const EndpointInfo> list_endpoints(NodeId site, bool is_source) const {
    return is_source ? model_.sources[site] : model_.receivers[site];
  }
  void convert_record(NodeId site, SnapshotKind kind, ByteReader stored);
  /// These two read from `stored` only if the flow is_stored.
  void convert_source(const EndpointInfo& endpoint, ByteReader& stored, Bytes& payload) const;
  void convert_receiver(const EndpointInfo& endpoint, ByteReader& stored, Bytes& payload) const;
  void write_record(NodeId site, SnapshotKind kind, std::span<const EndpointInfo> endpoints,
                    ByteReader stored);

  const NetworkModel& model_;
  const FlowConversion& conversion_;
  const TimeNs time_ns_;
  SnapshotAssembler parts_;
  Bytes output_;
  SnapshotWriter writer_{[this](NodeId, ByteView record) { output_ += record; }};
  /// By `2 * site + is_source`: whether one record has held all its endpoints of that kind.
  std::vector<bool> has_site_record_;
};

}  // namespace orbitwarp
