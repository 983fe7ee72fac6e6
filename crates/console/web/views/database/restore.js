// Puts a database back to the chosen moment. Opening the page only previews, and lists the very rows
// that the restore would write.

import { Refusal, historyPath, post } from "../../api.js";
import { h } from "../../dom.js";
import { count, describeMoment } from "../../format.js";
import { row, table } from "../../grid.js";
import { NAVIGATED, databaseLink, go, here, params, refresh } from "../../navigation.js";
import { card, empty, errorNotice, linkButton, select } from "../../widgets.js";
import { LIMITS, countBadges, tableCard } from "./changes.js";
import { confirmation } from "./confirmation.js";
import { forgetLog, whose } from "./log.js";

/** @import {Page} from "./page.js" */
/** @typedef {{version: number, loses: boolean, differs: boolean, left_out: boolean, tables: any[], dropped: string[]}} Release */
/** @typedef {{name: string, table: string, reason: string}} Doubt */

/** How a reply marks a table that only older versions have. */
const DROPPED = " (dropped)";

/**
 * The restore that was just made, for the one view that follows it. It isn't in the address, so
 * that no link can claim one.
 * @type {{lsn: number, wasCancelled: boolean, tables?: any[], schema: string[]} | undefined}
 */
let done;

/** What the address says to restore. */
function choices() {
  const { only, several, deleted, with: kept, without } = params();
  const versions = (/** @type {string | undefined} */ list) => list?.split(",").map(Number) ?? [];
  return {
    /** @type {string[] | undefined} */
    table: several ? JSON.parse(several) : only ? [only] : undefined,
    only_deleted: !!deleted,
    with_releases: versions(kept),
    without_releases: versions(without),
  };
}

/**
 * The part of an address that picks these tables, or all if there are none.
 * @param {string[]} names
 */
function picking(names) {
  const isOne = names.length === 1;
  return {
    only: isOne ? names[0] : null,
    several: names.length > 1 ? JSON.stringify(names) : null,
  };
}

/** @param {Page} page */
export async function restore({ past }) {
  const { name, at, state } = past;
  const then = describeMoment(at, state.time);
  const request = { at: state.moment, ...choices() };
  const outcome = outcomeOf(name, then, request);
  if (done) return outcome(done);
  const { more } = params();
  const limit = more ? LIMITS.more : LIMITS.first;
  const title = [h("h2", "", `Preview of a restore to ${then}`), h("span", "spacer")];
  let preview;
  try {
    preview = await post(historyPath(name, "restore"), { ...request, preview: true, limit });
  } catch (error) {
    if (!(error instanceof Refusal && error.code === "CONFLICT")) throw error;
    // Another choice may be what it takes.
    return card([...title, ...filters([])], errorNotice(error));
  }
  /** @type {{current: any, schema: string[], columns: string[], tables: any[], releases: Release[], doubts: Doubt[]}} */
  const { current, schema, columns, tables, releases, doubts } = preview;

  const isEmpty = !schema.length && !tables.length;
  const isUndecided = releases.some((release) => !decision(release));
  const address = location.href;
  const overreach = laterWrites(state, current, request);
  const dialog = confirmation({
    name,
    request: { ...request, accept: doubts.map((doubt) => doubt.name) },
    previewed: current.lsn,
    warning:
      `${scope(request)} since ${then} will be undone${except(tables)}, and its users will see that at once. ${overreach}`.trim(),
    onRestored: (restored) => {
      forgetLog();
      if (location.href !== address) return outcome({ tables, schema, ...restored });
      done = { tables, schema, ...restored };
      refresh();
      // Only now, since any navigation, this one included, ends the last restore's notice.
      for (const type of ["popstate", NAVIGATED]) addEventListener(type, forget, { once: true });
      return null;
    },
  });
  const start = { className: "danger", onclick: () => dialog.showModal() };
  const button = h("button", start, "Restore…");
  // No link can accept a doubt: the user ticks each one's box.
  const boxes = doubts.map(() => h("input", { type: "checkbox", onchange: () => offer() }));
  const offer = () => (button.disabled = isUndecided || boxes.some((box) => !box.checked));
  offer();
  const heading = [...title, ...filters(tables), !isEmpty && button];
  const lines = tables.map((counts) => {
    const skipped = `${count(counts.left_out ?? 0, "row")} can't be put back, and will be left out`;
    const note = counts.left_out > 0 && h("span", "alarming", skipped);
    return row([counts.table, h("span", "chips", countBadges(counts), note)]);
  });
  const changing = releases.filter((release) => release.left_out || release.tables.length > 0);
  const dropping = releases.filter((release) => release.dropped.length > 0);
  const apart = dropping.length > 0 ? ", apart from what was dropped" : "";
  const advice = changing.some((release) => !release.left_out)
    ? "After the releases above, its rows of then are the same as now. Leave one out to get them back."
    : `${likeness(request)}${apart}. Pick an earlier moment above.`;
  const summary = card(
    heading,
    !isEmpty && overreach !== "" && h("div", "notice warn", h("strong", "", overreach)),
    doubts.map((doubt, n) => doubtNotice(doubt, boxes[n])),
    changing.map(releaseNotice),
    dropping.map(droppedNotice),
    columns.map((sentence) => h("div", "notice warn", h("strong", "", sentence))),
    isEmpty && empty("There is nothing to restore", advice),
    tables.length > 0 && table(["Table", "Rows that the restore would touch"], lines),
    schema.length > 0 && h("pre", "", schema.join(";\n")),
    h("footer", "", "A restore is one new write, so history stays whole and it can be undone."),
    dialog,
  );
  const listed = tables.filter((changed) => changed.rows.length > 0);
  const links = { at: current.moment, more: !more && here({ more: 1 }) };
  const caption = "Cell by cell, from what is there now to what the restore will write.";
  return [
    summary,
    listed.length > 0 && h("div", "toolbar hint", caption),
    ...listed.map((changed) => tableCard(changed, links)),
  ];
}

