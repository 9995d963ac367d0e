// The choices that several sections share.

import { ALL_TRAFFIC, detailedVariants, resultIndexes, trafficNames } from "data";
import { Choice, getParameter } from "state";

export const TIME_PARAMETER = "time_s";

/** One entry per label. Longer paths come first, since a short one is hardly visible on the map. */
const flows = d3.sort(
  d3
    .groups(
      detailedVariants.flatMap(({ details }) => details.flows),
      (flow) => flow.label,
    )
    .map(([, [flow]]) => flow),
  (flow) => (flow.is_active ? -d3.max(flow.paths, (path) => path.points.length) : 1),
);

export const baselineChoice = new Choice({
  label: "Baseline",
  listItems: () => resultIndexes,
  getText: ({ baseline }) => baseline.title,
  getKey: ({ baseline }) => baseline.id,
});

export const trafficChoice = new Choice({ label: "Traffic", listItems: () => trafficNames });

/** Offers the flows of the selected traffic table, or all if the report has none of that table. */
export const flowChoice = new Choice({
  label: "Flow",
  listItems() {
    const tableFlows = flows.filter((flow) => flow.traffic === trafficChoice.getItem());
    return (tableFlows.length > 0 ? tableFlows : flows).map((flow) => flow.label);
  },
});

/** Returns undefined if `variant` lacks the flow. */
export function findSelectedFlow(variant) {
  const label = flowChoice.getItem();
  return variant.details.flows.find((flow) => flow.label === label);
}

/** The distributions, series and regions of the selected traffic, or undefined. */
export function findSelectedTraffic(variant) {
  const name = trafficChoice.getItem();
  return variant.details?.traffic.find((traffic) => traffic.name === name);
}

export function describeSelectedTraffic() {
  const name = trafficChoice.getItem();
  return name === ALL_TRAFFIC ? "all traffic" : `traffic ${name}`;
}

export function getSelectedTime() {
  return Math.max(0, Number(getParameter(TIME_PARAMETER)) || 0);
}
