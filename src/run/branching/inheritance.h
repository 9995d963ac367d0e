#pragma once

#include <optional>

#include "base/storage/manifest.h"

namespace orbitwarp {

/// The latest checkpoint of `parent` that `inheritance` allows, or null.
const KeptCheckpoint* find_start_checkpoint(const Manifest& parent, const Inheritance& inheritance);

/// Advances `initial`, the manifest of a new run at time 0, to that checkpoint. The result lists
/// objects of the parent. Absent if there is no such checkpoint.
std::optional<Manifest> inherit_state(Manifest initial, const Manifest& parent,
                                      const Inheritance& inheritance, TimeNs epoch_ns);

}  // namespace orbitwarp
