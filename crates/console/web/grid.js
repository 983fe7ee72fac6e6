// Tables of values. Each storage class looks different, so '7', 7 and 7.0 can be told apart.

import { h } from "./dom.js";
import { kindOf, toText } from "./values.js";

/** @import {Child} from "./dom.js" */
/** @import {Value} from "./values.js" */

export const SHOWN_CHARACTERS = 300;
/** About what fits in a cell before the place where two values part. */
const LEADING_CHARACTERS = 16;

/** @param {Value} value */
export function cell(value, whole = false, text = toText(value)) {
  const kind = kindOf(value);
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
  const [old, current] = tellApart(toText(before), toText(after), whole);
  const sides = [h("del", "", cell(before, whole, old)), h("ins", "", cell(after, whole, current))];
  return h("span", "change", sides);
}

/**
 * Spells two texts so that their difference shows, even if it is late or can't be seen.
 * @type {(before: string, after: string, whole: boolean) => string[]}
 */
export function tellApart(before, after, whole) {
  const unseen = /[\s\p{C}]/gu;
  const seen = (/** @type {string} */ text) => text.replace(unseen, "").normalize();
  const spell = (/** @type {string} */ sign) =>
    ({ " ": "␣", "\n": "\\n", "\r": "\\r", "\t": "\\t" })[sign] ??
    `\\u{${sign.codePointAt(0)?.toString(16)}}`;
  const hides = before !== after && seen(before) === seen(after);
  const texts = [before, after].map((text) => [
    ...(hides ? text.replace(/[\s\p{C}\p{M}]/gu, spell) : text),
  ]);
  let same = 0;
  while (same < texts[0].length && texts[0][same] === texts[1][same]) same++;
  const skipped = whole || same <= 2 * LEADING_CHARACTERS ? 0 : same - LEADING_CHARACTERS;
  return texts.map((signs) => (skipped ? "…" : "") + signs.slice(skipped).join(""));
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
