#include "base/storage/json_file.h"

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "base/storage/object_file.h"

namespace orbitwarp {

std::string encode_json_file(int format_version, nlohmann::json content) {
  content["format_version"] = format_version;
  const std::string checksum = compute_checksum(content.dump());
  content["checksum"] = checksum;
  return content.dump(1) + "\n";
}

void write_json_file(const std::filesystem::path& path, int format_version,
                     nlohmann::json content) {
  write_file_durably(path, encode_json_file(format_version, std::move(content)));
}

nlohmann::json read_json_file(const std::filesystem::path& path, int format_version,
                              int earlier_version_count) {
  try {
    nlohmann::json content = nlohmann::json::parse(read_file(path));
    if (const int version = content.at("format_version");
        version > format_version || version < format_version - earlier_version_count) {
      throw Error("{} has format version {}, but this program reads version {}", path.string(),
                  version, format_version);
    }
    const std::string checksum = content.at("checksum");
    content.erase("checksum");
    if (checksum != compute_checksum(content.dump())) {
      throw Error("{} is corrupt: its checksum does not match its content", path.string());
    }
    return content;
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is corrupt: {}", path.string(), error.what());
  }
}

}  // namespace orbitwarp
