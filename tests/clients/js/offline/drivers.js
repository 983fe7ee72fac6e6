// A connection of each SQLite library that the package has a driver for.

import initWasm from "@sqlite.org/sqlite-wasm";
import Database from "better-sqlite3";
import { betterSqlite3, expoSqlite, nodeSqlite, opSqlite, wasm } from "./packed.js";

/** @import { Driver, Value } from "../../../../clients/sync/src/index.js" */

const sqlite3 = await initWasm();
const builtIn = await import(`node:${"sqlite"}`).catch(() => null);

/**
 * Stands in for a library of React Native, with the faults that their source shows: it rounds large
 * integers that it reads, cuts text at a NUL, and gives a blob as an ArrayBuffer.
 * @param {string} path
 * @param {(number: number) => Value} bind
 */
function native(path, bind) {
  const db = betterSqlite3(new Database(path));
  const read = (/** @type {Value} */ it) => {
    if (it instanceof Uint8Array) return new Uint8Array(it).buffer;
    return typeof it === "bigint" ? Number(it) : typeof it === "string" ? it.split("\0")[0] : it;
  };
  /** @type {(sql: string, params: Value[]) => Promise<{rawRows: unknown[], columnNames: string[]}>} */
  const executeRaw = async (sql, params) => {
    const bound = params.map((it) => (typeof it === "number" ? bind(it) : it));
    const { columns, rows } = await db.all(sql, bound);
    return { rawRows: rows.map((row) => row.map(read)), columnNames: columns };
  };
  return { execute: db.exec, executeRaw, close: db.close };
}

/** @type {(path: string) => Driver} */
function expoStandIn(path) {
  const clamp = (/** @type {number} */ it) => Math.max(Math.min(it, 2 ** 62), -(2 ** 62));
  const db = native(path, (it) => (Number.isInteger(it) ? BigInt(clamp(it)) : it));
  return expoSqlite({
    execAsync: async (sql) => void (await db.execute(sql)),
    closeAsync: async () => void (await db.close()),
    async prepareAsync(sql) {
      let names = [""];
      return {
        async executeForRawResultAsync(params) {
          const { rawRows, columnNames } = await db.executeRaw(sql, params);
          names = columnNames;
          return { getAllAsync: async () => rawRows };
        },
        getColumnNamesAsync: async () => names,
        finalizeAsync: async () => {},
      };
    },
  });
}

/** @type {Record<string, (path: string) => Driver>} */
export const DRIVERS = {
  "better-sqlite3": (path) => betterSqlite3(new Database(path)),
  // Its files are in memory, so other libraries can't open them.
  wasm: (path) => wasm(sqlite3, new sqlite3.oo1.DB(path.replaceAll("/", "-"), "c")),
  "a stand-in for expo-sqlite": expoStandIn,
  "a stand-in for op-sqlite": (path) => opSqlite(native(path, (it) => it)),
  ...(builtIn && { "node:sqlite": (path) => nodeSqlite(new builtIn.DatabaseSync(path)) }),
};

/** The one that tests use unless they name another. */
export const DRIVER = process.env.TIDEWATER_DRIVER ?? "better-sqlite3";
