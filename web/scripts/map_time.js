// The map's time slider, and the buttons that step through the selected flow's handovers.

import { createElement } from "dom";
import { formatNumber } from "format";
import { TIME_PARAMETER, findSelectedFlow, getSelectedTime } from "selection";
import { observeState, previewParameter, setParameter } from "state";

const NANOSECONDS_PER_SECOND = 1e9;

function getEpochStart({ details }, epoch) {
  return (epoch * details.epoch_ns) / NANOSECONDS_PER_SECOND;
}

/** The epoch of `variant` that contains `time_s`, or its last. */
export function findEpoch({ details }, time_s = getSelectedTime()) {
  const epoch = Math.floor(Math.round(time_s * NANOSECONDS_PER_SECOND) / details.epoch_ns);
  return Math.min(epoch, details.epoch_count - 1);
}

export function describeEpoch(variant, epoch) {
  return `${formatNumber(getEpochStart(variant, epoch), 6)} s, epoch ${epoch}`;
}

/** `direction` is 1 for the next handover, and -1 for the previous one. */
function createHandoverButton(label, direction, getVariant) {
  const button = createElement("button", {}, label);
  observeState(() => {
    const variant = getVariant();
    const getDistance = (time_s) => direction * (findEpoch(variant, time_s) - findEpoch(variant));
    const times_s = findSelectedFlow(variant)?.handover_times_s ?? [];
    const candidates = times_s.filter((time_s) => getDistance(time_s) > 0);
    button.disabled = candidates.length === 0;
    button.onclick = () => setParameter(TIME_PARAMETER, d3.least(candidates, getDistance));
  });
  return button;
}

export function createTimeControls(getVariant) {
  const getSliderTime = () => getEpochStart(getVariant(), slider.valueAsNumber);
  const slider = createElement("input", {
    type: "range",
    ariaLabel: "Simulated time",
    autocomplete: "off",
    oninput: () => previewParameter(TIME_PARAMETER, getSliderTime()),
    onchange: () => setParameter(TIME_PARAMETER, getSliderTime()),
  });
  const output = createElement("output");
  observeState(() => {
    const variant = getVariant();
    Object.assign(slider, { max: variant.details.epoch_count - 1, value: findEpoch(variant) });
    output.value = describeEpoch(variant, findEpoch(variant));
  });
  return createElement(
    "div",
    { className: "controls" },
    slider,
    output,
    createHandoverButton("Previous handover", -1, getVariant),
    createHandoverButton("Next handover", 1, getVariant),
  );
}
