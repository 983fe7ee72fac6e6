import { type Driver, type Value, narrow, widen } from "../driver.js";

interface Statement {
  pointer?: number;
  columnCount: number;
  parameterCount: number;
  bind(index: number, value: Value): unknown;
  step(): boolean;
  get(target: never[]): unknown;
  getColumnNames(): string[];
  finalize(): unknown;
}

interface Database {
  exec(sql: string): unknown;
  prepare(sql: string): Statement;
  close(): unknown;
}

interface Sqlite3 {
  capi: { sqlite3_bind_double(statement: number, index: number, value: number): number };
}

/** The driver for a database of `@sqlite.org/sqlite-wasm`, such as an `oo1.OpfsDb`. */
export function wasm(sqlite3: Sqlite3, db: Database): Driver {
  return {
    exec: async (sql) => db.exec(sql),
    async all(sql, params) {
      const statement = db.prepare(sql);
      try {
        if (params.length !== statement.parameterCount) {
          throw new RangeError(`this statement takes ${statement.parameterCount} parameters`);
        }
        params.map(widen).forEach((value, n) => {
          // The library's own binding would turn a large REAL with no fraction into an INTEGER.
          if (typeof value !== "number") statement.bind(n + 1, value);
          else sqlite3.capi.sqlite3_bind_double(statement.pointer!, n + 1, value);
        });
        const rows = [];
        while (statement.step()) rows.push((statement.get([]) as Value[]).map(narrow));
        return { columns: statement.columnCount ? statement.getColumnNames() : [], rows };
      } finally {
        statement.finalize();
      }
    },
    close: async () => db.close(),
  };
}
