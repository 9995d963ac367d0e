#pragma once

#include "engine/host/tcp/tcp_output.h"

namespace orbitwarp {

/// Removes what model version 3 did not record, so that a run of that version continues with its
/// own statistics. Throws InputError if its packets can differ from here on.
void convert_to_version_3(TcpOutput& output);

}  // namespace orbitwarp
