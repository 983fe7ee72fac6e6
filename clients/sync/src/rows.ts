// Writes the protocol's rows and operations to the file's tables.

import { toDriver, valueSql } from "./cells.js";
import { type File, type LocalTable, nameOf } from "./file.js";
import type { Cell, Op } from "./protocol.js";
import { quote } from "./sql.js";

const PARAMETERS_PER_STATEMENT = 2000;

/** A condition for the row whose key is in the first parameters. */
export function whereKey(table: LocalTable): string {
  const equals = (column: number, n: number) =>
    `${quote(nameOf(table, column))} = ${valueSql(`?${n + 1}`)} COLLATE ${quote(table.collations[n])}`;
  return table.key.map(equals).join(" AND ");
}

/** Returns false for an update that finds no row. */
export async function applyOp(file: File, table: LocalTable, op: Op): Promise<boolean> {
  const [name, where] = [quote(table.name), whereKey(table)];
  if (op.op === "delete") {
    // The write that follows removes the row, if that is still in its way.
    if (op.displaced) return true;
    await file.driver.all(`DELETE FROM ${name} WHERE ${where}`, op.key.map(toDriver));
    return true;
  }
  const [columns, values] = [Object.keys(op.set), Object.values(op.set)];
  const onConflict = op.or_replace ? "REPLACE" : "ABORT";
  if (op.op === "insert") {
    await insertRows(file, table, columns, [values], onConflict);
    return true;
  }
  const assign = (column: string, n: number) =>
    `${quote(nameOf(table, column))} = ${valueSql(`?${op.key.length + n + 1}`)}`;
  const sql = `UPDATE OR ${onConflict} ${name} SET ${columns.map(assign)} WHERE ${where} RETURNING 1`;
  return (await file.driver.all(sql, [...op.key, ...values].map(toDriver))).rows.length > 0;
}

export async function insertRows(
  file: File,
  table: LocalTable,
  columns: (number | string)[],
  rows: Cell[][],
  onConflict: "ABORT" | "REPLACE",
): Promise<void> {
  const names = columns.map((it) => quote(nameOf(table, it)));
  const values = columns.map((_, n) => valueSql(`column${n + 1}`));
  const start = `INSERT OR ${onConflict} INTO ${quote(table.name)}(${names}) SELECT ${values}`;
  const slots = `(${columns.map(() => "?")})`;
  const step = Math.ceil(PARAMETERS_PER_STATEMENT / columns.length);
  for (let at = 0; at < rows.length; at += step) {
    const some = rows.slice(at, at + step);
    const sql = `${start} FROM (VALUES ${some.map(() => slots)})`;
    await file.driver.all(sql, some.flat().map(toDriver));
  }
}
