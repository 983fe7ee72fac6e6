// Turns what the triggers have logged into operations to push, and into operations that undo them.

import { fromDriver, isEqual, isSame, readSql } from "./cells.js";
import type { Value } from "./driver.js";
import { SyncError } from "./errors.js";
import { type File, type LocalSchema, tableOf } from "./file.js";
import { type Cells, MAX_ROW_BYTES, type Op } from "./protocol.js";
import type { Event } from "./triggers.js";

/** The log is read into memory, with the old values that a push doesn't need. */
const MAX_LOG_BYTES = 64 << 20;
const MAX_LOG_CELLS = 4_000_000;

interface Change {
  op: Op["op"];
  table: number;
  old: Cells;
  now: Cells;
  /** The changes of one row, and the deletes that it caused, have the same number. */
  start: number;
}

export function tooLarge(): SyncError {
  return new SyncError("TOO_LARGE", "this transaction is too large to push: split it");
}

/** Throws if the log is too large to read, or has a row that the home would refuse. */
export async function checkLogSize(file: File): Promise<void> {
  const size = (x: string) => `coalesce(length(CAST(${x} AS BLOB)), 0)`;
  const [[cells, bytes]] = await file.rows<number[]>(
    `SELECT count(*), total(${size("old")} + ${size("new")}) FROM _tidewater_log`,
  );
  if (cells > MAX_LOG_CELLS || bytes > MAX_LOG_BYTES) throw tooLarge();
  if (bytes <= MAX_ROW_BYTES) return;
  const largest =
    await file.value<number>(`SELECT max(bytes) FROM (SELECT total(bytes) AS bytes FROM
    (SELECT ${size("new")} AS bytes, sum(event = 'start') OVER (ORDER BY n) AS start
     FROM _tidewater_log) GROUP BY start)`);
  if (largest > MAX_ROW_BYTES) throw new SyncError("TOO_LARGE", "a row may have at most 8 MiB");
}

/** Empties the log, stores how to undo what it had, and returns that as operations. */
export async function takeLog(file: File, schema: LocalSchema): Promise<Op[]> {
  const changes = await readLog(file);
  if (!changes.length) return [];
  const undo = changes.map((it) => opOf(schema, inverse(it)));
  await file.rows("INSERT INTO _tidewater_undo(ops) VALUES (?)", JSON.stringify(undo));
  await file.rows("DELETE FROM _tidewater_log");
  return withoutReplaces(schema, changes).map((it) => opOf(schema, it));
}

async function readLog(file: File): Promise<Change[]> {
  const log = await file.rows<[Event, number, number, Value, Value]>(
    `SELECT event, tbl, col, ${readSql("old")}, ${readSql("new")} FROM _tidewater_log ORDER BY n`,
  );
  const changes: Change[] = [];
  let start = 0;
  for (const [event, table, column, old, now] of log) {
    if (event === "start") {
      start++;
      continue;
    }
    const op = event === "key" || event === "set" ? "update" : event;
    let change = changes[changes.length - 1];
    const goesOn = change?.start === start && change.op === op && change.table === table;
    // Deletes have no `start` of their own, so a column that comes again begins the next one.
    if (!goesOn || column in change.old) {
      change = { op, table, old: {}, now: {}, start };
      changes.push(change);
    }
    change.old[column] = fromDriver(old);
    change.now[column] = fromDriver(now);
  }
  return changes;
}

/**
 * Makes a REPLACE of a row's own key an update of all its columns. The home then keeps the row's
 * children, and the columns that later versions have added.
 */
function withoutReplaces(schema: LocalSchema, changes: Change[]): Change[] {
  const kept: Change[] = [];
  for (let change of changes) {
    const { key, collations } = tableOf(schema, change.table);
    const isOwn = (other: Change) =>
      key.every((it, n) => isEqual(other.old[it], change.now[it], collations[n]));
    for (let n = kept.length - 1; change.op === "insert" && kept[n]?.start === change.start; n--) {
      if (isOwn(kept[n])) change = { ...change, op: "update", old: kept.splice(n, 1)[0].old };
    }
    kept.push(change);
  }
  return kept;
}

function inverse(change: Change): Change {
  const op = ({ insert: "delete", update: "update", delete: "insert" } as const)[change.op];
  return { ...change, op, old: change.now, now: change.old };
}

function opOf(schema: LocalSchema, { op, table, old, now }: Change): Op {
  if (op === "insert") return { op, table, set: now };
  const columns = tableOf(schema, table).key;
  const key = columns.map((it) => old[it]);
  if (op === "delete") return { op, table, key };
  const set = { ...now };
  for (const column of columns) if (isSame(old[column], now[column])) delete set[column];
  // An update that only assigns the key to itself must still meet its row.
  return { op, table, key, set: Object.keys(set).length ? set : now };
}
