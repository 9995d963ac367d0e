// The controls of the world map, and the layers that they select.

import { describeSeed, detailedVariants, report } from "data";
import { getControls, setContent } from "dom";
import { createMapFigure } from "map_figure";
import { createRegionList, createReplayNote, createTransmitterList } from "map_lists";
import {
  REGION_LAYERS,
  createRegionScale,
  describeRegionSeeds,
  hasEqualSeeds,
  listRegionCells,
} from "map_regions";
import { createTimeControls, describeEpoch, findEpoch } from "map_time";
import { baselineChoice, describeSelectedTraffic, findSelectedFlow, flowChoice } from "selection";
import { Choice, appendCheckbox, observeState } from "state";

const getBaseline = () => baselineChoice.getItem().baseline;

const canSubtractBaseline = (variant) =>
  variant !== getBaseline() && hasEqualSeeds(variant, getBaseline());

const layerChoice = new Choice({
  label: "Regions",
  listItems() {
    const canSubtract = getBaseline().details && detailedVariants.some(canSubtractBaseline);
    return [...REGION_LAYERS.filter((layer) => !layer.isDifference || canSubtract), null];
  },
  getText: (layer) => layer?.title ?? "None",
});

/** A difference from the baseline is offered only for the other variants with its seeds. */
const variantChoice = new Choice({
  label: "Variant",
  listItems: () =>
    detailedVariants.filter(
      (variant) => !layerChoice.getItem()?.isDifference || canSubtractBaseline(variant),
    ),
  getText: (variant) => variant.title,
  getKey: (variant) => variant.id,
});

/** Decodes base64 of 16-bit hundredths into rows of `columnCount` numbers. */
function decodeRows(base64, columnCount) {
  const values = new Int16Array(Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0)).buffer);
  return d3
    .range(0, values.length, columnCount)
    .map((offset) =>
      Array.from(values.subarray(offset, offset + columnCount), (value) => value / 100),
    );
}

/** A long run has frames and paths for only some epochs. The latest one stands for the others. */
function selectLayers(variant, checkboxes) {
  const epoch = findEpoch(variant);
  const findLatest = (items) => items.findLast((item) => item.epoch <= epoch);
  const frame = findLatest(variant.details.frames);
  const positions = report.satellite_positions[frame.positions_index];
  const flow = checkboxes.hasPath() ? findSelectedFlow(variant) : undefined;
  const path = flow && findLatest(flow.paths);
  const regionLayer = layerChoice.getItem();
  return {
    frame,
    flow,
    path: path && { ...path, points: decodeRows(path.points, 2) },
    satellites: checkboxes.hasSatellites() ? decodeRows(positions, 2) : [],
    links: checkboxes.hasLinks() ? decodeRows(frame.links, 5) : [],
    transmitters: variant.details.transmitters
      .map((transmitter, index) => ({ ...transmitter, rank: index + 1 }))
      .filter((transmitter) => findEpoch(variant, transmitter.peak_time_s) === epoch),
    regionLayer,
    regionScale: regionLayer && createRegionScale(regionLayer, getBaseline()),
    cells: regionLayer ? listRegionCells(regionLayer, variant, getBaseline()) : [],
  };
}

function describeTime(variant, { frame, path }) {
  const epoch = findEpoch(variant);
  const parts = [describeEpoch(variant, epoch)];
  if (frame.epoch !== epoch) parts.push(`satellites and links of epoch ${frame.epoch}`);
  if (path && path.epoch !== epoch) parts.push(`path of epoch ${path.epoch}`);
  return parts.join(", ");
}

function drawMap(checkboxes) {
  const variant = variantChoice.getItem();
  const layers = selectLayers(variant, checkboxes);
  const { regionLayer, cells } = layers;
  const time = describeTime(variant, layers);
  if (!regionLayer) {
    const figure = createMapFigure([variant.title, describeSeed(variant), time], layers);
    return setContent("map", figure, createTransmitterList(variant), createReplayNote(variant));
  }
  const scope = [
    regionLayer.title,
    regionLayer.isDifference ? `${variant.title} minus ${getBaseline().title}` : variant.title,
    describeSelectedTraffic(),
    describeRegionSeeds(variant),
  ];
  setContent(
    "map",
    createMapFigure([...scope, `network of ${describeSeed(variant)} at ${time}`], layers),
    createRegionList(scope, regionLayer, cells),
    createTransmitterList(variant),
    createReplayNote(variant),
  );
}

export function initializeMap() {
  const controls = getControls("map");
  for (const choice of [variantChoice, layerChoice, flowChoice]) choice.appendSelect(controls);
  const checkboxes = {
    hasPath: appendCheckbox(controls, "Path"),
    hasSatellites: appendCheckbox(controls, "Satellites"),
    hasLinks: appendCheckbox(controls, "Links"),
  };
  controls.after(createTimeControls(() => variantChoice.getItem()));
  observeState(() => drawMap(checkboxes));
}
