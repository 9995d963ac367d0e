#pragma once

#include "engine/calendar_queue.h"
#include "network/attachment_table.h"
#include "network/flow_endpoints.h"
#include "network/load_sampler.h"
#include "network/packet_sources.h"

namespace orbitwarp {

/// Constant during a generation.
struct PartitionOptions {
  /// False if another process records the output of the same nodes.
  bool records_output = true;
  /// The number of packet ends that are recorded at a time.
  std::size_t end_batch_size = 1;
  /// See LoadSampler.
  std::uint64_t load_sample_period = 1;
};

/// The nodes and pending events of one partition, on which all steps of a packet work.
struct PartitionState {
  PartitionState(const NetworkModel& model, const PartitionOptions& options,
                 EpochRecorder& recorder)
      : model(model),
        options(options),
        recorder(recorder),
        transmitters(model),
        next_hops(model, transmitters),
        sources(model, next_hops, queue, recorder),
        endpoints(model, next_hops, queue, recorder, options.records_output),
        load(model.scenario.get_router_count(), options.load_sample_period) {}

  const NetworkModel& model;
  const PartitionOptions options;
  EpochRecorder& recorder;
  /// The bounds of the current epoch.
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;

  CalendarQueue queue;
  TransmitterTable transmitters;
  NextHopSelector next_hops;
  PacketSources sources;
  FlowEndpoints endpoints;
  LoadSampler load;
  AttachmentTable attachments{queue};
};

}  // namespace orbitwarp
