// A database's log up to the chosen moment, newest first, with what each record did.

import { h } from "../../dom.js";
import { describeMoment, instant } from "../../format.js";
import { row, table } from "../../grid.js";
import { here } from "../../navigation.js";
import { toText } from "../../values.js";
import { badge, card, linkButton } from "../../widgets.js";
import { countBadges } from "./changes.js";
import { describeRecord } from "./timeline.js";

/** @import {Value} from "../../values.js" */

const SENTENCES_SHOWN = 4;

/** @param {import("./page.js").Page} page */
export async function activity({ past: { records, state }, log: { restores, to: latest } }) {
  const line = (/** @type {any} */ record, /** @type {number} */ n) => {
    const { kind, time, moment, lsn, snapshot, schema, tables } = record;
    const against = records[n - 1]?.moment;
    const href = here({ tab: "changes", at: moment, against, table: null });
    const restore = restores?.find((/** @type {{lsn: number}} */ one) => one.lsn === lsn);
    const differs = schema.length + tables.length > 0;
    return row([
      h("a", { href: here({ tab: null, at: moment }) }, instant(time, true)),
      `r${lsn}`,
      h("div", "effects", restore && restored(restore), effects(record)),
      kind === "write" && record.writer_version > 0 && !restore && `v${record.writer_version}`,
      String(snapshot),
      against && differs && h("a", { href, className: "row-link" }, "What changed"),
    ]);
  };
  const [oldest] = records;
  const hasOlder = oldest?.lsn > 1 && records.length > 1;
  const unmarked = "The audit trail isn't answering, so restores look like any other write.";
  // The oldest has nothing here to be compared with, so it opens the next page.
  const lines = records.map(line).slice(hasOlder ? 1 : 0);
  return card(
    null,
    !restores && h("div", "notice warn", unmarked),
    state.lsn < latest.lsn &&
      h(
        "div",
        "toolbar hint",
        h("span", "", "There are newer records than this moment's."),
        h("span", "spacer"),
        linkButton("Show the newest", here({ at: null })),
      ),
    table(["Time", "Record", "What happened", "Client", "Snapshot", ""], lines.reverse()),
    hasOlder &&
      h("footer", "", h("span", "spacer"), linkButton("Older", here({ at: oldest.moment }))),
  );
}

/** @param {import("./log.js").Restore} restore */
function restored({ who, at, undid }) {
  const what = undid
    ? [`to undo the upgrade to v${undid}`]
    : ["to ", h("a", { href: here({ tab: null, at }) }, describeMoment(at))];
  return h("div", "chips", badge("Restore", "restore"), h("span", "", what, `, by ${who}`));
}

/** @param {{kind: string, schema: string[], tables: any[]}} record */
function effects(record) {
  const { kind, schema, tables } = record;
  const more = schema.length - SENTENCES_SHOWN;
  const sentences = [...schema.slice(0, SENTENCES_SHOWN), ...(more > 0 ? [`${more} more`] : [])];
  const isQuiet = kind === "write" && !schema.length && !tables.length;
  return [
    (kind !== "write" || schema.length > 0) &&
      h(
        "div",
        "chips",
        badge(kind === "write" ? "Schema" : describeRecord(record), kind),
        sentences.join(". "),
      ),
    ...tables.map(rows),
    isQuiet && h("span", "hint", "Changed no rows"),
  ];
}

/** @param {any} touched */
function rows(touched) {
  /** @type {{table: string, key_columns: string[], keys: Value[][]}} */
  const { table, key_columns: names, keys } = touched;
  const spell = (/** @type {string[]} */ parts) =>
    parts.length > 1 ? `(${parts.join(", ")})` : parts[0];
  const isAll = keys.length === touched.inserted + touched.updated + touched.deleted;
  const which = `${spell(names)} = ${keys.map((key) => spell(key.map(toText))).join(", ")}`;
  return h(
    "div",
    "chips",
    h("strong", "", table),
    countBadges(touched),
    isAll && h("span", "hint value", which),
  );
}
