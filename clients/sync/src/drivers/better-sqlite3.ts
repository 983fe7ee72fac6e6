import type { Driver, Value } from "../driver.js";
import { type Connection, type Prepared, byNumber, nodeDriver } from "./node.js";

interface Statement {
  reader: boolean;
  safeIntegers(on: boolean): unknown;
  raw(on: boolean): unknown;
  columns(): { name: string }[];
  all(...params: unknown[]): unknown[];
  run(...params: unknown[]): unknown;
}

interface Database extends Connection {
  prepare(sql: string): Statement;
}

/** The driver for a `Database` of better-sqlite3. */
export function betterSqlite3(db: Database): Driver {
  const prepare = (sql: string): Prepared => {
    const [statement, bound] = [db.prepare(sql), byNumber(sql, "")];
    if (!statement.reader) {
      return (params) => {
        statement.run(...bound(params));
        return { columns: [], rows: [] };
      };
    }
    statement.safeIntegers(true);
    statement.raw(true);
    return (params) => {
      const rows = statement.all(...bound(params)) as Value[][];
      return { columns: statement.columns().map((it) => it.name), rows };
    };
  };
  return nodeDriver(db, prepare, betterSqlite3);
}
