// Saves rows for a spreadsheet, which must never take stored text for a formula.

import { saveFile } from "./dom.js";
import { toText } from "./values.js";

/** @import {Value} from "./values.js" */

const FORMULA = /^[\t\r\n]|^\s*[=+\-@＝＋－＠]/;

/** @param {Value} value */
function field(value) {
  if (typeof value !== "string") return value === null ? "" : toText(value);
  return `"${FORMULA.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}

/**
 * @param {string} name
 * @param {{columns: string[], rows: Value[][]}} result
 */
export function saveCsv(name, { columns, rows }) {
  const lines = [columns, ...rows].map((row) => `${row.map(field).join(",")}\r\n`);
  // Excel needs the byte-order mark to read UTF-8.
  saveFile(`${name}.csv`, new Blob(["\uFEFF", ...lines], { type: "text/csv" }));
}
