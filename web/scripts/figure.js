// A titled frame with download buttons.

import { report } from "data";
import { createElement } from "dom";
import { saveCsv, savePng, saveSvg } from "download";

/**
 * `scope` lists what the figure covers, such as the traffic and the seeds. `getCsvRows` returns
 * the header row followed by the rows that the figure shows. download.js describes the optional
 * `picture`.
 */
export function createFigure({ title, scope, getCsvRows, picture }, ...children) {
  const heading = [title, [...scope, `scenario ${report.scenario.name}`].join(" · ")];
  const createButton = (label, onclick) => createElement("button", { onclick }, label);
  const caption = createElement(
    "figcaption",
    {},
    createElement(
      "div",
      {},
      createElement("strong", {}, title),
      createElement("small", {}, scope.join(" · ")),
    ),
  );
  const figure = createElement("figure", {}, caption, ...children);
  if (picture) {
    Object.assign(figure.querySelector("canvas"), { role: "img", ariaLabel: title });
    caption.append(
      createButton("SVG", () => saveSvg(picture, heading)),
      createButton("PNG", () => savePng(picture, heading)),
    );
  }
  caption.append(createButton("CSV", () => saveCsv(getCsvRows(), heading)));
  return figure;
}
