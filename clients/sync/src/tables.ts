// Replaces the file's synced tables with those of a snapshot.

import { valueAs } from "./conversions.js";
import { breaksConstraint, messageOf } from "./errors.js";
import type { File, LocalSchema } from "./file.js";
import type { Schema } from "./protocol.js";
import { quote } from "./sql.js";
import { triggersOf } from "./triggers.js";

/** Drops the synced tables and views, and makes the new tables with no rows or indexes. */
export async function beginSnapshot(file: File, schema: Schema): Promise<LocalSchema> {
  const old = await file.rows<string[]>(`SELECT type, name FROM sqlite_schema
    WHERE type IN ('table', 'view') AND name NOT GLOB '_tidewater_*' AND name NOT GLOB 'sqlite_*'`);
  for (const [type, name] of old) await file.driver.exec(`DROP ${type} ${quote(name)}`);
  await file.rows("DELETE FROM _tidewater_undo");
  const tables = [];
  for (const table of schema.tables) {
    await file.driver.exec(table.sql);
    const key = await file.rows<string[]>(
      `SELECT x.name, x.coll FROM pragma_index_list(?) AS l, pragma_index_xinfo(l.name) AS x
       WHERE l.origin = 'pk' AND x.key`,
      table.name,
    );
    const collationOf = (id: number) => {
      const column = table.columns.find((it) => it.id === id);
      return key.find(([name]) => name === column?.name)?.[1] ?? "BINARY";
    };
    tables.push({ ...table, collations: table.key.map(collationOf) });
  }
  return { ...schema, tables };
}

/** Makes the indexes, triggers and views, once the rows are in place. */
export async function endSnapshot(file: File, schema: LocalSchema): Promise<void> {
  const convertedKeys = [];
  for (const table of schema.tables) {
    for (const index of table.indexes) await tryIndex(file, index);
    convertedKeys.push(...(await convertKeys(file, schema, table.name)));
    // A join on a retyped column compares its converted values, which no other index has.
    for (const [n, { source, column, type, collation }] of (schema.retyped ?? []).entries()) {
      if (source !== table.name) continue;
      const term = `(${valueAs(type, quote(column))}) COLLATE ${quote(collation)}`;
      await file.driver.exec(`CREATE INDEX _tidewater_retyped_${n} ON ${quote(source)}(${term})`);
    }
    await file.driver.exec(triggersOf(table).join(";"));
  }
  for (const view of schema.views) {
    // This SQLite may be older than the home's.
    await file.driver.exec(view.sql).catch((error) => {
      if (!/syntax error/.test(messageOf(error))) throw error;
    });
  }
  for (const [name] of await file.rows<string[]>(
    "SELECT name FROM sqlite_schema WHERE type = 'view'",
  )) {
    // A view can't be read if it uses a virtual table, since those aren't synced.
    const drop = () => file.driver.exec(`DROP VIEW ${quote(name)}`);
    await file.driver.exec(`SELECT * FROM ${quote(name)} LIMIT 0`).catch(drop);
  }
  await file.storeSchema({ ...schema, convertedKeys });
}

/** The rows may break a unique index that a later version has dropped. Returns whether it was made. */
function tryIndex(file: File, sql: string): Promise<boolean> {
  return file.driver.exec(sql).then(
    () => true,
    (error) => {
      if (breaksConstraint(error)) return false;
      throw error;
    },
  );
}

/** Makes each unique key that has a retyped column take two spellings of a value for the same. */
async function convertKeys(file: File, schema: Schema, table: string) {
  const retyped = schema.retyped?.filter((it) => it.source === table) ?? [];
  const made: NonNullable<Schema["convertedKeys"]> = [];
  if (!retyped.length) return made;
  const sql = `SELECT l.name, x.name, x.coll FROM pragma_index_list(?) AS l, pragma_index_xinfo(l.name) AS x
    WHERE l."unique" AND NOT l.partial AND x.key ORDER BY x.seqno`;
  const all = await file.rows<string[]>(sql, table);
  const typeOf = (column: string) => retyped.find((it) => it.column === column)?.type;
  for (const index of new Set(all.map(([name]) => name))) {
    const parts = all.filter(([name]) => name === index);
    const columns = parts.map(([, column]) => column);
    // An expression has no name.
    if (!columns.some(typeOf) || !columns.every(Boolean)) continue;
    const terms = parts.map(([, column, collation]) => {
      const [type, name] = [typeOf(column), quote(column)];
      return `${type ? `(${valueAs(type, name)})` : name} COLLATE ${quote(collation)}`;
    });
    const name = quote(`_tidewater_retyped_${index}`);
    if (await tryIndex(file, `CREATE UNIQUE INDEX ${name} ON ${quote(table)}(${terms})`)) {
      made.push({ table, columns });
    }
  }
  return made;
}
