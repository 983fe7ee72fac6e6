// What differs between two moments, cell by cell.

import { get, historyPath, withParams } from "../../api.js";
import { h } from "../../dom.js";
import { describeMoment, number } from "../../format.js";
import { OPERATIONS, cell, changedCell, row, table } from "../../grid.js";
import { go, here, params } from "../../navigation.js";
import { rowParams } from "../../values.js";
import { badge, card, empty, linkButton, momentField } from "../../widgets.js";
import { loadState, whose } from "./log.js";

/** @import {Page} from "./page.js" */
/** @import {State} from "./log.js" */

/** How many rows of a table are listed. */
export const LIMITS = { first: 100, more: 5000 };

/** In an address, it compares a record with the one before it. */
export const PREVIOUS = "previous";

/** @param {Page} page */
export async function changes(page) {
  const { past, log, pin } = page;
  const { name, at, state, records } = past;
  const isOld = state.lsn < log.to.lsn;
  // From an old moment, what has happened since. From the latest, what happened last.
  const { against: asked = isOld ? log.to.moment : PREVIOUS, table: only } = params();
  const against = asked === PREVIOUS ? (records.at(-2) ?? state).moment : asked;
  pin({ against });
  const other = await loadState(name, against);
  page.compared = other.time;
  const isSameDatabase = whose(other.moment) === whose(state.moment);
  const isLater = isSameDatabase
    ? other.lsn > state.lsn
    : Date.parse(other.time) > Date.parse(state.time);
  const ends = [
    { at, state },
    { at: against, state: other },
  ];
  const [from, to] = isLater ? ends : ends.reverse();

  const moment = (/** @type {{at: string, state: State}} */ end) =>
    h("strong", "", describeMoment(end.at, end.state.time));
  const isSinceLeftOut = isOld && other.moment !== log.to.moment;
  const isOneRecord = isSameDatabase && to.state.lsn === from.state.lsn + 1;
  const before = withParams(location.pathname, { at: from.state.moment, tab: "restore" });
  const bar = h(
    "div",
    "toolbar",
    h("span", "", "From ", moment(from), " to ", moment(to)),
    h("span", "spacer"),
    only && linkButton("All tables", here({ table: null })),
    isOneRecord && linkButton("Restore to before this", before),
    isSinceLeftOut && linkButton("Compare with the latest", here({ against: null })),
    momentField("against", "Compare with", (against) => go(here({ against })), state.moment),
  );
  const limit = only ? LIMITS.more : LIMITS.first;
  const query = { from: from.state.moment, to: to.state.moment, table: only, limit };
  /** @type {{schema: string[], tables: any[]}} */
  const { schema, tables } = await get(historyPath(name, "diff"), query);
  if (!schema.length && !tables.length) {
    const same = `Every row${only ? ` of ${only}` : ""} is the same at both moments.`;
    return [bar, card(null, empty("Nothing differs", same))];
  }
  const sentences = schema.map((sentence) => h("li", "", sentence));
  // A dropped table has its name only at the earlier moment.
  const isDropped = (/** @type {string} */ table) => schema.includes(`Table ${table} was dropped`);
  const mayBeRenumbered = (/** @type {any} */ { table, key_columns: [key], rows }) =>
    !schema.some((sentence) => sentence.endsWith(` was renamed to ${table}`)) &&
    (key === "rowid" || rows.some((/** @type {any} */ row) => row.key.includes(null)));
  const cards = tables.map((changed) =>
    tableCard(changed, {
      at: isDropped(changed.table) ? query.from : query.to,
      from: mayBeRenumbered(changed) ? query.from : undefined,
      more: !only && here({ table: changed.table }),
    }),
  );
  return [
    bar,
    schema.length > 0 && card(h("h2", "", "Schema"), h("ul", "sentences", sentences)),
    ...cards,
  ];
}

/** @param {{inserted: number, updated: number, deleted: number}} counts */
export function countBadges({ inserted, updated, deleted }) {
  return [
    inserted > 0 && badge(`${number(inserted)} added`, "insert"),
    updated > 0 && badge(`${number(updated)} changed`, "update"),
    deleted > 0 && badge(`${number(deleted)} deleted`, "delete"),
  ];
}

/**
 * One table's rows that differ. The table has its name `at` that moment, deleted rows had their
 * rowids at `from`, and `more` lists more rows.
 * @type {(changed: any, links: {at: string, from?: string, more: string | false}) => HTMLElement}
 */
export function tableCard(changed, { at, from, more }) {
  const { table: name, columns, dropped = [], rows, truncated } = changed;
  const hasHistory = changed.has_history ?? true;
  const line = (/** @type {any} */ { op, key, rowid, before, after, changed, absent = [] }) => {
    const [places, lacked] = [changed.map(Number), absent.map(Number)];
    const cells = (after ?? before).map((/** @type {any} */ value, /** @type {number} */ n) =>
      places.includes(n) ? changedCell(before[n], value) : !lacked.includes(n) && cell(value),
    );
    const which = rowParams(key, rowid);
    // A rebuild may have given a deleted row's rowid to another.
    const of = op === "delete" ? from : null;
    const href = withParams(location.pathname, { at, of, tab: "row", table: name, ...which });
    const history = hasHistory && h("a", { href, className: "row-link" }, "History");
    return row([badge(OPERATIONS[op], op), ...cells, history], op);
  };
  const names = columns.map((/** @type {string} */ column, /** @type {number} */ n) =>
    dropped.map(Number).includes(n) ? `${column} (dropped)` : column,
  );
  const footer = h(
    "footer",
    "",
    `These are the first ${number(rows.length)}.`,
    h("span", "spacer"),
    more && linkButton("Show more", more),
  );
  const heading = [h("h2", "", name), ...countBadges(changed)];
  return card(heading, table(["", ...names, ""], rows.map(line)), truncated && footer);
}