/**
 * The undoing of a restore goes back to just before it, and so takes whatever was written after it too.
 * @type {(then: {lsn: number}, current: {lsn: number}, request: ReturnType<typeof choices>) => string}
 */
function laterWrites(then, current, { table }) {
  const undone = Number(params().undoes);
  if (undone !== then.lsn + 1 || current.lsn <= undone) return "";
  const where = table ? ` to ${table.join(", ")}` : "";
  return `There have been writes since the restore in record ${undone}. This undoes all later writes${where} too, so check the rows first.`;
}

function forget() {
  done = undefined;
}

/** @param {ReturnType<typeof choices>} request */
function scope({ table, only_deleted: onlyDeleted }) {
  return `Every ${onlyDeleted ? "deletion" : "change"}${table ? ` in ${table.join(", ")}` : ""}`;
}

/**
 * What an empty preview shows, which is nothing about the rows that its filters pass over.
 * @param {ReturnType<typeof choices>} request
 */
function likeness({ table, only_deleted: onlyDeleted }) {
  if (onlyDeleted)
    return `No row${table ? ` of ${table.join(", ")}` : ""} has been deleted since then`;
  return `${table?.join(", ") ?? "It"} holds the same rows now as it did then`;
}

/** @param {{left_out?: number}[]} tables */
function except(tables) {
  const rows = tables.reduce((sum, table) => sum + (table.left_out ?? 0), 0);
  return rows > 0 ? `, except for ${count(rows, "row")} that can't be put back` : "";
}

/** @param {{table: string}[]} tables */
function filters(tables) {
  const { deleted = "" } = params();
  const picked = choices().table ?? [];
  const current = tables.map(({ table }) => table).filter((name) => !name.endsWith(DROPPED));
  const names = new Set([...current, ...picked]);
  const which = [["", "All tables"], ...[...names].map((name) => [name, `Only ${name}`])];
  const chosen = picked.join(", ");
  if (picked.length > 1) which.push([chosen, `Only ${chosen}`]);
  const kinds = [
    ["", "Undo every change"],
    ["1", "Only bring back deleted rows"],
  ];
  return [
    select("Tables to restore", which, chosen, (name) => go(here(picking(name ? [name] : [])))),
    select("Changes to undo", kinds, deleted, (deleted) => go(here({ deleted }))),
  ];
}

