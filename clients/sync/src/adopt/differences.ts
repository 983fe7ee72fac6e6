// Compares an old file with the synced one, since Turso's client doesn't log every change.

import { fromDriver, readSql } from "../cells.js";
import type { Value } from "../driver.js";
import { type LocalSchema, type LocalTable, nameOf } from "../file.js";
import { quote } from "../sql.js";
import { type Source, matchOf, named, rowHas } from "./matching.js";
import { INTERNAL, type OldFile } from "./turso.js";

export interface Differences {
  /** The SQL of each table, index, view or trigger that only the old file has in that form. */
  schema: string[];
  /** Up to 1,000 for each table. They include what others changed after the old file's last pull. */
  rows: RowDifference[];
  /** How many more rows differ. */
  moreRows: number;
}

export interface RowDifference {
  table: string;
  kind: "only-in-old-file" | "only-at-home" | "differs";
  /** The old file's row, or the home's if the old file has none. */
  row: Record<string, Value>;
}

const LISTED_ROWS = 1000;
const PAGE_ROWS = 200;

export async function differences(
  old: OldFile,
  file: Source,
  schema: LocalSchema,
): Promise<Differences> {
  const found: Differences = { schema: [], rows: [], moreRows: 0 };
  const matched = new Set<string>();
  for (const oldTable of await old.tables()) {
    const table = matchOf(schema, oldTable);
    if (!table) continue;
    matched.add(table.name);
    const columns = table.columns.filter((it) => it.id === 0 || oldTable.columns.includes(it.name));
    const shared = { ...table, columns };
    let room = LISTED_ROWS;
    const note = (kind: RowDifference["kind"], row: RowDifference["row"]) => {
      if (room-- > 0) found.rows.push({ table: table.name, kind, row });
      else found.moreRows++;
    };
    for await (const [has, row] of lookUp(shared, old, file)) {
      if (!has) note(has === null ? "only-in-old-file" : "differs", row);
    }
    for await (const [has, row] of lookUp(shared, file, old)) {
      if (has === null) note("only-at-home", row);
    }
  }

  const objects = "SELECT type, name, sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY name";
  const synced = new Set((await file.rows<string[]>(objects)).map(([, name]) => name));
  for (const [type, name, sql] of await old.rows<string[]>(objects)) {
    if (!INTERNAL.test(name) && !(type === "table" ? matched : synced).has(name)) {
      found.schema.push(sql);
    }
  }
  // A synced file doesn't carry these, so there is nothing to compare them with.
  for (const pragma of ["user_version", "application_id"]) {
    const [[value]] = await old.rows(`PRAGMA ${pragma}`);
    if (value) found.schema.push(`PRAGMA ${pragma} = ${value}`);
  }
  return found;
}

/** Gives each row of one file, with whether the other has it as `rowHas` says. */
async function* lookUp(table: LocalTable, from: Source, other: Source) {
  const names = table.columns.map((it) => it.name);
  const order = table.key.map((it) => quote(nameOf(table, it)));
  const sql = `SELECT ${names.map((it) => readSql(quote(it)))} FROM ${quote(table.name)}
    ORDER BY ${order} LIMIT ${PAGE_ROWS} OFFSET ?`;
  for (let offset = 0, page; (page = await from.rows(sql, offset)).length; offset += PAGE_ROWS) {
    for (const row of page.map((it) => it.map(fromDriver))) {
      const cells = Object.fromEntries(table.columns.map((it, n) => [it.id, row[n]]));
      const key = table.key.map((it) => cells[it]);
      yield [await rowHas(other, table, key, cells), named(names, row)] as const;
    }
  }
}
