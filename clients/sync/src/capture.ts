// Turns what the triggers have logged into operations to push, and into operations that undo them.

import { fromDriver, isSame, readSql } from "./cells.js";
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
  /** Each insert or update of a row has a number of its own. */
  start: number;
  /** Its first row in the log. */
  n: number;
}

/** Tells which rows of the log were written by statements with `OR REPLACE`. Triggers can't see that. */
export class Policies {
  /** Each holds for the log's rows after `after`, up to the next. */
  private readonly runs: { after: number; replaces: boolean }[] = [];

  /** Call it before each statement that may write. */
  async note(file: File, replaces: boolean): Promise<void> {
    const { runs } = this;
    if (!replaces && !runs.length) return;
    const after = await file.value<number>("SELECT coalesce(max(n), 0) FROM _tidewater_log");
    // A rollback to a savepoint may have shortened the log.
    while (runs.length && runs[runs.length - 1].after >= after) runs.pop();
    if (replaces !== (runs[runs.length - 1]?.replaces ?? false)) runs.push({ after, replaces });
  }

  /** Gives a test for rows of the log, which must be asked about in rising order. */
  reader(): (n: number) => boolean {
    let next = 0;
    return (n) => {
      while (this.runs[next]?.after < n) next++;
      return this.runs[next - 1]?.replaces ?? false;
    };
  }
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
export async function takeLog(
  file: File,
  schema: LocalSchema,
  policies = new Policies(),
): Promise<Op[]> {
  const changes = await readLog(file);
  if (!changes.length) return [];
  const undo = changes.map((it) => opOf(schema, inverse(it)));
  await file.rows("INSERT INTO _tidewater_undo(ops) VALUES (?)", JSON.stringify(undo));
  await file.rows("DELETE FROM _tidewater_log");
  return withPolicies(schema, changes, policies);
}

async function readLog(file: File): Promise<Change[]> {
  const log = await file.rows<[number, Event, number, number, Value, Value]>(
    `SELECT n, event, tbl, col, ${readSql("old")}, ${readSql("new")} FROM _tidewater_log ORDER BY n`,
  );
  const changes: Change[] = [];
  let start = 0;
  for (const [n, event, table, column, old, now] of log) {
    if (event === "start") {
      start++;
      continue;
    }
    const op = event === "key" || event === "set" ? "update" : event;
    let change = changes[changes.length - 1];
    const goesOn = change?.start === start && change.op === op && change.table === table;
    // Deletes have no `start` of their own, so a column that comes again begins the next one.
    if (!goesOn || column in change.old) {
      change = { op, table, old: {}, now: {}, start, n };
      changes.push(change);
    }
    change.old[column] = fromDriver(old);
    change.now[column] = fromDriver(now);
  }
  return changes;
}

/** Has the home run a REPLACE as one, so that the same triggers and cascades follow from it. */
function withPolicies(schema: LocalSchema, changes: Change[], policies: Policies): Op[] {
  const replaces = policies.reader();
  return changes.map((change) => {
    const op = opOf(schema, change);
    if (!replaces(change.n)) return op;
    return op.op === "delete" ? { ...op, displaced: true } : { ...op, or_replace: true };
  });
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
