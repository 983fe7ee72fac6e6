// Browses a database's tables as they were, through the same protocol as any client.

import { sqlAt } from "../../api.js";
import { contains } from "../../caseless.js";
import { csvButton } from "../../csv.js";
import { h } from "../../dom.js";
import { count, number } from "../../format.js";
import { SHOWN_CHARACTERS, cell, row, table } from "../../grid.js";
import { go, here, params } from "../../navigation.js";
import { rowParams } from "../../values.js";
import { action, card, empty, field, linkButton, orError } from "../../widgets.js";

/** @import {Past} from "./log.js" */
/** @import {Page} from "./page.js" */

const PAGE = 50;
/** Counting more rows than this reads much of a large table, so it waits to be asked for. */
const COUNTED = 10_000;
const TABLES = `SELECT name, type, wr FROM pragma_table_list WHERE schema = 'main' AND type != 'shadow'
  AND name NOT GLOB 'sqlite_*' AND name NOT GLOB '__hidden__*' ORDER BY name`;
/** SQLite doesn't say of a generated column that it is hidden. */
const COLUMNS = `SELECT name, type, pk FROM pragma_table_xinfo(?) WHERE hidden != 1
  AND name NOT GLOB '__hidden__*'`;

const NUMBER = /^\s*[-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?\s*$/i;

const quote = (/** @type {string} */ name) => `"${name.replaceAll('"', '""')}"`;

/** @param {Page} page */
export async function tables({ past }) {
  const all = /** @type {string[][]} */ ((await sqlAt(past, TABLES)).rows);
  if (!all.length) return card(null, empty("It had no tables then", "Try a later moment."));
  const { table: chosen = all[0][0] } = params();
  const link = (/** @type {string[]} */ [name, type]) => {
    const href = here({ table: name, page: null, sort: null, desc: null, find: null });
    const kind = type !== "table" && h("span", "hint", type);
    return h("a", { href, ariaCurrent: name === chosen ? "page" : null }, name, kind);
  };
  const found = all.find(([name]) => name === chosen);
  const missing = empty(`There was no table ${chosen} then`, "It may have had another name.");
  const content = found
    ? await orError(browse(past, chosen, found[1] === "table" && !Number(found[2])))
    : card(null, missing);
  const list = card(null, h("nav", { className: "list", ariaLabel: "Tables" }, all.map(link)));
  return h("div", "split", list, content);
}

/**
 * The columns of a table, and the clauses that pick and order the rows that the address asks for.
 * @type {(past: Past, name: string, hasRowid: boolean) => Promise<{
 *   columns: {name: string, type: string, pk: number}[], key: string[], rowid: string,
 *   from: string, scan: string, order: string, args: string[]}>}
 */
async function plan(past, name, hasRowid) {
  const { sort, desc, find } = params();
  const columns = (await sqlAt(past, COLUMNS, name)).rows.map(([name, type, pk]) => ({
    name: String(name),
    type: String(type),
    pk: Number(pk),
  }));
  const primary = columns.filter(({ pk }) => pk).sort((a, b) => a.pk - b.pk);
  const isFree = (/** @type {string} */ alias) =>
    !columns.some((c) => c.name.toLowerCase() === alias);
  const rowid = hasRowid ? ["rowid", "_rowid_", "oid"].filter(isFree).slice(0, 1) : [];
  const key = primary.length ? primary.map(({ name }) => quote(name)) : rowid;

  const names = columns.map(({ name }) => quote(name));
  const search = find ? contains(names, find) : undefined;
  // A column keeps no trailing zeros, so 120.50 is also looked for as a number.
  const equal = NUMBER.test(find ?? "") ? names.map((it) => `+${it} = CAST(?1 AS NUMERIC)`) : [];
  const where = search ? ` WHERE ${[search.condition, ...equal].join(" OR ")}` : "";
  const sorted = columns.filter(({ name }) => name === sort);
  // Rows are stored in order of rowid, so that order needs no more than the rows that are shown.
  const ties = rowid.length ? rowid : key;
  const terms = [...sorted.map(({ name }) => `${quote(name)}${desc ? " DESC" : ""}`), ...ties];
  return {
    columns,
    key,
    rowid: rowid[0] ?? "NULL",
    from: `FROM ${quote(name)}${where}`,
    scan: `FROM ${quote(name)}${hasRowid ? " NOT INDEXED" : ""}${where}`,
    order: terms.length ? `ORDER BY ${terms.join(", ")}` : "",
    args: search ? [search.argument] : [],
  };
}

/** @type {(past: Past, name: string, hasRowid: boolean) => Promise<HTMLElement>} */
async function browse(past, name, hasRowid) {
  const { sort, desc, find = "", page: asked } = params();
  const page = Math.min(Math.max(Math.trunc(Number(asked)) || 1, 1), 1e9);
  const { columns, key, rowid, from, scan, order, args } = await plan(past, name, hasRowid);
  // Fifty rows of photographs would pass the limit on a reply.
  const most = SHOWN_CHARACTERS + 1;
  const starts = columns.map(({ name }) => quote(name));
  const shown = starts.map((c) => `iif(length(${c}) > ${most}, substr(${c}, 1, ${most}), ${c})`);
  const skipped = (page - 1) * PAGE;
  const [{ rows }, counted] = await Promise.all([
    sqlAt(
      past,
      `SELECT ${[...shown, ...key, rowid]} ${from} ${order} LIMIT ${PAGE} OFFSET ${skipped}`,
      ...args,
    ),
    sqlAt(past, `SELECT count(*) FROM (SELECT 1 ${scan} LIMIT ${skipped + COUNTED + 1})`, ...args),
  ]);
  const total = Number(counted.rows[0][0]);
  const noun = find ? "matching row" : "row";
  const isMore = total > skipped + COUNTED;
  const size = h("span", "hint", isMore ? `Over ${count(total - 1, noun)}` : count(total, noun));
  const countAll = async (/** @type {HTMLElement} */ button) => {
    const { rows } = await sqlAt(past, `SELECT count(*) ${from}`, ...args);
    size.textContent = count(Number(rows[0][0]), noun);
    button.remove();
  };

  const headings = columns.map(({ name, type }) => {
    const href = here({ sort: name, desc: name === sort && !desc ? 1 : null, page: null });
    const arrow = name === sort && (desc ? " ↓" : " ↑");
    return h("a", { href }, name, arrow, h("span", "type", type.toLowerCase()));
  });
  const lines = rows.map((values) => {
    const which = rowParams(values.slice(columns.length, -1), values[values.length - 1]);
    const href = here({ tab: "row", table: name, ...which });
    const history = key.length > 0 && h("a", { href, className: "row-link" }, "History");
    return row([...values.slice(0, columns.length).map((value) => cell(value)), history]);
  });
  const download = () => sqlAt(past, `SELECT * ${from} ${order}`, ...args);
  const search = { id: "find", type: "search", ariaLabel: "Find rows", placeholder: "Find rows" };
  const heading = [
    h("h2", "", name),
    size,
    isMore && action("Count them", countAll, "quiet"),
    h("span", "spacer"),
    field({ ...search, value: find, maxLength: 200 }, (find) => go(here({ find, page: null }))),
    csvButton(`${past.name}-${name}`, download),
  ];
  const footer = h(
    "footer",
    "",
    `Rows ${number(skipped + 1)} to ${number(skipped + rows.length)}`,
    h("span", "spacer"),
    linkButton("Previous", page > 1 && here({ page: page - 1 })),
    linkButton("Next", skipped + PAGE < total && here({ page: page + 1 })),
  );
  const none = empty("No rows", find ? "None held that text then." : "There were none here then.");
  const pages = Math.ceil(total / PAGE);
  const beyond = [
    empty(`There is no page ${number(page)}`, `It had ${count(total, noun)} then.`),
    h("footer", "", h("span", "spacer"), linkButton("Go to the last page", here({ page: pages }))),
  ];
  const content = rows.length ? table([...headings, ""], lines) : total > 0 ? beyond : none;
  return card(heading, content, rows.length > 0 && total > PAGE && footer);
}
