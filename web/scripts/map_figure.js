// The world map as a figure, with its caption and its tooltip. map_section.js selects the layers.

import { detailedVariants } from "data";
import { createElement, createNote } from "dom";
import { createFigure } from "figure";
import { formatCount, formatNumber } from "format";
import { MAP_SIZE, MapPainter, findCoordinates } from "map_layers";
import { listWorstCells } from "map_lists";
import { getRegionName } from "map_regions";

const PIXEL_RATIO = 2;
const LINK_COLORS = [
  [176, 205, 235],
  [66, 133, 210],
  [40, 20, 120],
];

const frames = detailedVariants.flatMap(({ details }) => details.frames);
const linkScale = {
  min: 0,
  max: d3.max(frames, (frame) => frame.peak_utilization_percent) || 100,
  colors: LINK_COLORS,
  exponent: 1,
};
const canvas = createElement("canvas", {
  width: MAP_SIZE.width * PIXEL_RATIO,
  height: MAP_SIZE.height * PIXEL_RATIO,
});

const getPathTitle = (path) => (path.is_sampled ? "Path of a packet" : "Least-delay path");

function paintLayers(layers, context, top, pixelRatio) {
  const { regionLayer, regionScale, cells, satellites, links, path, transmitters } = layers;
  context.setTransform(pixelRatio, 0, 0, pixelRatio, 0, top * pixelRatio);
  const painter = new MapPainter(context);
  painter.drawBackground();
  painter.drawRegions(cells, regionScale);
  painter.drawCoastlines();
  painter.drawSatellites(satellites);
  painter.drawLinks(links, linkScale);
  painter.outlineRegions(listWorstCells(cells));
  if (path?.points.length > 0) {
    painter.drawPath(path.points, !path.is_sampled, `${getPathTitle(path)}: ${layers.flow.label}`);
  }
  for (const { position, rank } of transmitters) painter.drawMarker(position, rank);
  if (regionLayer) painter.drawLegend("left", regionLayer.title, regionScale);
  if (links.length > 0) {
    painter.drawLegend("right", "Link utilization by all traffic (%)", linkScale);
  }
  context.setTransform(pixelRatio, 0, 0, pixelRatio, 0, 0);
}

function describePath({ flow, path }) {
  const route = `from ${flow.source} to ${flow.destination}`;
  if (path.points.length === 0) return `The links of epoch ${path.epoch} have no path ${route}.`;
  const hops = formatCount(path.points.length - 1, "hop");
  return path.is_sampled
    ? `The green path is that of one packet ${route} in epoch ${path.epoch}: ${hops}.`
    : `The dashed path has the least delay ${route} over the links of epoch ${path.epoch}: ${hops}. ` +
        "No delivered packet of this epoch has hop records, and the routing scheme may choose " +
        "another path. output.trace_flows records every path.";
}

function describeLayers(layers) {
  const { frame, satellites, links, path } = layers;
  const counts = `${formatCount(satellites.length, "satellite")} and the ${formatNumber(links.length)} busiest laser and gateway links of epoch ${frame.epoch}, each by its busier direction.`;
  return path ? `${counts} ${describePath(layers)}` : counts;
}

function getCsvRows({ regionLayer, cells, satellites, links, path, transmitters }) {
  return [
    ["layer", "longitude_deg", "latitude_deg", "end_longitude_deg", "end_latitude_deg", "value"],
    ...cells.map(({ west, south, east, north, value }) => [
      regionLayer.title,
      west,
      south,
      east,
      north,
      value,
    ]),
    ...links.map((link) => ["Link utilization (%)", ...link]),
    ...d3
      .pairs(path?.points ?? [])
      .map(([from, to], hop) => [getPathTitle(path), ...from, ...to, hop]),
    ...transmitters.map(({ position, rank }) => ["Transmitter", ...position, null, null, rank]),
    ...satellites.map((point) => ["Satellite", ...point, null, null, null]),
  ];
}

function updateTooltip(tooltip, { regionLayer, cells }, event) {
  const scale = MAP_SIZE.width / canvas.clientWidth;
  const [longitude, latitude] = findCoordinates([event.offsetX * scale, event.offsetY * scale]);
  const cell = cells.find(
    ({ west, south, east, north }) =>
      longitude >= west && longitude < east && latitude >= south && latitude < north,
  );
  tooltip.hidden = !cell;
  if (!cell) return;
  const packets = `${formatCount(cell.dropCount, "drop")} in ${formatCount(cell.packetCount, "packet")}`;
  tooltip.textContent = `${getRegionName(cell)}\n${regionLayer.title}: ${formatNumber(cell.value)}\n${packets}`;
  // The shift grows with the pointer's position, which keeps the tooltip within the window.
  Object.assign(tooltip.style, {
    left: `${event.clientX}px`,
    top: `${event.clientY + 18}px`,
    translate: `${(-100 * event.clientX) / innerWidth}%`,
  });
}

export function createMapFigure(scope, layers) {
  const draw = (...parameters) => paintLayers(layers, ...parameters);
  const context = canvas.getContext("2d");
  context.reset();
  draw(context, 0, PIXEL_RATIO);
  const tooltip = createElement("div", { className: "tooltip", hidden: true });
  canvas.onmousemove = (event) => updateTooltip(tooltip, layers, event);
  canvas.onmouseleave = () => (tooltip.hidden = true);
  const description = {
    title: "World map",
    scope,
    getCsvRows: () => getCsvRows(layers),
    picture: { ...MAP_SIZE, draw },
  };
  return createFigure(description, canvas, tooltip, createNote(describeLayers(layers)));
}
