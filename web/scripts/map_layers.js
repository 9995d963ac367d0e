// Draws the layers of the world map on a 2D context. Coordinates are [longitude, latitude] in degrees.

import { readEmbeddedJson } from "data";
import { formatNumber } from "format";

const WIDTH = 1240;
const MAP_HEIGHT = 620;
const LEGEND_HEIGHT = 52;
const LEGEND_WIDTH = 260;
const SPHERE = { type: "Sphere" };

export const MAP_SIZE = { width: WIDTH, height: MAP_HEIGHT + LEGEND_HEIGHT };

const topology = readEmbeddedJson("land-data");
const land = topojson.feature(topology, topology.objects.land);
const projection = d3.geoNaturalEarth1().fitExtent(
  [
    [2, 2],
    [WIDTH - 2, MAP_HEIGHT - 2],
  ],
  SPHERE,
);

/** The coordinates at a position in the map. Outside the globe they are NaN. */
export function findCoordinates(position) {
  const coordinates = projection.invert(position);
  return Math.abs(projection(coordinates)[0] - position[0]) < 1 ? coordinates : [NaN, NaN];
}

const raiseMagnitude = (value, exponent) => Math.sign(value) * Math.abs(value) ** exponent;

/** The value at `fraction` of the length of a scale, whose `min` is 0 or `-max`. */
function getScaleValue({ min, max, exponent }, fraction) {
  return max * raiseMagnitude((min + fraction * (max - min)) / max, 1 / exponent);
}

/** Interpolates between the [red, green, blue] `colors`, which are evenly spaced on the scale. */
function getColor({ min, max, colors, exponent }, value) {
  const fraction = (max * raiseMagnitude(value / max, exponent) - min) / (max - min);
  const position = Math.min(1, fraction) * (colors.length - 1);
  const index = Math.min(Math.floor(position), colors.length - 2);
  const channels = colors[index].map(
    (channel, channelIndex) =>
      channel + (position - index) * (colors[index + 1][channelIndex] - channel),
  );
  return `rgb(${channels.map(Math.round)})`;
}

function createPolygon({ west, south, east, north }) {
  const ring = [
    [west, south],
    [west, north],
    [east, north],
    [east, south],
    [west, south],
  ];
  return { type: "Polygon", coordinates: [ring] };
}

export class MapPainter {
  #context;
  #tracePath;

  constructor(context) {
    this.#context = context;
    this.#tracePath = d3.geoPath(projection, context);
  }

  #drawText(text, [x, y], textAlign, fillStyle = "#1b2430") {
    const font = `12px ${Chart.defaults.font.family}`;
    Object.assign(this.#context, { font, textAlign, fillStyle }).fillText(text, x, y);
  }

  #drawShape(geometry, { fill, stroke, lineWidth = 0.5, pointRadius = 1, dashes = [] }) {
    const context = Object.assign(this.#context, {
      fillStyle: fill,
      strokeStyle: stroke,
      lineWidth,
    });
    context.setLineDash(dashes);
    context.beginPath();
    this.#tracePath.pointRadius(pointRadius)(geometry);
    if (fill) context.fill();
    if (stroke) context.stroke();
  }

  drawBackground() {
    this.#drawShape(SPHERE, { fill: "#f1f5fa", stroke: "#b8c2cf" });
    this.#drawShape(d3.geoGraticule().step([30, 30])(), { stroke: "#dde4ed" });
    this.#drawShape(land, { fill: "#dde1e6" });
  }

  drawCoastlines() {
    this.#drawShape(land, { stroke: "#8995a5" });
  }

  drawRegions(cells, scale) {
    for (const cell of cells) {
      this.#drawShape(createPolygon(cell), { fill: getColor(scale, cell.value) });
    }
  }

  outlineRegions(cells) {
    for (const cell of cells) {
      this.#drawShape(createPolygon(cell), { stroke: "#1b2430", lineWidth: 1.2 });
    }
  }

  drawMarker(coordinates, number) {
    const [x, y] = projection(coordinates);
    const style = { fill: "#1b2430", stroke: "white", lineWidth: 1, pointRadius: 9 };
    this.#drawShape({ type: "Point", coordinates }, style);
    this.#drawText(String(number), [x, y + 4], "center", "white");
  }

  drawSatellites(points) {
    const size = points.length > 2000 ? 1 : 2.5;
    this.#context.fillStyle = "#74839a";
    for (const [x, y] of points.map(projection)) {
      this.#context.fillRect(x - size / 2, y - size / 2, size, size);
    }
  }

  /** Each link is [longitude, latitude, longitude, latitude, utilization], the busiest first. */
  drawLinks(links, scale) {
    for (const link of [...links].reverse()) {
      const line = { type: "LineString", coordinates: [link.slice(0, 2), link.slice(2, 4)] };
      const lineWidth = 0.6 + (2 * link[4]) / scale.max;
      this.#drawShape(line, { stroke: getColor(scale, link[4]), lineWidth });
    }
  }

  drawPath(coordinates, isDashed, title) {
    const color = "#00875a";
    const ends = [coordinates[0], coordinates.at(-1)];
    this.#context.lineJoin = "round";
    this.#drawShape({ type: "LineString", coordinates }, { stroke: "white", lineWidth: 5 });
    this.#drawShape(
      { type: "LineString", coordinates },
      { stroke: color, lineWidth: 2.5, dashes: isDashed ? [7, 5] : [] },
    );
    this.#drawShape({ type: "MultiPoint", coordinates }, { fill: color, pointRadius: 3 });
    this.#drawShape(
      { type: "MultiPoint", coordinates: ends },
      { fill: "white", stroke: color, lineWidth: 2.5, pointRadius: 5 },
    );
    this.#drawText(title, [WIDTH / 2, MAP_HEIGHT + 28], "center", color);
  }

  /** `side` is "left" or "right". */
  drawLegend(side, title, scale) {
    const context = this.#context;
    const left = side === "left" ? 10 : WIDTH - 10 - LEGEND_WIDTH;
    const gradient = context.createLinearGradient(left, 0, left + LEGEND_WIDTH, 0);
    scale.colors.forEach((color, index) =>
      gradient.addColorStop(index / (scale.colors.length - 1), `rgb(${color})`),
    );
    context.fillStyle = gradient;
    context.fillRect(left, MAP_HEIGHT + 18, LEGEND_WIDTH, 10);
    this.#drawText(title, [left, MAP_HEIGHT + 12], "left");
    for (const [index, alignment] of ["left", "center", "center", "center", "right"].entries()) {
      const label = formatNumber(getScaleValue(scale, index / 4), 3);
      this.#drawText(label, [left + (index / 4) * LEGEND_WIDTH, MAP_HEIGHT + 43], alignment);
    }
  }
}
