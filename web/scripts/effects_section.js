// Forest plots of the paired differences by traffic table: a selected metric, and the loss.

import { createAxis, createChartFigure, createLine } from "charts";
import { detailedVariants, report } from "data";
import { createNote, getControls, hideSection, setContent } from "dom";
import { formatDifference, formatVerdict, getDifferenceUnit } from "format";
import { baselineChoice } from "selection";
import { Choice, observeState } from "state";

const CSV_COLUMNS = [
  "variant",
  "label",
  "traffic",
  "metric",
  "difference",
  "difference_low",
  "difference_high",
  "verdict",
];
const ROW_FILL = 0.7;

const lossMetric = report.metrics.find((metric) => metric.key === "loss_percent");
const selectableMetrics = report.metrics.filter(
  (metric) => metric !== lossMetric && report.results.some((row) => row.metric === metric.key),
);
const metricChoice = new Choice({
  label: "Metric",
  listItems: () => selectableMetrics,
  getText: (metric) => metric.label,
  getKey: (metric) => metric.key,
});

/** The nearest line in the pointer's row. The nearest point can belong to another row. */
Chart.Interaction.modes.nearestInRow = (chart, event, _, useFinalPosition) => {
  const { y } = Chart.helpers.getRelativePosition(event, chart);
  const rowIndex = Math.round(chart.scales.y.getValueForPixel(y));
  return Chart.Interaction.modes
    .nearest(chart, event, { axis: "y" }, useFinalPosition)
    .filter(({ element }) => Math.round(chart.scales.y.getValueForPixel(element.y)) === rowIndex);
};

/** Each result becomes a line from its lower to its upper bound, a point at its mean, and a gap. */
function createIntervalDataset(variant, results, trafficNames, rowOffset) {
  const data = results.flatMap((result) => {
    const y = trafficNames.indexOf(result.traffic) + rowOffset;
    const { difference, difference_low: low, difference_high: high } = result;
    const points = [low ?? difference, difference, high ?? difference].map((x) => ({
      x,
      y,
      result,
    }));
    return [...points, { x: difference, y: null, result }];
  });
  const isSignificant = ({ result }) => result.difference_low > 0 || result.difference_high < 0;
  return {
    ...createLine(variant.title, variant.color, data),
    rows: results.map((row) => CSV_COLUMNS.map((column) => row[column])),
    borderWidth: 2,
    pointBorderWidth: 1.5,
    pointRadius: [0, 3.5, 0, 0],
    pointBackgroundColor: data.map((point) => (isSignificant(point) ? variant.color : "white")),
  };
}

function createScales(metric, baseline, trafficNames) {
  const unit = getDifferenceUnit(metric) || "count";
  const direction = metric.goal === "none" ? "" : `, ${metric.goal} is better`;
  return {
    x: createAxis(`Difference from ${baseline.id} (${unit})${direction}`, {
      beginAtZero: true,
      grace: "5%",
      grid: { color: ({ tick }) => (tick?.value === 0 ? "#5d6978" : Chart.defaults.borderColor) },
    }),
    y: { type: "linear", display: false, reverse: true, min: -0.5, max: trafficNames.length - 0.5 },
    yLabels: {
      type: "category",
      position: "left",
      labels: trafficNames,
      offset: true,
      grid: { offset: true },
    },
  };
}

function createEffectFigure(metric, results) {
  const others = detailedVariants.filter((variant) => variant !== results.baseline);
  const isDrawn = (row) => row.difference !== null && others.some(({ id }) => id === row.variant);
  const rows = results.rows.filter((row) => row.metric === metric.key && isDrawn(row));
  if (rows.length === 0) {
    return createNote(`${metric.label}: no seed has a value in both the baseline and a variant.`);
  }
  const trafficNames = [...new Set(rows.map((row) => row.traffic))];
  const datasets = others.map((variant, index) =>
    createIntervalDataset(
      variant,
      rows.filter((row) => row.variant === variant.id),
      trafficNames,
      ROW_FILL * ((index + 0.5) / others.length - 0.5),
    ),
  );
  const callbacks = {
    title: ([item]) => item.raw.result.traffic,
    label({ dataset, raw: { result } }) {
      const difference = `${formatDifference(result)} ${getDifferenceUnit(metric)}`.trim();
      return `${dataset.label}: ${difference}, ${formatVerdict(result.verdict)}`;
    },
  };
  const options = {
    interaction: { mode: "nearestInRow" },
    scales: createScales(metric, results.baseline, trafficNames),
    plugins: { tooltip: { callbacks, filter: (_, index) => index === 0 } },
  };
  const rowPixels = 20 + 7 * others.length;
  const heightPixels = Math.min(2000, 110 + 10 * others.length + trafficNames.length * rowPixels);
  const description = {
    title: `${metric.label} difference`,
    scope: [`from ${results.baseline.title}`, "by traffic table", "95% intervals"],
    csvHeader: CSV_COLUMNS,
  };
  return createChartFigure(description, { datasets, options }, heightPixels);
}

function drawEffects() {
  const results = baselineChoice.getItem();
  setContent(
    "effects",
    ...[metricChoice.getItem(), lossMetric].map((metric) => createEffectFigure(metric, results)),
  );
}

export function initializeEffects() {
  if (detailedVariants.length < 2) return hideSection("effects");
  metricChoice.appendSelect(getControls("effects"));
  observeState(drawEffects);
}
