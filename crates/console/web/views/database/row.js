// One row's whole history, newest first, with each value in full.

import { Refusal, get, historyPath } from "../../api.js";
import { h } from "../../dom.js";
import { count, instant } from "../../format.js";
import { OPERATIONS, cell, changedCell } from "../../grid.js";
import { here, params } from "../../navigation.js";
import { parseExactly, toText } from "../../values.js";
import { badge, card, empty, linkButton } from "../../widgets.js";

/** @import {Page} from "./page.js" */

const LIMIT = 1000;

/**
 * The row's changes up to the latest moment, unless its table has been dropped, renamed or replaced
 * since the chosen one. Then they end there.
 * @type {(page: Page, table: string, key: string) => Promise<any>}
 */
async function load({ past, latest }, table, key) {
  const upTo = (/** @type {string} */ to) =>
    get(historyPath(past.name, "row"), { table, key, to, limit: LIMIT }).catch((error) => {
      if (error instanceof Refusal && error.code === "NOT_FOUND") return { changes: [] };
      throw error;
    });
  const whole = await upTo(latest.time);
  if (whole.truncated || whole.changes[0]?.lsn <= past.state.lsn) return whole;
  const early = await upTo(past.at);
  return early.changes.length ? { ...early, endsEarly: true } : whole;
}

/** @param {Page} page */
export async function rowHistory(page) {
  const [{ past }, { table = "", key = "" }] = [page, params()];
  const reply = await load(page, table, key);
  if (!reply.changes.length) {
    const advice = "The row never existed, or was last written before retained history begins.";
    return card(null, empty("No changes are retained", advice));
  }
  /** @type {{columns: string[], key_columns: string[], changes: any[], truncated: boolean}} */
  const { columns, key_columns: keyColumns, changes, truncated } = reply;
  const current = changes.findLast((change) => change.lsn <= past.state.lsn);

  const entry = (/** @type {any} */ change, /** @type {number} */ n) => {
    const { op, time, values, writer_version: writer } = change;
    const [before, places] = [changes[n - 1]?.values, change.changed.map(Number)];
    const fields = columns.flatMap((name, place) => {
      if (!values || (before && !places.includes(place))) return [];
      const value = before
        ? changedCell(before[place], values[place], true)
        : cell(values[place], true);
      return [h("dt", "", name), h("dd", "", value)];
    });
    const summary = [
      badge(OPERATIONS[op], op),
      h("a", { href: here({ at: time }) }, instant(time, true)),
      writer > 0 && h("span", "hint", `by a client on v${writer}`),
      before && values && !places.length && h("span", "hint", "to the same values"),
      change === current && badge("As of the chosen moment", "accent"),
    ];
    return h("li", op, h("div", "chips", summary), fields.length > 0 && h("dl", "", fields));
  };
  const values = parseExactly(key);
  const which = keyColumns.map((name, n) => `${name} = ${toText(values[n] ?? null)}`).join(", ");
  const heading = [
    h("h2", "", `${table} where ${which}`),
    h("span", "hint", `${truncated ? "The last " : ""}${count(changes.length, "change")}`),
    h("span", "spacer"),
    linkButton("Back to the table", here({ tab: null, key: null })),
  ];
  const note = "This ends at the chosen moment: the table was later dropped, renamed or rebuilt.";
  const entries = h("ol", "history", changes.map(entry).reverse());
  return card(heading, reply.endsEarly && h("div", "notice warn", note), entries);
}
