// The busiest and slowest databases and statements of the last minute. The page keeps itself current.

import { get } from "../api.js";
import { h } from "../dom.js";
import { number } from "../format.js";
import { row, table } from "../grid.js";
import { databaseLink } from "../navigation.js";
import { card, empty } from "../widgets.js";
import { live } from "./overview.js";

const FIGURES = ["Requests/s", "Mean", "Longest"];

export async function top() {
  const lists = await live(async (signal) => report(await get("/v1/top", {}, signal)));
  const hint = h("span", "hint", "The last minute, estimated from a sample. Values are left out.");
  return { title: "Top", content: [h("div", "heading", h("h1", "", "Top"), hint), lists] };
}

/** @param {any} reply */
function report({ databases, statements, unheard }) {
  const missing = `Requests to these nodes are left out, as they didn't answer: ${unheard.join(", ")}.`;
  const notice = unheard.length > 0 && h("div", "notice warn", missing);
  if (!databases.busiest.length) {
    return [notice, empty("Nothing to show", "No database has had a request in the last minute.")];
  }
  const [ofDatabases, ofStatements] = [["Database"], ["Statement", "Longest in"]];
  return [
    notice,
    list("Busiest databases", ofDatabases, databases.busiest),
    list("Slowest databases", ofDatabases, databases.slowest),
    list("Busiest statements", ofStatements, statements.busiest),
    list("Slowest statements", ofStatements, statements.slowest),
  ];
}

/** @type {(title: string, headings: string[], entries: any[]) => HTMLElement} */
function list(title, headings, entries) {
  const line = (/** @type {any} */ entry) =>
    row([
      ...(entry.sql ? [h("code", "statement", entry.sql)] : []),
      h("a", { href: databaseLink(entry.db) }, entry.db),
      entry.requests_per_second < 0.1 ? "Under 0.1" : number(entry.requests_per_second),
      `${number(entry.mean_ms)} ms`,
      `${number(entry.longest_ms)} ms`,
    ]);
  return card(h("h2", "", title), table([...headings, ...FIGURES], entries.map(line)));
}
