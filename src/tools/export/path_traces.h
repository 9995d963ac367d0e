// Writes the path of a flow as the traces that a link emulator replays. See docs/access-link.md.
#pragma once

#include "tools/export/export.h"

namespace orbitwarp {

// Both need ExportFilter::flow.
/// In Mahimahi's format.
void write_rate_trace(const RunReader& reader, const ExportFilter& filter, const ByteSink& sink);
/// One delay in whole milliseconds for each 10 ms.
void write_delay_trace(const RunReader& reader, const ExportFilter& filter, const ByteSink& sink);

}  // namespace orbitwarp
