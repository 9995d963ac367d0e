// The form in which a cluster stores a manifest. Its closed segments move into *segment lists*:
// immutable objects that later manifests only name. So a commit's size does not grow with the run.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/bytes.h"
#include "base/storage/manifest.h"
#include "run/profile/run_profile.h"

namespace orbitwarp {

/// The closed segments that no list has yet form one once they have this many traces.
inline constexpr std::size_t kMinSegmentListTraceCount = 256;

Bytes encode_manifest_object(const Manifest& manifest,
                             const std::optional<RunProfile>& profile = {});

/// Adds a segment list to `manifest` if one is due. `store_list` saves its content.
void add_segment_list(Manifest& manifest, const std::function<ObjectInfo(ByteView)>& store_list);

class ManifestObject {
 public:
  explicit ManifestObject(ByteView content);

  std::vector<ObjectInfo> get_segment_lists() const;
  std::optional<RunProfile> get_profile() const;
  /// `read_list` returns the content of a segment list.
  Manifest load_manifest(const std::function<Bytes(const ObjectInfo&)>& read_list) const;

 private:
  nlohmann::json json_;
};

}  // namespace orbitwarp
