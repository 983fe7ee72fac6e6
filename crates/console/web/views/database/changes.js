// What differs between two moments, cell by cell.

import { get, historyPath, withParams } from "../../api.js";
import { h } from "../../dom.js";
import { describeMoment, number } from "../../format.js";
import { OPERATIONS, cell, changedCell, row, table } from "../../grid.js";
import { go, here, params } from "../../navigation.js";
import { keyJson } from "../../values.js";
import { badge, card, empty, linkButton, momentField } from "../../widgets.js";

/** @import {Page} from "./page.js" */

const LIMITS = { first: 100, more: 5000 };

/** @param {Page} page */
export async function changes({ past, latest, pin }) {
  const { name, at, state, records } = past;
  // From an old moment, what has happened since. From the latest, what happened last.
  const before = records.findLast((record) => record.time !== state.time)?.time ?? state.time;
  const { against = state.lsn < latest.lsn ? latest.time : before, table: only } = params();
  pin({ against });
  const { to: other } = await get(historyPath(name, "timeline"), {
    to: against,
    buckets: 1,
    limit: 1,
  });
  const isLater = Date.parse(other.time) - Date.parse(state.time) || other.lsn - state.lsn;
  const [from, to] = isLater > 0 ? [at, against] : [against, at];

  const moment = (/** @type {string} */ moment) => h("strong", "", describeMoment(moment));
  const bar = h(
    "div",
    "toolbar",
    h("span", "", "From ", moment(from), " to ", moment(to)),
    h("span", "spacer"),
    only && linkButton("All tables", here({ table: null })),
    momentField("against", "Compare with", (against) => go(here({ against }))),
  );
  return [bar, ...(await differences(name, from, to, { only, withSchema: true }))];
}

/**
 * @param {string} name
 * @param {string} from
 * @param {string} to
 * @param {{only?: string, withSchema?: boolean}} options More rows are listed of an `only` table.
 */
export async function differences(name, from, to, { only, withSchema }) {
  const limit = only ? LIMITS.more : LIMITS.first;
  /** @type {{schema: string[], tables: any[]}} */
  const { schema, tables } = await get(historyPath(name, "diff"), { from, to, table: only, limit });
  if (!schema.length && !tables.length) {
    return [card(null, empty("Nothing differs", "Every row is the same at both moments."))];
  }
  const sentences = h(
    "ul",
    "sentences",
    schema.map((sentence) => h("li", "", sentence)),
  );
  const cards = tables.map((changed) => tableCard(changed, from, to, !!only));
  return [withSchema && schema.length > 0 && card(h("h2", "", "Schema"), sentences), ...cards];
}

/** @param {{inserted: number, updated: number, deleted: number}} counts */
export function countBadges({ inserted, updated, deleted }) {
  return [
    inserted > 0 && badge(`${number(inserted)} added`, "insert"),
    updated > 0 && badge(`${number(updated)} changed`, "update"),
    deleted > 0 && badge(`${number(deleted)} deleted`, "delete"),
  ];
}

/** @type {(changed: any, from: string, to: string, isAlone: boolean) => HTMLElement} */
function tableCard(changed, from, to, isAlone) {
  const { table: name, columns, rows, truncated } = changed;
  const line = (/** @type {any} */ { op, key, before, after, changed }) => {
    const places = changed.map(Number);
    const cells = (after ?? before).map((/** @type {any} */ value, /** @type {number} */ n) =>
      places.includes(n) ? changedCell(before[n], value) : cell(value),
    );
    const href = withParams(location.pathname, {
      at: to,
      tab: "row",
      table: name,
      key: keyJson(key),
    });
    return row(
      [badge(OPERATIONS[op], op), ...cells, h("a", { href, className: "row-link" }, "History")],
      op,
    );
  };
  const more = withParams(location.pathname, {
    at: to,
    against: from,
    tab: "changes",
    table: name,
  });
  const footer = h(
    "footer",
    "",
    `These are the first ${number(rows.length)}.`,
    h("span", "spacer"),
    !isAlone && linkButton("Show more", more),
  );
  const heading = [h("h2", "", name), ...countBadges(changed)];
  return card(heading, table(["", ...columns, ""], rows.map(line)), truncated && footer);
}
