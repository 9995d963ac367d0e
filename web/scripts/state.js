// The reader's choices. The URL's fragment holds them, and both the controls and the sections are
// drawn from it, so the two cannot disagree.

import { createElement } from "dom";

const readFragment = () => new URLSearchParams(location.hash.slice(1));

let parameters = readFragment();
const observers = [];
/** The parameters that the running observer has read, with their values. */
let dependencies = null;

function runObserver(observer) {
  observer.dependencies = dependencies = new Map();
  observer.draw();
  dependencies = null;
}

function notifyObservers() {
  for (const observer of observers) {
    const isChanged = ([name, value]) => parameters.get(name) !== value;
    if ([...observer.dependencies].some(isChanged)) runObserver(observer);
  }
}

addEventListener("hashchange", () => {
  parameters = readFragment();
  notifyObservers();
});

/** Calls `draw` now, and again whenever a parameter that it has read changes. */
export function observeState(draw) {
  observers.push({ draw });
  runObserver(observers.at(-1));
}

/** Returns null if the parameter is not set. */
export function getParameter(name) {
  dependencies?.set(name, parameters.get(name));
  return parameters.get(name);
}

/** Redraws without a history entry. A call of setParameter must follow. */
export function previewParameter(name, value) {
  parameters.set(name, value);
  notifyObservers();
}

export function setParameter(name, value) {
  previewParameter(name, value);
  location.hash = parameters;
}

/** A parameter that selects one of the items of `listItems()`, by default the first. */
export class Choice {
  constructor({ label, listItems, getText = String, getKey = getText }) {
    Object.assign(this, { label, listItems, getText, getKey, name: label.toLowerCase() });
  }

  getItem() {
    const items = this.listItems();
    const key = getParameter(this.name);
    const index = items.findIndex((item) => this.getKey(item) === key);
    return items[Math.max(index, 0)];
  }

  /** A choice may have several drop-down lists. */
  appendSelect(parent) {
    // Without autocomplete="off", a browser restores the value after Back, and sends no event.
    const select = createElement("select", {
      name: this.label,
      autocomplete: "off",
      onchange: () => setParameter(this.name, select.value),
    });
    parent.append(createElement("label", {}, this.label, select));
    observeState(() => {
      const items = this.listItems();
      select.replaceChildren(
        ...items.map((item) => new Option(this.getText(item), this.getKey(item))),
      );
      select.selectedIndex = items.indexOf(this.getItem());
      select.parentElement.hidden = items.length === 0;
    });
  }
}

/** Appends a checkbox that is checked by default, and returns a function that gives its state. */
export function appendCheckbox(parent, label) {
  const name = label.toLowerCase();
  const isChecked = () => getParameter(name) !== "false";
  const input = createElement("input", {
    type: "checkbox",
    name: label,
    autocomplete: "off",
    onchange: () => setParameter(name, input.checked),
  });
  parent.append(createElement("label", {}, input, label));
  observeState(() => (input.checked = isChecked()));
  return isChecked;
}
