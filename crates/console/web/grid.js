// Tables of values. Each storage class looks different, so '7', 7 and 7.0 can be told apart.

import { h } from "./dom.js";
import { kindOf, toText } from "./values.js";

/** @import {Child} from "./dom.js" */
/** @import {Value} from "./values.js" */

export const SHOWN_CHARACTERS = 300;

/** @param {Value} value */
export function cell(value, whole = false) {
  const [kind, text] = [kindOf(value), toText(value)];
  const isCut = !whole && text.length > SHOWN_CHARACTERS;
  const shown = isCut ? `${text.slice(0, SHOWN_CHARACTERS)}…` : text;
  // Text that could pass for another class, or for nothing, gets quotes.
  const quoted = kind === "text" && /^\s|\s$|^(|NULL|-?[\d.]+(e[+-]?\d+)?|x'.*')$/.test(shown);
  const className = `value ${kind}${quoted ? " quoted" : ""}`;
  return h("span", { className, title: whole ? kind : `${kind}: ${shown}` }, shown);
}

/**
 * @param {Value} before
 * @param {Value} after
 */
export function changedCell(before, after, whole = false) {
  return h("span", "change", h("del", "", cell(before, whole)), h("ins", "", cell(after, whole)));
}

/**
 * @param {(Child | Child[])[]} headings
 * @param {HTMLElement[]} rows
 */
export function table(headings, rows) {
  const head = h(
    "tr",
    "",
    headings.map((heading) => h("th", { scope: "col" }, heading)),
  );
  return h("div", "scroll", h("table", "", h("thead", "", head), h("tbody", "", rows)));
}

/** @param {(Child | Child[])[]} cells */
export function row(cells, className = "") {
  return h(
    "tr",
    className,
    cells.map((content) => h("td", "", content)),
  );
}

/** @type {Record<string, string>} */
export const OPERATIONS = { insert: "Added", update: "Changed", delete: "Deleted" };
