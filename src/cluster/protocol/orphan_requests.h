// The requests from the leader to a node that remove the inputs of failed submissions.
#pragma once

#include "cluster/protocol/link_objects_request.h"

namespace orbitwarp {

/// With a key that a user chose, each follows the checksum of its content.
inline constexpr const char* kInputBundleName = "input.bundle";
inline constexpr const char* kInitialManifestName = "initial.manifest";

/// Also true for a temporary or corrupt copy of an input.
inline bool is_input_name(std::string_view name) {
  return name.find(kInputBundleName) != std::string_view::npos ||
         name.find(kInitialManifestName) != std::string_view::npos;
}

/// Whether a submission that failed before it created the run's record can have left `inventory`.
inline bool has_only_inputs(const RunInventory& inventory) {
  return inventory.marker_version == RecordVersion() &&
         std::ranges::all_of(inventory.object_sizes, [](const auto& object) {
           return is_input_name(object.first) ||
                  object.first.find(kInheritedGeneration) != std::string::npos;
         });
}

struct OrphanListing {
  /// Unique to this listing.
  std::uint64_t token = 0;
  std::set<std::string> run_ids;
  ORBITWARP_JSON_MEMBERS(OrphanListing, token, run_ids)
};

/// Lists the node's run directories that meet has_only_inputs.
struct ListOrphansRequest : EmptyMessage {
  static constexpr const char* kMethod = "list_orphans";
  using Response = OrphanListing;
};

/// The node ignores it unless the token is that of its last listing. It keeps each run that has
/// received an upload, another object or a marker since then.
struct RemoveOrphansRequest {
  static constexpr const char* kMethod = "remove_orphans";
  using Response = EmptyMessage;
  OrphanListing orphans;
  ORBITWARP_JSON_MEMBERS(RemoveOrphansRequest, orphans)
};

}  // namespace orbitwarp
