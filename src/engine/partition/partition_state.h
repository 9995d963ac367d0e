#pragma once

#include "engine/core/calendar_queue.h"
#include "engine/forwarding/next_hop_selector.h"
#include "engine/host/flow_endpoints.h"
#include "engine/host/packet_sources.h"
#include "engine/link/access_links.h"
#include "engine/partition/attachment_table.h"
#include "engine/partition/load_sampler.h"

namespace orbitwarp {

/// The nodes and pending events of one partition, on which all steps of a packet work.
struct PartitionState {
  PartitionState(const NetworkModel& model, const PartitionOptions& options,
                 EpochRecorder& recorder)
      : model(model),
        options(options),
        recorder(recorder),
        transmitters(model, units),
        next_hops(model, transmitters),
        sources(model, units, this->options, queue, recorder),
        endpoints(model, units, queue, recorder, options.records_output),
        load(model.scenario.get_router_count(), options.load_sample_period) {}

  const NetworkModel& model;
  const PartitionOptions options;
  EpochRecorder& recorder;
  /// The bounds of the current epoch.
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
  /// Where execution starts: `start_ns`, or the time of a snapshot within the epoch.
  TimeNs resume_ns = 0;

  CalendarQueue queue;
  UnitTable units;
  TransmitterTable transmitters;
  AccessLinks access_links{model, transmitters, units};
  NextHopSelector next_hops;
  PacketSources sources;
  FlowEndpoints endpoints;
  LoadSampler load;
  AttachmentTable attachments;
};

}  // namespace orbitwarp
