// SQL that converts a retyped column's value, which the file keeps as it was written.

import type { SyncError } from "./errors.js";
import type { Retyped } from "./protocol.js";
import { notOffline, quote } from "./sql.js";

/** SQL for the value as its type would store it. It has no affinity and no collation. */
export function valueAs(type: Retyped["type"], name: string): string {
  const number = `CAST(${name} AS NUMERIC)`;
  const exact = `CAST(${number} AS ${type === "REAL" ? "REAL" : "INTEGER"})`;
  return type === "TEXT"
    ? `CASE WHEN typeof(${name}) IN ('integer', 'real') THEN CAST(${name} AS TEXT) ELSE ${name} END`
    : `CASE WHEN ${number} <> +${name} THEN ${name} WHEN ${number} = ${exact} THEN ${exact} ELSE ${number} END`;
}

/**
 * A subquery has the affinity of its last SELECT, so it also converts what it is compared with. Where that
 * `meetsItsLike`, it is left out, and an index can serve.
 */
export function conversion(
  { type, collation }: Retyped,
  name: string,
  meetsItsLike = false,
): string {
  const value = valueAs(type, name);
  const typed = `(${meetsItsLike ? value : `SELECT ${value} UNION ALL SELECT CAST(0 AS ${type}) LIMIT 1`})`;
  return /^binary$/i.test(collation) ? typed : `(${typed} COLLATE ${quote(collation)})`;
}

/** For a statement that could not be made to answer as at the home. */
export function unconvertible(what: string, remedy: string): SyncError {
  return notOffline(
    `a release has retyped a column, which a synced file can't compare in ${what}: ${remedy}`,
  );
}
