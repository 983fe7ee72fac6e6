import type { Driver } from "../driver.js";
import { type NativeValue, fromNative, toNative } from "./react-native.js";

interface Statement {
  executeForRawResultAsync(params: NativeValue[]): Promise<{ getAllAsync(): Promise<unknown[]> }>;
  getColumnNamesAsync(): Promise<string[]>;
  finalizeAsync(): Promise<void>;
}

interface Database {
  execAsync(sql: string): Promise<void>;
  prepareAsync(sql: string): Promise<Statement>;
  closeAsync(): Promise<void>;
}

/** The driver for a `SQLiteDatabase` of expo-sqlite. It has never been run on a device. */
export function expoSqlite(db: Database): Driver {
  return {
    exec: (sql) => db.execAsync(sql),
    async all(sql, params) {
      const statement = await db.prepareAsync(sql);
      try {
        const result = await statement.executeForRawResultAsync(params.map(toNative));
        const rows = fromNative(await result.getAllAsync());
        return { columns: await statement.getColumnNamesAsync(), rows };
      } finally {
        // Finalizing only repeats the error of a statement that has failed.
        await statement.finalizeAsync().catch(() => {});
      }
    },
    close: () => db.closeAsync(),
  };
}
