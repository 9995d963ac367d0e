#pragma once

#include <nlohmann/json.hpp>

#include "tools/export/transmitters.h"

namespace orbitwarp {

/// The members of a transmitter's `load` that docs/access-link.md causes: `rate_factor` and
/// `shared_uplink`, where they apply. `links` are those of `epoch`.
nlohmann::ordered_json encode_access_load(const Scenario& scenario, Epoch epoch,
                                          std::span<const LinkRecord> links, TransmitterId id);

}  // namespace orbitwarp
