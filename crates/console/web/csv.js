// Saves rows for a spreadsheet, which must never take stored text for a formula.

import { h, saveFile } from "./dom.js";
import { toText } from "./values.js";
import { action, popUp } from "./widgets.js";

/** @import {Value} from "./values.js" */

const FORMULA = /^[\t\r\n]|^\s*[=+\-@＝＋－＠]/;
const GUARDED =
  "Some text starts with a sign such as + or =, which a spreadsheet would run as a formula. The file has a ' before it.";

/** @param {Value} value */
function field(value) {
  if (typeof value !== "string") return value === null ? "" : toText(value);
  return `"${FORMULA.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}

/**
 * @param {string} name
 * @param {() => Promise<{columns: string[], rows: Value[][]}>} load
 */
export function csvButton(name, load) {
  const holder = action("Download CSV", async () => {
    const { columns, rows } = await load();
    const all = [columns, ...rows];
    // Readers skip a blank line, so a row that is one NULL is written as empty text.
    const lines = all.map((row) => `${row.map(field).join(",") || '""'}\r\n`);
    // Excel needs the byte-order mark to read UTF-8.
    saveFile(`${name}.csv`, new Blob(["\uFEFF", ...lines], { type: "text/csv" }));
    if (all.some((row) => row.some((it) => typeof it === "string" && FORMULA.test(it)))) {
      popUp(holder, h("div", { className: "notice warn", role: "status" }, GUARDED));
    }
  });
  return holder;
}
