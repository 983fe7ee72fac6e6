// Puts a database back to the chosen moment. Opening the page only previews: restoring takes a click
// and a confirmation, and is refused if anyone has written since the preview.

import { get, historyPath, post } from "../../api.js";
import { h } from "../../dom.js";
import { describeMoment } from "../../format.js";
import { row, table } from "../../grid.js";
import { databaseLink, refresh } from "../../navigation.js";
import { action, card, empty, linkButton, orError } from "../../widgets.js";
import { countBadges, differences } from "./changes.js";
import { forgetTimeline } from "./timeline.js";

/** @import {Page, Past} from "./page.js" */

/**
 * The restore that was just made. It isn't in the address, so that no link can claim one.
 * @type {{name: string, at: string, undoAt: string} | undefined}
 */
let done;

/** @param {Page} page */
export async function restore({ past }) {
  const { name, at } = past;
  if (done?.name === name && done.at === at) return success(done);
  const preview = await post(historyPath(name, "restore"), { at, preview: true });
  /** @type {{current: {time: string, lsn: number}, schema: string[], tables: any[]}} */
  const { current, schema, tables } = preview;
  if (!schema.length && !tables.length) {
    const advice = "It holds the same rows now as it did then. Pick an earlier moment above.";
    return card(null, empty("There is nothing to restore", advice));
  }
  const dialog = confirmation(past, current);
  const heading = [
    h("h2", "", `Preview of a restore to ${describeMoment(at)}`),
    h("span", "spacer"),
    h("button", { className: "danger", onclick: () => dialog.showModal() }, "Restore…"),
  ];
  const lines = tables.map((counts) =>
    row([counts.table, h("span", "chips", countBadges(counts))]),
  );
  const summary = card(
    heading,
    tables.length > 0 && table(["Table", "Rows that the restore would touch"], lines),
    schema.length > 0 && h("pre", "", schema.join(";\n")),
    h("footer", "", "A restore is one new write, so history stays whole and it can be undone."),
    dialog,
  );
  const isOlder = past.state.schema_version < preview.current.schema_version;
  const caption = isOlder
    ? "From now back to then, cell by cell. The app's schema stays new: these rows go through its later migrations."
    : "From now back to then, cell by cell.";
  const cells = await orError(differences(name, current.time, at, {}));
  return [summary, h("div", "toolbar hint", caption), ...[cells].flat()];
}

/** @type {(past: Past, current: {time: string, lsn: number}) => HTMLDialogElement} */
function confirmation({ name, at }, current) {
  const apply = async () => {
    const reply = await post(historyPath(name, "restore"), { at, if_lsn: current.lsn });
    done = { name, at, undoAt: reply.current.time };
    // Waits for the lake to have the restore, so that the timeline shows it.
    await get(historyPath(name, "timeline"), { to: "now", buckets: 1, limit: 1 }).catch(() => {});
    forgetTimeline();
    refresh();
  };
  const dialog = h(
    "dialog",
    "",
    h("h2", "", `Restore ${name}?`),
    h(
      "p",
      "",
      `Every change since ${describeMoment(at)} will be undone, and its users will see that at once.`,
    ),
  );
  const cancel = h("button", { onclick: () => dialog.close(), autofocus: true }, "Cancel");
  dialog.append(
    h("div", "toolbar", h("span", "spacer"), cancel, action("Restore", apply, "danger")),
  );
  return dialog;
}

/** @param {{name: string, at: string, undoAt: string}} restored */
function success({ name, at, undoAt }) {
  done = undefined;
  return h(
    "div",
    { className: "notice good", role: "status" },
    h("strong", "", `${name} is back as it was at ${describeMoment(at)}.`),
    h("span", "spacer"),
    linkButton("See it now", databaseLink(name)),
    linkButton("Preview undoing this", databaseLink(name, { at: undoAt, tab: "restore" })),
  );
}
