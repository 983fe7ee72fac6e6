import type { Driver } from "../driver.js";
import { type NativeValue, fromNative, toNative } from "./react-native.js";

interface Database {
  execute(sql: string): Promise<unknown>;
  executeRaw(
    sql: string,
    params: NativeValue[],
  ): Promise<{ rawRows: unknown[]; columnNames: string[] }>;
  close(): void;
}

/** The driver for a `DB` of op-sqlite 19. It has never been run on a device. */
export function opSqlite(db: Database): Driver {
  return {
    exec: (sql) => db.execute(sql),
    async all(sql, params) {
      const { rawRows, columnNames } = await db.executeRaw(sql, params.map(toNative));
      return { columns: columnNames, rows: fromNative(rawRows) };
    },
    close: async () => db.close(),
  };
}
