#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

namespace orbitwarp {

/// What distinguishes a run in a cluster's queue. None of it affects the result.
struct RunTags {
  /// A name, not an account. The cores are shared equally between users.
  std::string user;
  std::string label;
  /// A greater value starts first, and preempts runs with a lesser one.
  std::int32_t priority = 0;
  /// Absent in a run record of format version 1.
  std::optional<std::uint64_t> seed;
  /// By scenario key: the values of `sweep --vary`, or of `submit --set`.
  std::map<std::string, std::string> settings;
};

void to_json(nlohmann::json& json, const RunTags& tags);
void from_json(const nlohmann::json& json, RunTags& tags);

}  // namespace orbitwarp
