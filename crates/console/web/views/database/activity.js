// A database's log up to the chosen moment, newest first.

import { h } from "../../dom.js";
import { instant } from "../../format.js";
import { row, table } from "../../grid.js";
import { here } from "../../navigation.js";
import { badge, card, linkButton } from "../../widgets.js";
import { describeRecord } from "./timeline.js";

/** @param {import("./page.js").Page} page */
export async function activity({ past: { records, at } }) {
  const line = (/** @type {any} */ record, /** @type {number} */ n) => {
    const { kind, time, lsn, snapshot } = record;
    const against = records[n - 1]?.time;
    const href = here({ tab: "changes", at: time, against });
    return row([
      h("a", { href: here({ tab: null, at: time }) }, instant(time, true)),
      kind === "write" ? describeRecord(record) : badge(describeRecord(record), kind),
      String(lsn),
      String(snapshot),
      against && ["write", "upgrade"].includes(kind) && h("a", { href }, "What changed"),
    ]);
  };
  const [oldest] = records;
  const older =
    oldest?.lsn > 1 && oldest.time !== at && linkButton("Older", here({ at: oldest.time }));
  return card(
    null,
    table(["Time", "What happened", "Record", "Snapshot", ""], records.map(line).reverse()),
    older && h("footer", "", h("span", "spacer"), older),
  );
}
