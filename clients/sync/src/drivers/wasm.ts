import { type Driver, type Value, narrow, widen } from "../driver.js";

interface Statement {
  pointer?: number;
  columnCount: number;
  parameterCount: number;
  bind(index: number, value: Value): unknown;
  step(): boolean;
  get(index: number): unknown;
  getBlob(index: number): Uint8Array | null;
  getColumnNames(): string[];
  finalize(): unknown;
}

interface Database {
  exec(sql: string): unknown;
  prepare(sql: string): Statement;
  close(): unknown;
}

interface Sqlite3 {
  capi: {
    sqlite3_bind_double(statement: number, index: number, value: number): number;
    sqlite3_column_type(statement: number, index: number): number;
  };
}

const SQLITE_TEXT = 3;

/** The driver for a database of `@sqlite.org/sqlite-wasm`, such as an `oo1.OpfsDb`. */
export function wasm(sqlite3: Sqlite3, db: Database): Driver {
  // The library's own decoder would drop a byte order mark at the start of a text.
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  const read = (statement: Statement, n: number) =>
    sqlite3.capi.sqlite3_column_type(statement.pointer!, n) === SQLITE_TEXT
      ? decoder.decode(statement.getBlob(n) ?? undefined)
      : narrow(statement.get(n) as Value);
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
        while (statement.step())
          rows.push(Array.from({ length: statement.columnCount }, (_, n) => read(statement, n)));
        return { columns: statement.columnCount ? statement.getColumnNames() : [], rows };
      } finally {
        statement.finalize();
      }
    },
    close: async () => db.close(),
  };
}
