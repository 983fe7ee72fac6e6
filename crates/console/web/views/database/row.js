// One row's whole history, newest first, with each value in full.

import { get, historyPath } from "../../api.js";
import { h } from "../../dom.js";
import { count, instant } from "../../format.js";
import { OPERATIONS, cell, changedCell } from "../../grid.js";
import { here, params } from "../../navigation.js";
import { parseExactly, rowParams, toText } from "../../values.js";
import { badge, card, empty, linkButton } from "../../widgets.js";
import { whose } from "./log.js";
import { describeRecord } from "./timeline.js";

/** @import {Page} from "./page.js" */

const LIMIT = 1000;
/** @type {Record<string, string>} */
const ENDINGS = {
  dropped: "The table was later dropped.",
  replaced: "This ends where the table was replaced by one in which this row can't be told apart.",
};
const START = "This row may be a copy from an earlier table, in which it can't be told apart.";

/** @param {Page} page */
export async function rowHistory({ past, log }) {
  // The table and the key are named as at `of`, which stays put while the chosen moment moves.
  const { table = "", key = "", rowid, of: picked = "" } = params();
  const of = whose(picked) === whose(past.state.moment) ? picked : past.state.moment;
  const query = { table, key, rowid, at: of, to: log.to.moment, limit: LIMIT };
  const reply = await get(historyPath(past.name, "row"), query);
  if (!reply.changes.length) {
    const advice = "The row never existed, or was last written before retained history begins.";
    return card(null, empty("No changes are retained", advice));
  }
  /** @type {{columns: string[], key_columns: string[], changes: any[], truncated: boolean}} */
  const { columns, key_columns: keyColumns, changes, truncated } = reply;
  const current = changes.findLast((change) => change.lsn <= past.state.lsn);
  const dropped = reply.dropped.map(Number);

  const entry = (/** @type {any} */ change, /** @type {number} */ n) => {
    const { op, time, moment, lsn, values } = change;
    const before = changes[n - 1]?.values;
    const [places, absent] = [change.changed.map(Number), change.absent.map(Number)];
    const fields = columns.flatMap((name, place) => {
      if (!values || (before ? !places.includes(place) : absent.includes(place))) return [];
      const value = before
        ? changedCell(before[place], values[place], true)
        : cell(values[place], true);
      const note = dropped.includes(place) && h("span", "type", "since dropped");
      return [h("dt", "", name, note), h("dd", "", value)];
    });
    const summary = [
      badge(OPERATIONS[op], op),
      h("a", { href: here({ at: moment, of }) }, instant(time, true)),
      h("span", "hint", `r${lsn}`),
      cause(change, log),
      before && values && !places.length && h("span", "hint", "to the same values"),
      change === current && badge("As of the chosen moment", "accent"),
    ];
    return h("li", op, h("div", "chips", summary), fields.length > 0 && h("dl", "", fields));
  };
  const values = parseExactly(key);
  const which = keyColumns.map((name, n) => `${name} = ${toText(values[n] ?? null)}`).join(", ");
  const heading = [
    h("h2", "", `${table} where ${which}${rowid ? `, rowid = ${rowid}` : ""}`),
    reply.table !== table && badge(`Later named ${reply.table}`),
    h("span", "hint", `${truncated ? "The last " : ""}${count(changes.length, "change")}`),
    h("span", "spacer"),
    linkButton("Back to the table", here({ tab: null, key: null, rowid: null, of: null })),
  ];
  const entries = h("ol", "history", changes.map(entry).reverse());
  const end = reply.end && h("div", "notice warn", ENDINGS[reply.end]);
  /** @type {(other: {table: string, key: any[], moment: string}?, word: string) => HTMLElement?} */
  const recast = (other, word) => {
    if (!other) return null;
    const href = here({ table: other.table, of: other.moment, ...rowParams(other.key, null) });
    const words = "A release converted this row's key to another type.";
    return h("div", "notice", words, linkButton(`Its ${word} history`, href));
  };
  const start = reply.start && h("div", "notice warn", START);
  return card(
    heading,
    end,
    recast(reply.became, "later"),
    entries,
    start,
    recast(reply.was, "earlier"),
  );
}

/** @type {(change: {lsn: number, writer_version: number}, log: any) => HTMLElement | false} */
function cause({ lsn, writer_version: writer }, { events, restores, first }) {
  const isIt = (/** @type {{lsn: number}} */ record) => record.lsn === lsn;
  const [event, restore] = [events.find(isIt), restores?.find(isIt)];
  if (event) return badge(describeRecord(event), event.kind);
  if (restore) return badge(`Restored by ${restore.who}`, "restore");
  // Of a record from before the timeline, it isn't known here whether it was a release.
  const isKnown = lsn >= parseInt(first.slice(1));
  return isKnown && writer > 0 && h("span", "hint", `by a client on v${writer}`);
}
