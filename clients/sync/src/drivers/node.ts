// What the two drivers for Node have in common.

import { copyFile, mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type Driver, type Result, type TursoFile, type Value, narrow, widen } from "../driver.js";

const CACHED_STATEMENTS = 200;

export interface Connection {
  exec(sql: string): unknown;
  close(): unknown;
}

/** A prepared statement, which reads each INTEGER as a bigint and binds each number as REAL. */
export type Prepared = (params: Value[]) => Result;

/** `wrap` makes the driver for another connection of the same library. */
export function nodeDriver<T extends Connection>(
  db: T,
  prepare: (sql: string) => Prepared,
  wrap: (db: T) => Driver,
): Driver {
  const cache = new Map<string, Prepared>();
  return {
    exec: async (sql) => db.exec(sql),
    async all(sql, params) {
      const statement = cache.get(sql) ?? prepare(sql);
      // A map keeps the order of insertion, so its first entry is the one unused for longest.
      cache.delete(sql);
      cache.set(sql, statement);
      if (cache.size > CACHED_STATEMENTS) cache.delete(cache.keys().next().value!);
      const { columns, rows } = statement(params.map(widen));
      return { columns, rows: rows.map((row) => row.map(narrow)) };
    },
    close: async () => db.close(),
    copyTursoFile: (path) =>
      copyOf(path, (copy) => wrap(Reflect.construct(db.constructor, [copy]))),
  };
}

/** Both libraries take numbered parameters, such as `?1`, as if they were named. */
export function byNumber(sql: string, prefix: string): (params: Value[]) => unknown[] {
  const code = sql.replace(/'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--[^\n]*|\/\*[^]*?\*\//g, " ");
  if (!/\?\d/.test(code)) return (params) => params;
  return (params) => [Object.fromEntries(params.map((value, n) => [prefix + (n + 1), value]))];
}

async function copyOf(path: string, open: (path: string) => Driver): Promise<TursoFile> {
  const info = await readFile(`${path}-info`, "utf8");
  const folder = await mkdtemp(join(tmpdir(), "tidewater-adopt-"));
  const remove = () => rm(folder, { recursive: true });
  try {
    const target = join(folder, "copy.db");
    await copyFile(path, target);
    await copyFile(`${path}-wal`, `${target}-wal`).catch((error) => {
      if (error.code !== "ENOENT") throw error;
    });
    const copy = open(target);
    return { info, copy: { ...copy, close: () => copy.close().finally(remove) } };
  } catch (error) {
    await remove();
    throw error;
  }
}
