// Builds elements. Strings always become text nodes, so a name is never parsed as markup.

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createNote(text) {
  return createElement("span", { className: "note" }, text);
}

export function createBadge(variant) {
  const badge = createElement("span", { className: "badge" }, variant.id);
  badge.style.background = variant.color;
  return badge;
}

/** `headings` holds the children of each heading, and `rows` the cells of each row. */
export function createTable(headings, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells);
  const headingCells = headings.map((children) => createElement("th", {}, ...[children].flat()));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow(headingCells)),
    createElement("tbody", {}, ...rows.map(createRow)),
  );
}

export function getControls(sectionId) {
  return document.querySelector(`#${sectionId} > .controls`);
}

export function listCharts(sectionId) {
  const canvases = [...document.querySelectorAll(`#${sectionId} canvas`)];
  return canvases.flatMap((canvas) => Chart.getChart(canvas) ?? []);
}

/** Replaces the content of a section, and releases the charts in it. */
export function setContent(sectionId, ...children) {
  for (const chart of listCharts(sectionId)) chart.destroy();
  document.querySelector(`#${sectionId} > .content`).replaceChildren(...children);
}

export function hideSection(sectionId) {
  for (const element of document.querySelectorAll(`#${sectionId}, [href="#${sectionId}"]`)) {
    element.hidden = true;
  }
}
