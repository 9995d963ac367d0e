// Saves rows as CSV, and pictures as PNG or SVG. A picture has a `width` and a `height` in CSS
// pixels, and `draw(context, top, pixelRatio)`, which draws it below `top`, leaves the context
// scaled by `pixelRatio`, and may return a function that releases its resources.

import { createElement } from "dom";
import { Context as SvgContext } from "svgcanvas";

const PNG_WIDTH = 3200;
const MARGIN = 10;
const LINE_HEIGHT = 18;
const MAX_FILE_NAME_BYTES = 200;

const getFont = (isTitle) => `${isTitle ? "bold 14px" : "12px"} ${Chart.defaults.font.family}`;

/** `heading` is a title and a subtitle. */
function saveBlob(blob, heading, extension) {
  const words = heading
    .join(" ")
    .toLowerCase()
    .match(/[\p{L}\p{N}]+/gu);
  while (new Blob([words.join("-")]).size > MAX_FILE_NAME_BYTES) words.pop();
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: `${words.join("-")}.${extension}` }).click();
  URL.revokeObjectURL(href);
}

/** A leading apostrophe keeps a spreadsheet from evaluating a string as a formula. */
function formatCsvField(value) {
  if (typeof value !== "string") return value ?? "";
  return `"${value.replace(/^'*[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;
}

export function saveCsv(rows, heading) {
  const lines = rows.map((row) => `${row.map(formatCsvField).join(",")}\n`);
  saveBlob(new Blob(lines, { type: "text/csv" }), heading, "csv");
}

function wrapText(text, font, width) {
  const context = Object.assign(createElement("canvas").getContext("2d"), { font });
  const lines = [];
  for (const word of text.split(" ")) {
    const line = lines.at(-1);
    if (line && context.measureText(`${line.text} ${word}`).width <= width) line.text += ` ${word}`;
    else lines.push({ text: word, font });
  }
  return lines;
}

/** Draws `picture` below `heading`, and passes the context to `saveContext`. */
function renderPicture(picture, heading, pixelRatio, createContext, saveContext) {
  const lines = heading.flatMap((text, index) =>
    wrapText(text, getFont(index === 0), picture.width - 2 * MARGIN),
  );
  const top = lines.length * LINE_HEIGHT + 2 * MARGIN;
  const context = createContext({
    width: picture.width * pixelRatio,
    height: (top + picture.height) * pixelRatio,
  });
  const releasePicture = picture.draw(context, top, pixelRatio);
  Object.assign(context, { fillStyle: "#1b2430", textAlign: "left", textBaseline: "alphabetic" });
  for (const [index, { text, font }] of lines.entries()) {
    context.font = font;
    context.fillText(text, MARGIN, (index + 1) * LINE_HEIGHT);
  }
  saveContext(context);
  releasePicture?.();
}

export function savePng(picture, heading) {
  const createContext = (size) => createElement("canvas", size).getContext("2d");
  const pixelRatio = Math.ceil(PNG_WIDTH / picture.width);
  renderPicture(picture, heading, pixelRatio, createContext, (context) => {
    Object.assign(context, { fillStyle: "white", globalCompositeOperation: "destination-over" });
    context.fillRect(0, 0, context.canvas.width, context.canvas.height);
    context.canvas.toBlob((blob) => saveBlob(blob, heading, "png"));
  });
}

export function saveSvg(picture, heading) {
  const createContext = (size) => new SvgContext(size);
  renderPicture(picture, heading, 1, createContext, (context) => {
    context.getSvg().setAttribute("viewBox", `0 0 ${context.width} ${context.height}`);
    // XML does not allow the control characters that a name may contain.
    const text = context.getSerializedSvg().replace(/\p{Cc}/gu, " ");
    saveBlob(new Blob([text], { type: "image/svg+xml" }), heading, "svg");
  });
}
