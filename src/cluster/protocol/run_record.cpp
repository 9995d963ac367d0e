#include "cluster/protocol/run_record.h"

namespace orbitwarp {

RunRecord decode_run_record(std::string_view text) {
  nlohmann::json stored = nlohmann::json::parse(text);
  const int version = stored.at("format_version");
  if (version < 1 || version > kRunRecordFormatVersion) {
    throw Error("a run record has format version {}; expected 1 to {}", version,
                kRunRecordFormatVersion);
  }
  if (version < kRunRecordFormatVersion) {
    // Each version only adds members, and `insert` keeps the existing ones.
    const nlohmann::json defaults = RunRecord();
    stored.erase("format_version");
    stored.insert(defaults.begin(), defaults.end());
    stored["demand"].insert(defaults["demand"].begin(), defaults["demand"].end());
  }
  // These members are optional in version 4.
  stored["demand"].emplace("checkpoint_bytes", 0);
  stored["demand"].emplace("divisible_memory_bytes", 0);
  stored["demand"].emplace("uses_mirrors", false);
  stored["options"].emplace("may_replicate", true);
  stored["options"].emplace("may_idle_owners", false);
  stored.emplace("rejected_nonces", nlohmann::json::array());
  return stored;
}

}  // namespace orbitwarp
