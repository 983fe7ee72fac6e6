// Drizzle's query builder on top of a synced database.

import type { DrizzleConfig } from "drizzle-orm";
import { type SqliteRemoteDatabase, drizzle as proxy } from "drizzle-orm/sqlite-proxy";
import type { SyncedDatabase } from "./database.js";
import type { Executor, Parameter } from "./transaction.js";

/** Each of its transactions and batches is one transaction of `db`. */
export function drizzle<Schema extends Record<string, unknown> = Record<string, never>>(
  db: SyncedDatabase,
  config?: DrizzleConfig<Schema>,
): SqliteRemoteDatabase<Schema> {
  const orm = proxy(
    (sql, params, method) => query(db, sql, params, method),
    (batch) =>
      db.transaction(async (tx) => {
        const results = [];
        for (const it of batch) results.push(await query(tx, it.sql, it.params, it.method));
        return results;
      }),
    config,
  );
  // Drizzle's own would send BEGIN on the shared connection, and take in other callers' statements.
  orm.transaction = (work) =>
    db.transaction((tx) => {
      const within = async (sql: string, params: Parameter[], method: string) =>
        /^(begin|commit|rollback)\s*$/.test(sql) ? { rows: [] } : query(tx, sql, params, method);
      // Drizzle reads all of its options only from the third argument.
      return proxy(within, undefined, config).transaction(work);
    });
  return orm;
}

async function query(executor: Executor, sql: string, params: Parameter[], method: string) {
  const { rows } = await executor.executeRaw(sql, params);
  return { rows: method === "get" ? rows[0] : rows };
}
