// SQL across all of an app's databases, at one snapshot. A link holds the query and its snapshot.

import { Refusal, get, linkedMoment, post, scope } from "../api.js";
import { csvButton } from "../csv.js";
import { h, present } from "../dom.js";
import { ago, count, describeMoment, instant, isSnapshot, number } from "../format.js";
import { cell, row, table } from "../grid.js";
import { go, here, params, pinner, refresh } from "../navigation.js";
import { card, copyLinkButton, empty, momentField, orError, select } from "../widgets.js";

const ROWS_SHOWN = 500;
const COLUMNS = `SELECT table_name, column_name FROM information_schema.columns
  WHERE table_schema = 'public' ORDER BY table_name, ordinal_position`;
/** A query's clock reads the time of its snapshot. */
const TIME = "SELECT CAST(extract(epoch FROM now()) * 1000 AS BIGINT)";
/** The newest snapshot may be this old when all is well. */
const OLD_MS = 30_000;
/** A snapshot is behind if some region's writes have been missing from the lake for this long. */
const BEHIND_MS = 10_000;
const AGING_MS = 5000;
const OTHER_SQL = "The text in the editor has not been run. What follows is for this SQL:";
const DRAFT = "tidewater.draft";

// One editor outlasts the views, so that nothing typed into it is lost while the next one loads.
const editor = h("textarea", { id: "sql", ariaLabel: "SQL", spellcheck: false, autofocus: true });
editor.placeholder = "SELECT _db, count(*) FROM jobs GROUP BY _db ORDER BY 2 DESC LIMIT 10";
editor.oninput = () => sessionStorage.setItem(DRAFT, editor.value);

/** @param {AbortSignal} overtaken */
export async function query(overtaken) {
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
  const { app = apps[0].name, sql = "", at: linked = String(lake.snapshot) } = params();
  const at = await linkedMoment(linked);
  if (sql) pin({ app, at });

  // Text that has been run is in the browser's history. Any other is never overwritten.
  const text = sessionStorage.getItem(DRAFT) || sql;
  if (editor.value.trim() !== text.trim()) editor.value = text;
  const run = (changes = {}) => {
    sessionStorage.removeItem(DRAFT);
    go(here({ app, sql: editor.value.trim(), ...changes }));
  };
  const typed = momentField("moment", "Snapshot or time", (at) => run({ at }));
  const submit = () => (typed.querySelector("input")?.value.trim() ? typed.requestSubmit() : run());
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) submit();
  };
  const changeApp = (/** @type {string} */ app) => {
    sessionStorage.setItem(DRAFT, editor.value);
    go(here({ app, sql: null }));
  };
  const names = apps.map((/** @type {{name: string}} */ { name }) => [name]);
  const tools = [
    select("App", names, app, changeApp),
    ...snapshotPicker(lake, at, typed, (at) => run({ at })),
  ];
  const footer = h(
    "footer",
    "",
    h("button", { className: "primary", onclick: submit }, "Run"),
    h("span", "hint", "Ctrl+Enter. A table holds live rows, and history.TABLE every change."),
  );
  const [tables, age, answer] = [h("div", ""), h("div", "stack"), h("div", "stack")];
  /** @type {(holder: HTMLElement, content: Promise<HTMLElement>) => Promise<void>} */
  const fill = async (holder, content) =>
    holder.replaceChildren(...present([await orError(content)].flat()));
  // A link can open beside a draft, so any answer, even an error, says if it is for other SQL.
  const nameItsSql = () => {
    if (editor.value.trim() === sql.trim()) return;
    const text = h("div", "", h("p", "", OTHER_SQL), h("pre", "hint", sql));
    answer.prepend(h("div", "notice", text));
  };
  const pending = Promise.all([
    fill(tables, outline(app, at, overtaken)),
    sql && fill(answer, result({ app, sql, at }, answer, overtaken)).then(nameItsSql),
    sql && showAge(age, { app, at }, lake, () => go(here({ at: null }))),
  ]);
  const work = h("div", "stack", card(tools, editor, footer), age, answer);
  const side = card(h("h2", "", "Tables"), tables);
  return { title: "Query", content: [heading, h("div", "split", side, work)], pending };
}

/** @typedef {{start: number, end: number}} Ids Those from `start` to just before `end`. */

/**
 * The slider has a place for each snapshot that can be read, and none for the ids that were skipped.
 * @param {{snapshot: number, oldest_snapshot: number, lost_snapshots?: Ids[]}} lake
 * @param {string} at
 * @param {HTMLElement} typed
 * @param {(at: string?) => void} choose
 */
function snapshotPicker(lake, at, typed, choose) {
  const { snapshot: last, oldest_snapshot: oldest, lost_snapshots: lost = [] } = lake;
  const placeOf = (/** @type {number} */ id) =>
    lost.reduce((place, { start, end }) => place - Math.max(Math.min(end, id + 1) - start, 0), id);
  const idAt = (/** @type {string} */ place) =>
    lost.reduce((id, { start, end }) => (id >= start ? id + end - start : id), Number(place));
  const label = h("output", "", `At ${describeMoment(at)}`);
  const ends = { min: placeOf(Math.max(oldest, 1) - 1) + 1, max: placeOf(last) };
  const range = { type: "range", ...ends, value: placeOf(isSnapshot(at) ? Number(at) : last) };
  const slider = h("input", { id: "snapshot", ariaLabel: "Snapshot", ...range });
  slider.oninput = () => (label.value = `At snapshot ${idAt(slider.value)}`);
  slider.onchange = () => choose(String(idAt(slider.value)));
  const newest = h("button", { onclick: () => choose(null) }, "Newest");
  return [label, slider, typed, newest];
}

