#include "results/statistics/statistics_shape.h"

#include "base/storage/json_fields.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

StatisticsShape get_statistics_shape(const Scenario& scenario) {
  return {scenario.get_epoch_count(), scenario.flows.size(), scenario.traffic.size()};
}

ORBITWARP_DEFINE_JSON_FIELDS(StatisticsShape, epoch_count, flow_count, table_count)
ORBITWARP_DEFINE_JSON_FIELDS(StatisticsMerge, shape, objects, name)

}  // namespace orbitwarp