/** A release that loses values, or mixes them up, is never applied, nor left out, unasked. */
function decision(/** @type {Release} */ { version, loses, differs, left_out: isLeftOut }) {
  if (isLeftOut) return "without";
  return !(loses || differs) || choices().with_releases.includes(version) ? "with" : "";
}

/** @type {(doubt: Doubt, box: HTMLInputElement | undefined) => HTMLElement} */
function doubtNotice({ name, table, reason }, box) {
  const { table: picked, only_deleted: onlyDeleted } = choices();
  const mayAdd = name.startsWith("follows:") && !onlyDeleted && picked && !picked.includes(table);
  return h(
    "div",
    "notice warn",
    h("strong", "", `This restore may leave ${table} wrong`),
    h("span", "", `${reason}.`),
    h("span", "spacer"),
    mayAdd && linkButton(`Restore ${table} too`, here(picking([...picked, table]))),
    h("label", "", box, ` Accept ${name}`),
  );
}

/** @param {Release} release */
function droppedNotice({ version, dropped }) {
  return h(
    "div",
    "notice warn",
    h("strong", "", `Release v${version} dropped ${dropped.join(", ")}`),
    h(
      "span",
      "",
      "The newest version doesn't get those values back. Export this moment to read them.",
    ),
  );
}

/** @param {Release} release */
function releaseNotice(release) {
  const { version, loses, differs, tables } = release;
  const choose = (/** @type {string} */ choice) => {
    const edit = (/** @type {string} */ key, /** @type {number[]} */ versions) =>
      [...versions.filter((it) => it !== version), ...(choice === key ? [version] : [])].join();
    const { with_releases: kept, without_releases: without } = choices();
    go(here({ with: edit("with", kept), without: edit("without", without) }));
  };
  const options = [
    ...(decision(release) ? [] : [["", "Choose…"]]),
    ["with", "Apply its changes to rows"],
    ["without", "Leave out its changes to rows"],
  ];
  const change = differs ? "may give these rows each other's values" : "changes these rows";
  const effect = loses ? "overwrites or deletes some of these rows" : change;
  const sentence = release.left_out
    ? `What release v${version} did to rows is left out`
    : `Release v${version} ${effect} on their way back`;
  return h(
    "div",
    `notice ${loses || differs ? "warn" : "upgrade"}`,
    h("strong", "", sentence),
    tables.map((counts) => h("span", "chips", counts.table, countBadges(counts))),
    h("span", "spacer"),
    select(`Release v${version}`, options, decision(release), choose),
  );
}

/**
 * @param {string} name
 * @param {string} then
 * @param {ReturnType<typeof choices> & {at: string}} request
 */
function outcomeOf(name, then, request) {
  return (/** @type {NonNullable<typeof done>} */ { lsn, wasCancelled, schema, tables = [] }) => {
    const before = `r${lsn - 1}${whose(request.at)}`;
    // Tables that the restore left alone are left alone by its undoing.
    const written = tables.filter((it) => it.inserted + it.updated + it.deleted > 0);
    const names = written.map((it) => it.table).filter((name) => !name.endsWith(DROPPED));
    const covered = request.table && !request.only_deleted ? request.table : names;
    const isWhole = !request.table && !request.only_deleted;
    const undo = { at: before, tab: "restore", undoes: lsn, ...picking(isWhole ? [] : covered) };
    // Only a restore of everything drops a table, and that would take other tables' newer rows too.
    const does = (/** @type {RegExp} */ what) => schema.some((sql) => what.test(sql));
    const isMade = does(/^CREATE (VIRTUAL )?TABLE/i) && !does(/^DROP TABLE/i);
    const canUndo = isWhole || (covered.length > 0 && !isMade);
    const late = wasCancelled ? "It was too late to cancel. " : "";
    return h(
      "div",
      { className: `notice ${wasCancelled || except(tables) ? "warn" : "good"}`, role: "status" },
      h(
        "strong",
        "sentence",
        `${late}${scope(request)} since ${then} was undone, by record ${lsn}${except(tables)}.`,
      ),
      linkButton("See it now", databaseLink(name)),
      !canUndo && isMade && h("span", "hint", "To undo this, drop the table again."),
      canUndo && linkButton("Preview undoing this", databaseLink(name, undo)),
    );
  };
}
