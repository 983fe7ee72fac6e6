// Matches an old file's tables with the synced ones, and compares their rows.

import { toDriver, toValue, valueSql } from "../cells.js";
import type { Value } from "../driver.js";
import { type LocalSchema, type LocalTable, nameOf } from "../file.js";
import type { Cell, Cells } from "../protocol.js";
import { whereKey } from "../rows.js";
import { quote } from "../sql.js";
import type { OldTable } from "./turso.js";

/** Either of the two files. */
export interface Source {
  rows<Row = Value[]>(sql: string, ...params: Value[]): Promise<Row[]>;
}

/** The synced table that starts with the old table's columns, in the same order. */
export function matchOf(schema: LocalSchema, old: OldTable): LocalTable | undefined {
  const table = schema.tables.find((it) => it.name === old.name);
  const columns = table?.columns.filter((it) => it.id !== 0) ?? [];
  return old.columns.every((name, n) => columns[n]?.name === name) ? table : undefined;
}

/** Null if no row has the key, or else whether that row has these values. */
export async function rowHas(
  source: Source,
  table: LocalTable,
  key: Cell[],
  cells: Cells,
): Promise<boolean | null> {
  const tests = Object.keys(cells).map(
    (id, n) =>
      `${quote(nameOf(table, id))} IS ${valueSql(`?${key.length + n + 1}`)} COLLATE BINARY`,
  );
  const [row] = await source.rows(
    `SELECT ${["1", ...tests]} FROM ${quote(table.name)} WHERE ${whereKey(table)}`,
    ...[...key, ...Object.values(cells)].map(toDriver),
  );
  return row ? row.every(Boolean) : null;
}

export function named(names: string[], cells: Cell[]): Record<string, Value> {
  return Object.fromEntries(cells.map((cell, n) => [names[n] ?? `column ${n + 1}`, toValue(cell)]));
}
