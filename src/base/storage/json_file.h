// JSON files that carry a format version and a checksum.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace orbitwarp {

/// The JSON object `content`, with the additional members "format_version" and "checksum". The
/// checksum covers the compact encoding of all other members.
std::string encode_json_file(int format_version, nlohmann::json content);

/// Replaces `path` atomically and durably by the result of encode_json_file.
void write_json_file(const std::filesystem::path& path, int format_version, nlohmann::json content);

/// Throws Error, naming the file, if it is corrupt or has a format version other than
/// `format_version` and the `earlier_version_count` before it.
nlohmann::json read_json_file(const std::filesystem::path& path, int format_version,
                              int earlier_version_count = 0);

}  // namespace orbitwarp
