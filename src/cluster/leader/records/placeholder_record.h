// A *placeholder* stands in the history for a record of which no intact copy is left. Its run is
// listed as lost and can be deleted, and its id is not used again. Any real record replaces it.
#pragma once

#include "cluster/protocol/run_record.h"

namespace orbitwarp {

/// No node has an object of this name, so no real object is compared with a placeholder's
/// checksums.
inline constexpr const char* kPlaceholderObjectName = "unknown";

/// With generation 0, no object of the run is garbage.
inline RunRecord create_placeholder_record(const std::string& id) {
  return {.id = id,
          .sequence = 1,
          .input_bundle = {kPlaceholderObjectName},
          .initial_manifest = {kPlaceholderObjectName},
          .manifest = {kPlaceholderObjectName},
          .loss_reason =
              "its record is lost, since it was corrupt in the last copy of the history; its files "
              "stay on the nodes until `delete`"};
}

/// Throws Error if `record` is a placeholder, whose time and inputs are not those of its run.
inline void reject_placeholder_record(const RunRecord& record) {
  if (record.manifest.name == kPlaceholderObjectName)
    throw Error("run {}: {}", record.id, record.loss_reason);
}

}  // namespace orbitwarp
