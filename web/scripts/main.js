// Draws the page.

import { report, variants } from "data";
import { initializeDelay } from "delay_section";
import { createElement } from "dom";
import { initializeEffects } from "effects_section";
import { initializeExecution } from "execution_section";
import { formatCount, formatNumber } from "format";
import { initializeMap } from "map_section";
import { baselineChoice, trafficChoice } from "selection";
import { initializeSeries } from "series_section";
import { observeState } from "state";
import { drawSummary } from "summary_section";
import { drawTable } from "table_section";

function drawHeader() {
  const { scenario, varied_settings: keys, warnings } = report;
  const title =
    keys.length > 0 && keys.length <= 4 ? `${scenario.name}: ${keys.join(" × ")}` : scenario.name;
  document.title = `${title} · OrbitWarp`;
  document.getElementById("title").textContent = title;
  document.getElementById("facts").textContent = [
    formatCount(variants.length, "variant"),
    formatCount(
      d3.sum(variants, ({ runs }) => runs.length),
      "run",
    ),
    ...["satellite", "gateway", "terminal", "flow"].map((noun) =>
      formatCount(scenario[`${noun}s`], noun),
    ),
    `${formatNumber(scenario.duration_s)} simulated seconds`,
    ...(scenario.warmup_s > 0 ? [`${formatNumber(scenario.warmup_s)} s of warm-up`] : []),
  ].join(" · ");
  document
    .getElementById("warnings")
    .append(...warnings.map((text) => createElement("li", {}, text)));
}

function initializeNavigation() {
  new ResizeObserver(([{ target }]) =>
    document.body.style.setProperty("--navigation-height", `${target.offsetHeight}px`),
  ).observe(document.querySelector("nav"));
  for (const choice of [baselineChoice, trafficChoice]) {
    choice.appendSelect(document.getElementById("selection"));
  }
  for (const link of document.querySelectorAll("nav a")) {
    // Following the link would replace the URL's fragment, which holds the reader's choices.
    link.onclick = (event) => {
      event.preventDefault();
      document.querySelector(link.hash).scrollIntoView();
    };
  }
}

drawHeader();
initializeNavigation();
observeState(drawSummary);
initializeEffects();
observeState(drawTable);
initializeDelay();
initializeSeries();
initializeMap();
initializeExecution();

// The timer fires after the first frame is painted. bench/compare_report.py reads the message.
requestAnimationFrame(() =>
  setTimeout(() => {
    console.info(`Report drawn in ${Math.round(performance.now())} ms`);
    document.body.ariaBusy = "false";
  }),
);
