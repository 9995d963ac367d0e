// The cumulative distributions of one-way delay and round-trip time, and their tails.

import { createAxis, createLine, createLineFigure } from "charts";
import { detailedVariants, resultIndexes } from "data";
import { createNote, getControls, setContent } from "dom";
import { formatLoss } from "format";
import { describeSelectedTraffic, findSelectedTraffic } from "selection";
import { Choice, observeState } from "state";

const QUANTITIES = [
  { key: "delay", name: "one-way delay", axis: "One-way delay (ms)", samples: "Packets" },
  { key: "rtt", name: "round-trip time", axis: "Round-trip time (ms)", samples: "Round trips" },
];
const AXES = [
  { label: "Linear", type: "linear" },
  { label: "Logarithmic", type: "logarithmic" },
  { label: "Up to p99", type: "linear", minPercentAbove: 1 },
  { label: "Up to p95", type: "linear", minPercentAbove: 5 },
];

/** In the order of their priority for a label. */
const X_MANTISSAS = [1, 3, 2, 5, 7];
const LABEL_GAP_PIXELS = 8;

const axisChoice = new Choice({
  label: "Axis",
  listItems: () => AXES,
  getText: (axis) => axis.label,
});

const getMantissa = (value) => Number(value.toExponential(3).split("e")[0]);

/** Labels only the ticks of a logarithmic axis whose mantissa is one of `mantissas`. */
function createLogarithmicTicks(mantissas) {
  const hasLabel = (value) => mantissas.includes(getMantissa(value));
  return {
    maxRotation: 0,
    callback: (value) => (hasLabel(value) ? Number(value.toPrecision(1)) : null),
  };
}

/** Clears each label of a logarithmic x axis that would touch one with an earlier mantissa. */
function clearTouchingLabels({ ctx: context, options, ticks, min, max, width }) {
  context.font = Chart.helpers.toFont(options.ticks.font).string;
  const keptLabels = [];
  for (const tick of d3.sort(ticks, ({ value }) => X_MANTISSAS.indexOf(getMantissa(value)))) {
    const center = (width * Math.log(tick.value / min)) / Math.log(max / min);
    const radius = (context.measureText(tick.label).width + LABEL_GAP_PIXELS) / 2;
    if (keptLabels.some((kept) => Math.abs(kept.center - center) < kept.radius + radius)) {
      tick.label = "";
    } else {
      keptLabels.push({ center, radius });
    }
  }
}

function listCurves(quantity) {
  return detailedVariants.flatMap((variant) => {
    const traffic = findSelectedTraffic(variant);
    const distribution = traffic?.[quantity.key];
    if (!distribution) return [];
    const result = resultIndexes[0].findResult(traffic.name, `${quantity.key}_mean_ms`, variant);
    const loss = result?.loss_percent ?? null;
    return {
      label: loss === null ? variant.title : `${variant.title} (${formatLoss(loss)})`,
      color: variant.color,
      points: d3.zip(distribution.time_ms, distribution.percent_above),
    };
  });
}

/** The time by which every curve has fallen to `minPercentAbove`. */
function findTimeLimit(curves, minPercentAbove = 0) {
  return d3.max(curves, ({ points }) => points.find(([, above]) => above <= minPercentAbove)[0]);
}

function createDistributionFigures(quantity) {
  const curves = listCurves(quantity);
  if (curves.length === 0) return [];
  const axis = axisChoice.getItem();
  const limit = findTimeLimit(curves, axis.minPercentAbove);
  const x = createAxis(quantity.axis, { type: axis.type });
  if (axis.type === "logarithmic") {
    x.ticks = { ...createLogarithmicTicks(X_MANTISSAS), autoSkip: false };
    x.afterFit = clearTouchingLabels;
  }
  const scope = [describeSelectedTraffic(), "mean over seeds"];
  if (axis !== AXES[0]) scope.push(axis.label.toLowerCase());

  const createCurveFigure = (title, y, convertPercent) => {
    const isVisible = (point) => point.x <= limit && (y.type === "linear" || point.y > 0);
    const lines = curves.map(({ label, color, points }) => {
      const converted = points.map(([time, above]) => ({ x: time, y: convertPercent(above) }));
      const line = createLine(label, color, converted.filter(isVisible));
      return { ...line, rows: line.data.map((point) => [label, point.x, point.y]) };
    });
    const csvHeader = ["Series", x.title.text, y.title.text];
    return createLineFigure({ title, scope, csvHeader }, { lines, scales: { x, y } });
  };
  return [
    createCurveFigure(
      `Distribution of the ${quantity.name}`,
      createAxis(`${quantity.samples} within this time (%)`, { min: 0, max: 100 }),
      (above) => Number((100 - above).toPrecision(12)),
    ),
    createCurveFigure(
      `Tail of the ${quantity.name}`,
      createAxis(`${quantity.samples} that took longer (%)`, {
        type: "logarithmic",
        max: 100,
        ticks: createLogarithmicTicks([1]),
      }),
      (above) => above,
    ),
  ];
}

function drawDelay() {
  const figures = QUANTITIES.flatMap(createDistributionFigures);
  if (figures.length > 0) setContent("delay", ...figures);
  else setContent("delay", createNote("The report has no distribution for this traffic."));
}

export function initializeDelay() {
  axisChoice.appendSelect(getControls("delay"));
  observeState(drawDelay);
}
