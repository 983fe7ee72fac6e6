import type { Driver, Value } from "../driver.js";
import { type Connection, type Prepared, byNumber, nodeDriver } from "./node.js";

interface Statement {
  setReadBigInts(on: boolean): unknown;
  setReturnArrays(on: boolean): unknown;
  columns(): { name: string }[];
  all(...params: unknown[]): unknown[];
}

interface Database extends Connection {
  prepare(sql: string): Statement;
}

/** The driver for a `DatabaseSync` of node:sqlite, in Node 22.16 or later. */
export function nodeSqlite(db: Database): Driver {
  const prepare = (sql: string): Prepared => {
    const [statement, bound] = [db.prepare(sql), byNumber(sql, "?")];
    statement.setReadBigInts(true);
    statement.setReturnArrays(true);
    return (params) => {
      const rows = statement.all(...bound(params)) as Value[][];
      return { columns: statement.columns().map((it) => it.name), rows };
    };
  };
  return nodeDriver(db, prepare, nodeSqlite);
}
