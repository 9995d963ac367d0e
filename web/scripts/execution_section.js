// The lookahead, load balance and time breakdown of one run.

import { createAxis, createSeriesFigures, createStepLine } from "charts";
import { describeSeed, detailedVariants } from "data";
import { createElement, createNote, getControls, setContent } from "dom";
import { formatCount, formatNumber, formatPercent } from "format";
import { Choice, observeState } from "state";

const PHASES = [
  { key: "events_s", label: "Events", color: "#1f77d0" },
  { key: "planning_s", label: "Planning", color: "#159570" },
  { key: "handoff_s", label: "Hand-off", color: "#e07b00" },
  { key: "output_s", label: "Output", color: "#7a55d1" },
  { key: "checkpoint_s", label: "Checkpoints", color: "#c2408f" },
  { key: "waiting_s", label: "Waiting", color: "#8a8f98" },
];
/** By the phase with the largest share. */
const CONCLUSIONS = {
  events_s: "executing events, so the number of packets limits the speed",
  planning_s: "planning links and routes, so the network's size and epoch_s limit the speed",
  handoff_s: "handing state to the next epoch, so the number of epochs limits the speed",
  output_s: "writing output, so a larger output.packet_sample or output.hop_sample should help",
  checkpoint_s: "writing checkpoints, so the disk and the size of the state limit the speed",
  waiting_s: "waiting for other processes, so more processes are unlikely to help",
};
const LOOKAHEADS = [
  { key: "worker_lookahead_ms", label: "Between workers", color: "#1f77d0" },
  { key: "machine_lookahead_ms", label: "Between machines", color: "#e07b00" },
];
const IMBALANCES = [
  { key: "load_imbalance", label: "Over the mean load", color: "#1f77d0" },
  { key: "load_over_least_possible", label: "Over the least possible load", color: "#e07b00" },
];

const variantChoice = new Choice({
  label: "Run",
  listItems: () => detailedVariants,
  getText: (variant) => variant.title,
  getKey: (variant) => variant.id,
});

function describeLayout(execution) {
  const { mode, work_ratio: workRatio } = execution;
  return [
    `${formatCount(execution.processes, "worker")} on ${formatCount(execution.machines, "machine")}`,
    `mode ${mode ?? "not recorded"}`,
    `work ratio ${workRatio === null ? "not recorded" : formatNumber(workRatio, 3)}`,
    `${formatNumber(execution.wall_s)} s of wall time`,
    formatCount(execution.restarts, "restart"),
    formatCount(execution.migrated_satellites, "satellite migration"),
  ].join(" · ");
}

function describeConclusion({ phase_percents: percents, series }) {
  const { key } = d3.greatest(PHASES, (phase) => percents[phase.key]);
  const hasLookahead = LOOKAHEADS.some((line) => series[line.key].some((value) => value !== null));
  return (
    `The largest share of the processes' time, ${formatPercent(percents[key])}, went to ${CONCLUSIONS[key]}.` +
    (hasLookahead ? "" : " The lookahead was unlimited, since no link joined two workers.")
  );
}

function createFigures(variant) {
  const { execution } = variant.details;
  const createChart = (title, y, columns) => {
    const lines = columns.map(({ key, label, color }) =>
      createStepLine(label, color, execution.series, key),
    );
    const scope = [variant.title, describeSeed(variant)];
    return createSeriesFigures({ title, scope }, { lines, scales: { y } });
  };
  const phases = PHASES.map((phase) => ({
    ...phase,
    label: `${phase.label} (${formatPercent(execution.phase_percents[phase.key])})`,
  }));
  return [
    ...createChart(
      "Time breakdown",
      createAxis("Share of the time (%)", { min: 0, max: 100 }),
      phases,
    ),
    ...createChart("Lookahead", createAxis("Least lookahead (ms)", { min: 0 }), LOOKAHEADS),
    ...createChart(
      "Load balance",
      createAxis("Load ratio of the busiest worker", { suggestedMin: 1, suggestedMax: 1.5 }),
      execution.processes > 1 ? IMBALANCES : [],
    ),
  ];
}

export function initializeExecution() {
  const controls = getControls("execution");
  variantChoice.appendSelect(controls);
  const layout = createNote("");
  const conclusion = createElement("p", { className: "conclusion" });
  controls.append(layout, conclusion);
  const profile = createElement("pre", { className: "profile" });
  document.getElementById("execution").append(profile);
  observeState(() => {
    const variant = variantChoice.getItem();
    layout.textContent = describeLayout(variant.details.execution);
    conclusion.textContent = describeConclusion(variant.details.execution);
    profile.textContent = variant.details.execution.profile;
    setContent("execution", ...createFigures(variant));
  });
}
