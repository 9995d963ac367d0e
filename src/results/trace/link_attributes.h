#pragma once

#include "model/plan/links/link_plan.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {

inline LinkAttributes make_link_attributes(const LinkPlan& plan, LinkIndex index) {
  const Link& link = plan.links[index];
  LinkAttributes attributes{.is_secondary = link.is_secondary,
                            .rate_ppm = plan.link_classes[link.classes[0]].rate_ppm};
  if (plan.conditions.empty()) return attributes;
  const LinkConditions& conditions = plan.conditions[index];
  attributes.has_rate_trace = conditions.has_rate_trace;
  attributes.condition_ppm = conditions.rate_ppm;
  attributes.setup_ns = std::ranges::max(conditions.setup_ns);
  attributes.is_backup = link.is_backup;
  if (const TimeNs takeover_ns = plan.get_takeover_ns(index); takeover_ns != kInfiniteTime)
    attributes.takeover_ns = takeover_ns - plan.start_ns;
  return attributes;
}

}  // namespace orbitwarp
