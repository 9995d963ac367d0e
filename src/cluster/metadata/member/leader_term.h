// The order of all leaders of a cluster, also across restores of etcd.
#pragma once

#include <compare>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>

namespace orbitwarp {

/// The key of the Lineage in the store, as JSON. Each restore writes it.
inline constexpr const char* kLineageKey = "metadata/lineage";

/// One etcd cluster, from the restore that starts it. A greater lineage supersedes a lesser one.
struct Lineage {
  /// See DataPosition.
  std::uint64_t incarnation = 0;
  /// Random. It orders restores that chose one incarnation on the two sides of a partition.
  std::uint64_t id = 0;

  auto operator<=>(const Lineage&) const = default;
};

struct LeaderTerm {
  Lineage lineage;
  /// The revision of the leader's election, which is unique only within its lineage.
  std::int64_t revision = 0;

  auto operator<=>(const LeaderTerm&) const = default;
};

void to_json(nlohmann::json& json, const Lineage& lineage);
void from_json(const nlohmann::json& json, Lineage& lineage);
void to_json(nlohmann::json& json, const LeaderTerm& term);
void from_json(const nlohmann::json& json, LeaderTerm& term);

}  // namespace orbitwarp
