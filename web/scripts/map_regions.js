// The values, names and color scales of the map's regional layers.

import { detailedVariants, report } from "data";
import { findSelectedTraffic } from "selection";

const SEQUENTIAL_COLORS = [
  [255, 247, 214],
  [253, 174, 97],
  [200, 30, 30],
];
const DIVERGING_COLORS = [
  [20, 140, 110],
  [250, 250, 245],
  [200, 30, 30],
];
/** The scale ends at the worst region. The square root keeps the others distinguishable. */
const SCALE_EXPONENT = 0.5;

export const REGION_LAYERS = [
  { title: "Loss (%)", column: "loss" },
  { title: "Mean one-way delay (ms)", column: "delay" },
  { title: "Loss minus baseline (points)", column: "loss", isDifference: true },
  { title: "Mean one-way delay minus baseline (ms)", column: "delay", isDifference: true },
];

function listCells(variant, column) {
  return (findSelectedTraffic(variant)?.regions ?? [])
    .map(([west, south, packetCount, dropCount, loss, delay]) => ({
      key: `${west},${south}`,
      west,
      south,
      east: west + report.region_size_deg,
      north: south + report.region_size_deg,
      packetCount,
      dropCount,
      value: { loss, delay }[column],
    }))
    .filter(({ value }) => value !== null);
}

/** True if the regions of both variants sum the same seeds. */
export function hasEqualSeeds(variant, other) {
  return variant.details.seeds.join() === other.details.seeds.join();
}

export function describeRegionSeeds({ details: { seeds } }) {
  if (seeds.length === 1) return `seed ${seeds[0]}`;
  return `sum of ${seeds.length} seeds from ${seeds[0]} to ${seeds.at(-1)}`;
}

/** The cells that have a value for the selected traffic. */
export function listRegionCells(layer, variant, baseline) {
  const cells = listCells(variant, layer.column);
  if (!layer.isDifference) return cells;
  if (!hasEqualSeeds(variant, baseline)) return [];
  const baselineCells = d3.index(listCells(baseline, layer.column), ({ key }) => key);
  return cells
    .filter(({ key }) => baselineCells.has(key))
    .map((cell) => ({
      ...cell,
      value: Number((cell.value - baselineCells.get(cell.key).value).toPrecision(5)),
    }));
}

export function getRegionName({ key, west, south, east, north }) {
  const formatRange = (low, high, positiveSide, negativeSide) =>
    low >= 0 ? `${low}–${high}°${positiveSide}` : `${Math.abs(high)}–${-low}°${negativeSide}`;
  const bounds = `${formatRange(south, north, "N", "S")}, ${formatRange(west, east, "E", "W")}`;
  return `${report.region_names[key]} (${bounds})`;
}

/** One scale serves all variants, so that their maps are comparable. */
export function createRegionScale(layer, baseline) {
  const cells = detailedVariants.flatMap((variant) => listRegionCells(layer, variant, baseline));
  const max = d3.max(cells, ({ value }) => Math.abs(value)) || 1;
  return layer.isDifference
    ? { min: -max, max, colors: DIVERGING_COLORS, exponent: SCALE_EXPONENT }
    : { min: 0, max, colors: SEQUENTIAL_COLORS, exponent: SCALE_EXPONENT };
}
