// Every metric of every variant.

import { variants } from "data";
import { createBadge, createElement, createTable, setContent } from "dom";
import { createFigure } from "figure";
import { formatDifference, formatLoss, formatQuantity, formatVerdict } from "format";
import { baselineChoice, describeSelectedTraffic, trafficChoice } from "selection";

/** The keys of a result that the CSV of `compare` does not have. */
const DISPLAY_KEYS = ["is_best", "paired_baseline_mean"];

/** Hides each text that the sticky column covers in part, since the rest reads as another number. */
function hideCoveredTexts(container) {
  const { rows } = container.querySelector("tbody");
  if (rows.length === 0) return;
  const edge = rows[0].cells[0].getBoundingClientRect().right;
  const isCut = (element) => {
    const { left, right } = element.getBoundingClientRect();
    return left < edge && right > edge;
  };
  const columnIndex = [...rows[0].cells].findIndex(isCut);
  const cutTexts = [...rows]
    .flatMap(({ cells }) => [...(cells[columnIndex]?.querySelectorAll("strong, span") ?? [])])
    .filter(isCut);
  for (const text of container.querySelectorAll(".covered")) text.classList.remove("covered");
  for (const text of cutTexts) text.classList.add("covered");
}

// The class changes the container's size, which is not allowed within the observer's own frame.
const overflowObserver = new ResizeObserver(([{ target }]) =>
  requestAnimationFrame(() => {
    target.classList.toggle("scrolling", target.scrollWidth > target.offsetWidth);
    hideCoveredTexts(target);
  }),
);

function createResultCell(metric, result, isBest) {
  if (!result) return createElement("td", {}, "no value");
  const value = createElement("strong", {}, formatQuantity(result.mean, metric.unit));
  const cell = createElement("td", { className: result.verdict }, value);
  if (isBest) cell.prepend(createElement("b", { className: "best", title: "Best mean" }, "★ "));
  if (metric.is_delay && result.loss_percent !== null)
    cell.append(" ", createElement("span", {}, `at ${formatLoss(result.loss_percent)}`));
  const difference = result.difference === null ? "" : formatDifference(result);
  const verdict = createElement("span", {}, formatVerdict(result.verdict));
  cell.append(createElement("small", {}, createElement("span", {}, difference), " ", verdict));
  return cell;
}

function getCsvRows(results, traffic) {
  const rows = results.rows.filter((row) => row.traffic === traffic);
  const columns = Object.keys(results.rows[0]).filter((key) => !DISPLAY_KEYS.includes(key));
  return [columns, ...rows.map((row) => columns.map((column) => row[column]))];
}

export function drawTable() {
  const [results, traffic] = [baselineChoice.getItem(), trafficChoice.getItem()];
  const headings = ["Metric", ...variants.map((variant) => [createBadge(variant), variant.label])];
  const rows = results
    .listMetrics(traffic)
    .map((metric) => [
      createElement("th", {}, metric.label),
      ...variants.map((variant) =>
        createResultCell(
          metric,
          results.findResult(traffic, metric.key, variant),
          results.isBest(traffic, metric, variant),
        ),
      ),
    ]);
  const description = {
    title: "Comparison",
    scope: [describeSelectedTraffic(), `baseline ${results.baseline.title}`],
    getCsvRows: () => getCsvRows(results, traffic),
  };
  const container = createElement("div", {}, createTable(headings, rows));
  container.onscroll = () => hideCoveredTexts(container);
  overflowObserver.disconnect();
  overflowObserver.observe(container);
  setContent("table", createFigure(description, container));
}
