// The lists of the worst regions and transmitters below the map.

import { describeSeed } from "data";
import { createElement, createNote, createTable } from "dom";
import { createFigure } from "figure";
import { formatNumber } from "format";
import { getRegionName } from "map_regions";
import { TIME_PARAMETER } from "selection";
import { setParameter } from "state";

const MAX_REGION_COUNT = 10;

/** Each row is a name followed by numbers. `createLastField` makes the content of the last cell. */
function createListFigure(description, headings, rows, createLastField = formatNumber) {
  const cells = rows.map(([name, ...numbers]) => [
    createElement("th", {}, name),
    ...numbers.slice(0, -1).map((number) => createElement("td", {}, formatNumber(number))),
    createElement("td", {}, createLastField(numbers.at(-1))),
  ]);
  return createFigure(
    { ...description, getCsvRows: () => [headings, ...rows] },
    rows.length > 0 ? createTable(headings, cells) : createNote("None has a value above 0."),
  );
}

export function listWorstCells(cells) {
  const positiveCells = cells.filter(({ value }) => value > 0);
  return d3.sort(positiveCells, ({ value }) => -value).slice(0, MAX_REGION_COUNT);
}

export function createRegionList(scope, layer, cells) {
  return createListFigure(
    { title: "Worst regions", scope },
    ["Region", "Packets", "Drops", layer.title],
    listWorstCells(cells).map((cell) => [
      getRegionName(cell),
      cell.packetCount,
      cell.dropCount,
      cell.value,
    ]),
  );
}

function createTimeButton(time_s) {
  const onclick = () => setParameter(TIME_PARAMETER, time_s);
  return createElement("button", { onclick, title: "Show on the map" }, formatNumber(time_s, 6));
}

/** Empty if the run has no output yet. */
export function createReplayNote(variant) {
  const command = variant.details.replay_command;
  if (!command) return "";
  const note = createNote(`Every packet and hop of the worst second of ${variant.title}: `);
  note.append(createElement("code", {}, command));
  return note;
}

export function createTransmitterList(variant) {
  return createListFigure(
    {
      title: "Worst transmitters",
      scope: [
        "by drops in the queue or by link_loss, then by queue",
        variant.title,
        "all traffic",
        describeSeed(variant),
      ],
    },
    ["Transmitter", "Drops", "Longest queue (ms)", "Peak use (%)", "Peak at (s)"],
    variant.details.transmitters.map((transmitter, index) => [
      `${index + 1}. ${transmitter.label}`,
      transmitter.drops,
      transmitter.max_queue_ms,
      transmitter.peak_utilization_percent,
      transmitter.peak_time_s,
    ]),
    createTimeButton,
  );
}
