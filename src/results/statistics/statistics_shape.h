// What it takes to merge statistics without loading the scenario.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/storage/manifest.h"

namespace orbitwarp {

struct Scenario;

struct StatisticsShape {
  Epoch epoch_count = 0;
  std::uint64_t flow_count = 0;
  std::uint64_t table_count = 0;
};

StatisticsShape get_statistics_shape(const Scenario& scenario);

struct StatisticsMerge {
  StatisticsShape shape;
  /// In the order of simulated time.
  std::vector<ObjectInfo> objects;
  /// Of the resulting object.
  std::string name;
};

void to_json(nlohmann::json& json, const StatisticsShape& shape);
void from_json(const nlohmann::json& json, StatisticsShape& shape);
void to_json(nlohmann::json& json, const StatisticsMerge& merge);
void from_json(const nlohmann::json& json, StatisticsMerge& merge);

}  // namespace orbitwarp
