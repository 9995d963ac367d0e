// Chart.js with the report's defaults.

import { createElement } from "dom";
import { createFigure } from "figure";
import { formatNumber } from "format";

const PICTURE_WIDTH = 640;

/** Whether the reader has hidden a dataset, by its figure's title and its label. Outlasts redraws. */
const hiddenStates = new Map();

Object.assign(Chart.defaults, { animation: false, maintainAspectRatio: false, color: "#5d6978" });
Object.assign(Chart.defaults.plugins.legend.labels, {
  boxWidth: 10,
  boxHeight: 10,
  padding: 7,
  font: { size: 11 },
});
Object.assign(Chart.defaults.plugins.legend, { position: "bottom", align: "start" });
Chart.defaults.borderColor = "#e9edf2";
Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;

export function createAxis(title, options = {}) {
  return { type: "linear", title: { display: true, text: title }, ...options };
}

/** A line through `points`, each with an x and a y. A y of null leaves a gap. */
export function createLine(label, color, points) {
  return {
    label,
    data: points,
    borderColor: color,
    backgroundColor: color,
    borderWidth: 1.5,
    pointRadius: 0,
    // With this option Chart.js draws without Path2D, which the SVG context does not support.
    segment: {},
  };
}

/** A line that holds each value of `series[column]` from the start to the end of its interval. */
export function createStepLine(label, color, series, column) {
  const intervals = d3.pairs(series.boundaries_s).map((times_s, index) => ({
    times_s,
    y: series[column]?.[index] ?? null,
  }));
  const points = intervals.flatMap(({ times_s, y }) => times_s.map((x) => ({ x, y })));
  const rows = intervals
    .filter(({ y }) => y !== null)
    .map(({ times_s, y }) => [label, ...times_s, y]);
  return { ...createLine(label, color, points), rows };
}

function createPicture(createConfiguration, height) {
  const draw = (context, top, devicePixelRatio) => {
    const { type, data, options } = createConfiguration();
    Object.assign(options, {
      responsive: false,
      devicePixelRatio,
      layout: { padding: { top, left: 8, right: 12, bottom: 4 } },
    });
    // Chart.js multiplies the size of the canvas by devicePixelRatio.
    Object.assign(context.canvas, { width: PICTURE_WIDTH, height: top + height });
    const canvas = { getContext: () => context };
    const chart = new Chart(canvas, { type, data, options, platform: Chart.BasicPlatform });
    return () => chart.destroy();
  };
  return { width: PICTURE_WIDTH, height, draw };
}

/**
 * `description` is that of createFigure, with a `csvHeader` for the `rows` of each dataset.
 * Downloads omit the datasets that the reader has hidden. `plugins` apply only on the page.
 */
export function createChartFigure(description, { datasets, options, plugins = [] }, heightPixels) {
  const getKey = ({ label }) => JSON.stringify([description.title, label]);
  const isHidden = (dataset) => hiddenStates.get(getKey(dataset)) ?? false;
  const listVisibleDatasets = () => datasets.filter((dataset) => !isHidden(dataset));
  const visibilityPlugin = {
    id: "visibility",
    afterUpdate(chart) {
      for (const [index, dataset] of datasets.entries())
        hiddenStates.set(getKey(dataset), !chart.isDatasetVisible(index));
    },
  };
  const createConfiguration = (lines = listVisibleDatasets()) => ({
    type: "line",
    data: {
      datasets: lines.map((line) => ({ ...line, data: [...line.data], hidden: isHidden(line) })),
    },
    options: { interaction: { mode: "nearest", intersect: false }, ...options },
  });
  const canvas = createElement("canvas");
  const container = createElement("div", { className: "chart" }, canvas);
  container.style.height = `${heightPixels}px`;
  // Chart.js measures the container, so it starts after the caller has attached the element.
  const allPlugins = [...plugins, visibilityPlugin];
  queueMicrotask(() => new Chart(canvas, { ...createConfiguration(datasets), plugins: allPlugins }));
  const picture = createPicture(createConfiguration, heightPixels);
  const getCsvRows = () => [
    description.csvHeader,
    ...listVisibleDatasets().flatMap(({ rows }) => rows),
  ];
  return createFigure({ ...description, getCsvRows, picture }, container);
}

/** The title of an axis has its unit. The data is already rounded, so all its digits are shown. */
function describeCoordinate({ chart, parsed }, axis) {
  return `${chart.scales[axis].options.title.text}: ${formatNumber(parsed[axis], 12)}`;
}

/** All lines or none have `markers`: a dataset of points that shares the line's legend entry. */
export function createLineFigure(description, { lines, plugins, ...options }) {
  const markers = lines.flatMap((line) => line.markers ?? []);
  const isLine = (dataset) => dataset.showLine !== false;
  const toggleLine = (_, { datasetIndex, hidden: wasHidden }, { chart }) => {
    chart.setDatasetVisibility(datasetIndex, wasHidden);
    if (markers.length > 0) chart.setDatasetVisibility(lines.length + datasetIndex, wasHidden);
    chart.update();
  };
  options.plugins = {
    legend: {
      labels: { filter: (item, { datasets }) => isLine(datasets[item.datasetIndex]) },
      onClick: toggleLine,
    },
    tooltip: {
      callbacks: {
        title: ([item]) => describeCoordinate(item, "x"),
        label: ({ dataset }) => dataset.label,
        afterLabel: (item) => (isLine(item.dataset) ? describeCoordinate(item, "y") : ""),
      },
    },
  };
  const datasets = [...lines, ...markers];
  return createChartFigure(description, { datasets, options, plugins }, 290 + 15 * lines.length);
}

/**
 * A chart of results of createStepLine. Returns an array of one figure, or of none if no line has
 * a value.
 */
export function createSeriesFigures(description, chart) {
  const lines = chart.lines.filter(({ rows }) => rows.length > 0);
  if (lines.length === 0) return [];
  const x = createAxis("Simulated time (s)", { bounds: "data", min: 0 });
  const csvHeader = ["Series", "From (s)", "To (s)", chart.scales.y.title.text];
  const scales = { x, ...chart.scales };
  return [createLineFigure({ ...description, csvHeader }, { ...chart, lines, scales })];
}
