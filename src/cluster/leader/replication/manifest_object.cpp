#include "cluster/leader/replication/manifest_object.h"

#include <span>

#include "base/compression.h"
#include "base/storage/json_fields.h"

namespace orbitwarp {
namespace {

constexpr const char* kSegmentListsKey = "segment_lists";
constexpr const char* kProfileKey = "profile";

}  // namespace

Bytes encode_manifest_object(const Manifest& manifest, const std::optional<RunProfile>& profile) {
  nlohmann::json json = encode_manifest(manifest, manifest.listed_segment_count);
  if (!manifest.segment_lists.empty()) json[kSegmentListsKey] = manifest.segment_lists;
  if (profile) json[kProfileKey] = *profile;
  return compress_bytes(encode_json(json));
}

void add_segment_list(Manifest& manifest, const std::function<ObjectInfo(ByteView)>& store_list) {
  const std::size_t closed_count = manifest.segments.size() - (manifest.has_partial_epoch ? 1 : 0);
  const std::span segments =
      std::span(manifest.segments).first(closed_count).subspan(manifest.listed_segment_count);
  std::size_t trace_count = 0;
  for (const Segment& segment : segments) trace_count += segment.traces.size();
  if (trace_count < kMinSegmentListTraceCount) return;
  manifest.segment_lists.push_back(store_list(compress_bytes(encode_json(segments))));
  manifest.listed_segment_count = closed_count;
}

ManifestObject::ManifestObject(ByteView content)
    : json_(nlohmann::json::parse(decompress_bytes(content))) {}

std::vector<ObjectInfo> ManifestObject::get_segment_lists() const {
  return json_.value(kSegmentListsKey, std::vector<ObjectInfo>());
}

std::optional<RunProfile> ManifestObject::get_profile() const {
  return json_.value(kProfileKey, std::optional<RunProfile>());
}

Manifest ManifestObject::load_manifest(
    const std::function<Bytes(const ObjectInfo&)>& read_list) const {
  Manifest manifest = json_.get<Manifest>();
  manifest.segment_lists = get_segment_lists();
  std::vector<Segment> segments;
  for (const ObjectInfo& list : manifest.segment_lists) {
    for (const nlohmann::json& segment : nlohmann::json::parse(decompress_bytes(read_list(list))))
      segments.push_back(segment.get<Segment>());
  }
  manifest.listed_segment_count = segments.size();
  std::ranges::move(manifest.segments, std::back_inserter(segments));
  manifest.segments = std::move(segments);
  return manifest;
}

}  // namespace orbitwarp
