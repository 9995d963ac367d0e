#pragma once

#include "tools/export/export.h"

namespace orbitwarp {

/// Writes the saved packets that pass `filter`, which must name a flow, as a pcap file of IPv4
/// packets in the order of their creation.
void write_packet_capture(const RunReader& reader, const ExportFilter& filter,
                          const ByteSink& sink);

}  // namespace orbitwarp