/**
 * Says how old the moment is for as long as it is shown, since each run stays at it.
 * @param {HTMLElement} holder
 * @param {{app: string, at: string}} moment
 * @param {{complete_to: string, lag_seconds: number}} lake As it was a moment ago.
 * @param {() => void} renew
 */
async function showAge(holder, moment, lake, renew) {
  // The browser's clock may be wrong, so ages go by the lake's.
  const complete = Date.parse(lake.complete_to);
  const skew = complete + lake.lag_seconds * 1000 - Date.now();
  // The query itself says why a moment can't be read.
  const reply = await post("/v1/lake/query", { ...moment, sql: TIME }).catch(() => null);
  if (!reply) return;
  const [time, words] = [Number(reply.rows[0][0]), h("span", "sentence")];
  const notice = h("div", "", words, h("button", { onclick: renew }, "Run on the newest"));
  // A lake that nobody writes to makes no new snapshots.
  const isOvertaken = (/** @type {{snapshot: number, lag_seconds: number}} */ lake) =>
    lake.snapshot > (reply.snapshot ?? 0) || lake.lag_seconds * 1000 > OLD_MS;
  const isBehind = isSnapshot(moment.at) && time - complete > BEHIND_MS;
  const subject = isSnapshot(moment.at) ? "This snapshot" : "This moment";
  const lacks = isBehind
    ? `Later writes aren't in it, and some region's since ${instant(complete)} may not be either.`
    : `Later writes aren't in it${isSnapshot(moment.at) ? ", nor any that had yet to reach the lake" : ""}.`;
  let isOld = false;
  const update = async () => {
    const age = Date.now() + skew - time;
    isOld ||= age > OLD_MS && (await get("/v1/lake").then(isOvertaken, () => true));
    notice.className = isOld || isBehind ? "notice warn" : "toolbar hint";
    const since = `is from ${instant(time)}, ${ago(age)}.`;
    words.textContent = `${subject}${isOld ? " is old: it" : ""} ${since} ${lacks}`;
    setTimeout(() => holder.isConnected && update(), AGING_MS);
  };
  await update();
  holder.append(notice);
}

/** @type {(app: string, at: string, signal: AbortSignal) => Promise<HTMLElement>} */
async function outline(app, at, signal) {
  /** @type {{rows: string[][]}} */
  const { rows } = await post("/v1/lake/query", { app, sql: COLUMNS, at }, signal);
  const entry = (/** @type {[string, string[][]]} */ [name, columns]) => {
    const sql = `SELECT * FROM "${name.replaceAll('"', '""')}" LIMIT 100`;
    const onclick = () => go(here({ app, sql }));
    const preview = h("button", { className: "quiet", onclick }, "Show rows");
    const list = h(
      "ul",
      "",
      columns.map(([, column]) => h("li", "", column)),
    );
    return h("details", "", h("summary", "", name), list, preview);
  };
  return h("div", "outline", [...Map.groupBy(rows, ([name]) => name)].map(entry));
}

/**
 * Runs the query, and meanwhile offers in `holder` to cancel it. Leaving the view cancels it too.
 * @param {{app: string, sql: string, at: string}} request
 * @param {HTMLElement} holder
 * @param {AbortSignal} overtaken
 */
async function result(request, holder, overtaken) {
  const [start, cancelled] = [performance.now(), new AbortController()];
  const cancel = h("button", { onclick: () => cancelled.abort() }, "Cancel");
  holder.append(card(null, h("div", "empty", h("p", "", "Running…"), cancel)));
  const signal = AbortSignal.any([overtaken, cancelled.signal]);
  /** @type {import("../api.js").Result & {error?: any}} */
  let answer;
  try {
    answer = await post("/v1/lake/query", { ...request, late_error: true }, signal);
  } catch (error) {
    if (!signal.aborted) throw error;
    const again = h("button", { onclick: refresh }, "Run it again");
    return card(null, h("div", "empty", h("p", "", "The query was cancelled."), again));
  }
  const { columns, rows, error } = answer;
  if (error) throw new Refusal(error);
  const [moment, name] = [describeMoment(request.at), request.at.replaceAll(":", "")];
  const heading = [
    h("h2", "", count(rows.length, "row")),
    h("span", "hint", `at ${moment}, in ${number(performance.now() - start)} ms`),
    h("span", "spacer"),
    csvButton(`${request.app}-${name}`, async () => answer),
  ];
  const lines = rows.slice(0, ROWS_SHOWN).map((values) => row(values.map((value) => cell(value))));
  const more = `These are the first ${ROWS_SHOWN}. The download has them all.`;
  return card(heading, table(columns, lines), rows.length > ROWS_SHOWN && h("footer", "", more));
}
