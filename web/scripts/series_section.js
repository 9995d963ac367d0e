// Time series of the selected traffic, and of one flow with its handovers.

import { createAxis, createLine, createSeriesFigures, createStepLine } from "charts";
import { describeSeed, detailedVariants } from "data";
import { createNote, getControls, hideSection, listCharts, setContent } from "dom";
import { formatCount, formatNumber } from "format";
import {
  TIME_PARAMETER,
  describeSelectedTraffic,
  findSelectedFlow,
  findSelectedTraffic,
  flowChoice,
  getSelectedTime,
} from "selection";
import { observeState, setParameter } from "state";

/** A series has only the columns that apply to it. */
const CHARTS = [
  { column: "mean_delay_ms", title: "Mean one-way delay", axis: "One-way delay (ms)" },
  { column: "ping_rtt_ms", title: "Mean round-trip time", axis: "Round-trip time (ms)" },
  { column: "tcp_rtt_ms", title: "Smoothed round-trip time", axis: "Round-trip time (ms)" },
  { column: "loss_percent", title: "Loss", axis: "Loss (%)" },
  { column: "drops_per_s", title: "Dropped segments and ACKs", axis: "Drops per second" },
  { column: "delivered_mbps", title: "Throughput", axis: "Delivered (Mbit/s)" },
  { column: "handovers", title: "Handovers", axis: "Handovers per epoch" },
];

const describeEntrySeeds = (entries) => describeSeed(...entries.map(({ variant }) => variant));

function drawTrafficSeries() {
  const entries = detailedVariants
    .map((variant) => ({ variant, ...findSelectedTraffic(variant) }))
    .filter(({ series }) => series);
  if (entries.length === 0) {
    const text =
      "The report has no time series for this traffic. It needs packets in the flows that output.series_flows covers.";
    return setContent("series", createNote(text));
  }
  const coverages = entries
    .filter((entry) => entry.series_flow_count < entry.flow_count)
    .map(
      (entry) =>
        `only the first ${formatNumber(entry.series_flow_count)} of ${formatCount(entry.flow_count, "flow")}`,
    );
  const scope = [describeSelectedTraffic(), ...new Set(coverages), describeEntrySeeds(entries)];
  const figures = CHARTS.flatMap(({ column, title, axis }) => {
    const lines = entries.map(({ variant, series }) =>
      createStepLine(variant.title, variant.color, series, column),
    );
    const scales = { y: createAxis(axis, { beginAtZero: true }) };
    return createSeriesFigures({ title: `${title} over time`, scope }, { lines, scales });
  });
  setContent("series", ...figures);
}

/** One row of triangles, on the axis above the plot. */
function createHandoverMarkers({ variant, handover_times_s: times }, rowIndex) {
  const label = `Handover in ${variant.title}`;
  const points = times.map((x) => ({ x, y: rowIndex }));
  return {
    ...createLine(label, variant.color, points),
    rows: times.map((time) => [label, time, time, null]),
    yAxisID: "yHandover",
    showLine: false,
    pointStyle: "triangle",
    pointRotation: 180,
    pointRadius: 3,
    pointHitRadius: 3,
  };
}

/** A marker straddles an epoch boundary, so a click on it selects its exact time. */
function findClickedTime(chart, event) {
  const marker = chart
    .getElementsAtEventForMode(event, "nearest", { intersect: true })
    .find(({ datasetIndex }) => chart.data.datasets[datasetIndex].yAxisID === "yHandover");
  if (marker) return chart.data.datasets[marker.datasetIndex].data[marker.index].x;
  return Number(chart.scales.x.getValueForPixel(event.x).toPrecision(5));
}

/** Draws a vertical line at the map's time, and moves it to where the reader clicks. */
const TIME_CURSOR_PLUGIN = {
  id: "timeCursor",
  beforeDatasetsDraw({ ctx: context, scales, chartArea }) {
    const x = scales.x.getPixelForValue(Math.min(getSelectedTime(), scales.x.max));
    context.fillStyle = "#00875a";
    context.fillRect(x - 0.5, chartArea.top, 1, chartArea.height);
  },
  afterEvent(chart, { event, inChartArea, replay }) {
    if (event.type !== "click" || !inChartArea || replay) return;
    setParameter(TIME_PARAMETER, findClickedTime(chart, event));
  },
};

function createFlowFigures({ column, title, axis }, entries) {
  const scales = {
    y: createAxis(axis, { stack: "plot", stackWeight: 25, beginAtZero: true }),
    yHandover: {
      type: "linear",
      position: "left",
      stack: "plot",
      stackWeight: entries.length + 1,
      reverse: true,
      min: -1,
      max: entries.length,
      ticks: { display: false },
      grid: { display: false, drawBorder: false },
    },
  };
  const lines = entries.map((entry, index) => ({
    ...createStepLine(entry.variant.title, entry.variant.color, entry.series, column),
    markers: createHandoverMarkers(entry, index),
  }));
  const routes = new Set(entries.map(({ source, destination }) => `${source} to ${destination}`));
  const route = routes.size === 1 ? [...routes][0] : "its sites differ between the variants";
  return createSeriesFigures(
    { title: `${title} of one flow`, scope: [entries[0].label, route, describeEntrySeeds(entries)] },
    { lines, scales, plugins: [TIME_CURSOR_PLUGIN] },
  );
}

function drawFlowSeries() {
  const flows = detailedVariants.map((variant) => ({ variant, ...findSelectedFlow(variant) }));
  const entries = flows.filter(({ series }) => series);
  if (!flows.some((flow) => flow.is_active)) {
    setContent("flow", createNote("No packet of this flow was delivered or dropped."));
  } else if (entries.length === 0) {
    setContent("flow", createNote("This flow has no time series: list it in output.trace_flows."));
  } else {
    setContent("flow", ...CHARTS.flatMap((chart) => createFlowFigures(chart, entries)));
  }
}

function redrawTimeCursors() {
  // The charts may not exist yet, so their plugin cannot register this dependency.
  getSelectedTime();
  for (const chart of listCharts("flow")) chart.draw();
}

export function initializeSeries() {
  observeState(drawTrafficSeries);
  if (flowChoice.getItem() === undefined) return hideSection("flow");
  flowChoice.appendSelect(getControls("flow"));
  observeState(drawFlowSeries);
  observeState(redrawTimeCursors);
}
