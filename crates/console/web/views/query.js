// SQL across all of an app's databases, at one snapshot. A link holds the query and its snapshot.

import { get, post, scope } from "../api.js";
import { saveCsv } from "../csv.js";
import { h } from "../dom.js";
import { count, describeMoment, isSnapshot, number } from "../format.js";
import { cell, row, table } from "../grid.js";
import { go, here, params, pinner } from "../navigation.js";
import { action, card, copyLinkButton, empty, momentField, orError, select } from "../widgets.js";

const ROWS_SHOWN = 500;
const COLUMNS = `SELECT table_name, column_name FROM information_schema.columns
  WHERE table_schema = 'public' ORDER BY table_name, ordinal_position`;

export async function query() {
  const [pin, own] = [pinner(), scope().app];
  const [lake, { apps }] = await Promise.all([
    get("/v1/lake"),
    own ? { apps: [{ name: own }] } : get("/v1/apps"),
  ]);
  const heading = h("div", "heading", h("h1", "", "Query"), h("span", "spacer"), copyLinkButton());
  if (!apps.length) {
    const advice = "Queries run across an app's databases. Make one with tidewater schema publish.";
    return {
      title: "Query",
      content: [heading, card(null, empty("There are no apps yet", advice))],
    };
  }
  const { app = apps[0].name, sql = "", at = String(lake.snapshot) } = params();
  if (sql) pin({ app, at });

  const editor = h("textarea", { id: "sql", ariaLabel: "SQL", value: sql, spellcheck: false });
  editor.placeholder = "SELECT _db, count(*) FROM jobs GROUP BY _db ORDER BY 2 DESC LIMIT 10";
  editor.autofocus = true;
  const run = (changes = {}) => go(here({ app, sql: editor.value.trim(), ...changes }));
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) run();
  };
  const names = apps.map((/** @type {{name: string}} */ { name }) => [name]);
  const tools = [
    select("App", names, app, (app) => run({ app, sql: null })),
    ...snapshotPicker(lake, at, (at) => run({ at })),
  ];
  const footer = h(
    "footer",
    "",
    h("button", { className: "primary", onclick: () => run() }, "Run"),
    h("span", "hint", "Ctrl+Enter. A table holds live rows, and history.TABLE every change."),
  );
  const [tables, answer] = await Promise.all([
    orError(outline(app, at, run)),
    sql && orError(result(app, sql, at)),
  ]);
  const work = h("div", "stack", card(tools, editor, footer), answer);
  const side = card(h("h2", "", "Tables"), tables);
  return { title: "Query", content: [heading, h("div", "split", side, work)] };
}

/**
 * @param {{snapshot: number, oldest_snapshot: number}} lake
 * @param {string} at
 * @param {(at: string?) => void} choose
 */
function snapshotPicker({ snapshot: max, oldest_snapshot: oldest }, at, choose) {
  const label = h("output", "", `At ${describeMoment(at)}`);
  const range = { type: "range", min: Math.max(oldest, 1), max, value: isSnapshot(at) ? at : max };
  const slider = h("input", { id: "snapshot", ariaLabel: "Snapshot", ...range });
  slider.oninput = () => (label.value = `At snapshot ${slider.value}`);
  slider.onchange = () => choose(slider.value);
  const newest = h("button", { onclick: () => choose(null) }, "Newest");
  return [label, slider, momentField("moment", "Snapshot or time", choose), newest];
}

/** @type {(app: string, at: string, run: (changes: object) => void) => Promise<HTMLElement>} */
async function outline(app, at, run) {
  /** @type {{rows: string[][]}} */
  const { rows } = await post("/v1/lake/query", { app, sql: COLUMNS, at });
  const entry = (/** @type {[string, string[][]]} */ [name, columns]) => {
    const sql = `SELECT * FROM "${name.replaceAll('"', '""')}" LIMIT 100`;
    const preview = h("button", { className: "quiet", onclick: () => run({ sql }) }, "Show rows");
    const list = h(
      "ul",
      "",
      columns.map(([, column]) => h("li", "", column)),
    );
    return h("details", "", h("summary", "", name), list, preview);
  };
  return h("div", "outline", [...Map.groupBy(rows, ([name]) => name)].map(entry));
}

/** @type {(app: string, sql: string, at: string) => Promise<HTMLElement>} */
async function result(app, sql, at) {
  const start = performance.now();
  /** @type {import("../api.js").Result & {snapshot: number}} */
  const answer = await post("/v1/lake/query", { app, sql, at });
  const { columns, rows, snapshot } = answer;
  const heading = [
    h("h2", "", count(rows.length, "row")),
    h("span", "hint", `at snapshot ${snapshot}, in ${number(performance.now() - start)} ms`),
    h("span", "spacer"),
    action("Download CSV", async () => saveCsv(`${app}-${snapshot}`, answer)),
  ];
  const lines = rows.slice(0, ROWS_SHOWN).map((values) => row(values.map((value) => cell(value))));
  const more = `These are the first ${ROWS_SHOWN}. The download has them all.`;
  return card(heading, table(columns, lines), rows.length > ROWS_SHOWN && h("footer", "", more));
}
