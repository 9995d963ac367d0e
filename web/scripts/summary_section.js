// For each variant, the headline metrics that are better or worse than the baseline's.

import { ALL_TRAFFIC, trafficNames, variants } from "data";
import { createBadge, createElement, createNote, createTable, setContent } from "dom";
import { formatChange, formatCount, formatQuantity, formatVerdict } from "format";
import { baselineChoice, trafficChoice } from "selection";

const HEADINGS = ["Variant", "Better", "Worse", "No verdict"];

function createVariantCell(variant, bestMetrics) {
  const settings = Object.entries(variant.settings).map(([key, value]) => `${key} = ${value}`);
  const seeds = createElement("small", {}, formatCount(variant.runs.length, "seed"));
  const labels = bestMetrics.map((metric) => metric.label).join(", ");
  return createElement(
    "th",
    { title: settings.join("\n") },
    createBadge(variant),
    variant.label,
    seeds,
    createElement("small", { hidden: labels === "" }, `★ Best mean: ${labels}`),
  );
}

function createChange({ metric, result, baselineResult }) {
  const suffix = formatVerdict(result.verdict).match(/, but .*/)?.[0] ?? "";
  const baselineMean = result.paired_baseline_mean ?? baselineResult.mean;
  const text = `${metric.label} ${formatChange(metric, result, baselineMean)}${suffix}`;
  return createElement("span", { className: `change ${result.verdict}` }, text);
}

function createFindingCells(findings) {
  // "better" and "worse" also match their qualified forms.
  const filterFindings = (...prefixes) =>
    findings.filter(({ result }) => prefixes.some((prefix) => result.verdict.startsWith(prefix)));
  const createWideCell = (...children) => [createElement("td", { colSpan: 3 }, ...children)];

  if (filterFindings("baseline").length > 0) {
    const values = findings.map(
      ({ metric, result }) => `${metric.label} ${formatQuantity(result.mean, metric.unit)}`,
    );
    return createWideCell(createElement("strong", {}, "Baseline. "), values.join(" · "));
  }
  if (findings.length > 0 && filterFindings("identical_runs").length === findings.length) {
    return createWideCell("Identical runs: every packet is the same as in the baseline.");
  }
  if (findings.every(({ result }) => result.verdict.startsWith("no_"))) {
    const changes = filterFindings("no_interval").map(createChange);
    const reason = formatVerdict(changes.length > 0 ? "no_interval" : "no_common_seed");
    return createWideCell(...changes, createElement("small", {}, reason));
  }
  const undecided = filterFindings("not_significant", "identical_runs", "no_").map(
    ({ metric, result: { verdict } }) =>
      verdict === "not_significant" ? metric.label : `${metric.label} (${formatVerdict(verdict)})`,
  );
  return [
    filterFindings("better").map(createChange),
    filterFindings("worse").map(createChange),
    [
      ...filterFindings("higher", "lower").map(createChange),
      ...(undecided.length > 0 ? [createNote(`Not significant: ${undecided.join(", ")}`)] : []),
    ],
  ].map((children, index) => createElement("td", { title: HEADINGS[index + 1] }, ...children));
}

/** Each metric has its `traffic`. For ALL_TRAFFIC, one metric per application comes first. */
function listHeadlineMetrics(results, selectedTraffic) {
  const listMetrics = (traffic) =>
    results
      .listMetrics(traffic)
      .filter((metric) => metric.is_headline)
      .map((metric) => ({ ...metric, traffic }));
  const applicationMetrics = (selectedTraffic === ALL_TRAFFIC ? trafficNames : [])
    .flatMap((traffic) => listMetrics(traffic).find((metric) => metric.is_application) ?? [])
    .map((metric) => ({ ...metric, label: `${metric.traffic}: ${metric.label}` }));
  return [...applicationMetrics, ...listMetrics(selectedTraffic)];
}

export function drawSummary() {
  const results = baselineChoice.getItem();
  const metrics = listHeadlineMetrics(results, trafficChoice.getItem());
  const rows = variants.map((variant) => {
    const findings = metrics.map((metric) => ({
      metric,
      result: results.findResult(metric.traffic, metric.key, variant),
      baselineResult: results.findResult(metric.traffic, metric.key, results.baseline),
    }));
    const bestMetrics = metrics.filter((metric) => results.isBest(metric.traffic, metric, variant));
    return [
      createVariantCell(variant, bestMetrics),
      ...createFindingCells(findings.filter(({ result }) => result)),
    ];
  });
  const table = createTable(HEADINGS, rows);
  table.tHead.hidden = rows.every((cells) => cells.length === 2);
  setContent("summary", createElement("figure", {}, table));
}
