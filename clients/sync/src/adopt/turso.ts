// Reads a copy of a file of Turso's sync client, and finds the transactions that it hasn't pushed.
//
// The client logs each changed row in `turso_cdc`. Each pull begins a new generation, which empties
// the log and replays the unpushed changes into it, as one transaction and under new numbers.

import { fromDriver, fromHex, isSame, readSql } from "../cells.js";
import type { Driver, TursoFile, Value } from "../driver.js";
import { SyncError } from "../errors.js";
import type { Cell } from "../protocol.js";
import { CLASH_NOTES, Notes } from "./notes.js";
import { readRecord } from "./record.js";

/** The last change that the home applied from the file. */
export type Cursor = { pull_gen: number; change_id: number } | null;

export interface Logged {
  op: "insert" | "update" | "delete";
  table: string;
  rowid: Cell;
  /** Empty for an insert, and for an update whose earlier values are unknown. */
  before: Cell[];
  /** Empty for a delete. */
  after: Cell[];
  /** The places of the columns that an update assigned to, if the client recorded them. */
  assigned?: number[];
  /** Whether a pull made this record, which then has the pulled row in place of the app's. */
  isReplayed: boolean;
  /** The notes that stand just before it. */
  notes: Cell[][];
}

export interface OldTransaction {
  /** The number of its last change. */
  id: number;
  changes: Logged[];
  notes: Notes;
  /** Whether the home may have applied some of it under another number. */
  mayBeApplied: boolean;
}

export interface OldTable {
  name: string;
  columns: string[];
  /** The place of its `INTEGER PRIMARY KEY`, or -1. */
  rowidAt: number;
}

const OPS = { 1: "insert", 0: "update", [-1]: "delete" } as Record<number, Logged["op"]>;
const COMMIT = 2;
const PULL_NOTES = "turso_tw_sync_pulls";
/** What Turso's client and earlier releases of Tidewater put in a file for themselves. */
export const INTERNAL = /^(turso_(cdc|sync_|tw_sync_)|__turso_internal|sqlite_(?!schema$))/i;

export class OldFile {
  readonly client: string;
  private readonly copy: Driver;
  /** The end of the last push to which the file got a reply. */
  private readonly confirmed: NonNullable<Cursor>;

  constructor({ copy, info }: TursoFile) {
    this.copy = copy;
    this.client = /"client_unique_id"\s*:\s*"([^"]+)"/.exec(info)?.[1] ?? "";
    const hint = (name: string) =>
      Number(new RegExp(`"last_pushed_${name}_hint"\\s*:\\s*(\\d+)`).exec(info)?.[1] ?? 0);
    this.confirmed = { pull_gen: hint("pull_gen"), change_id: hint("change_id") };
    if (!this.client) {
      throw new SyncError("FOREIGN_FILE", "this is not the -info file of Turso's sync client");
    }
  }

  async rows<Row = Value[]>(sql: string, ...params: Value[]): Promise<Row[]> {
    return (await this.copy.all(sql, params)).rows as Row[];
  }

  async tables(): Promise<OldTable[]> {
    const sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage ORDER BY name";
    const tables = [];
    for (const [name] of await this.rows<string[]>(sql)) {
      if (INTERNAL.test(name)) continue;
      const info = "SELECT name, pk, upper(type) FROM pragma_table_info(?)";
      const columns = await this.rows<[string, number, string]>(info, name);
      const key = columns.filter(([, pk]) => pk);
      const rowidAt = key.length === 1 && key[0][2] === "INTEGER" ? columns.indexOf(key[0]) : -1;
      tables.push({ name, columns: columns.map(([column]) => column), rowidAt });
    }
    return tables;
  }

  /** The schema version of its last pull, which only files that Tidewater 0.4.1 served record. */
  async version(): Promise<number | undefined> {
    if (!(await this.has("turso_cdc"))) return undefined;
    const sql = `SELECT hex(after) FROM turso_cdc WHERE change_id = 0 AND table_name = ?`;
    const [note] = await this.rows<string[]>(sql, "turso_tw_sync_origin");
    return note ? (JSON.parse(String(readRecord(fromHex(note[0]))[0])).version ?? 0) : undefined;
  }

  /** Its generation, and the last change that the pull which began that has replayed. */
  async generation(): Promise<[number, number]> {
    if (!(await this.has("turso_sync_last_change_id"))) return [0, 0];
    const sql = "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
    return (await this.rows<[number, number]>(sql, this.client))[0] ?? [0, 0];
  }

  /** It leaves out only what both the home and the file have recorded as pushed. */
  async unpushed(home: Cursor): Promise<OldTransaction[]> {
    if (!(await this.has("turso_cdc"))) return [];
    const [generation, replayEnd] = await this.generation();
    const placeOf = (it: Cursor) => (it?.pull_gen === generation ? it.change_id : 0);
    const [applied, confirmed] = [placeOf(home), placeOf(this.confirmed)];
    const log = await this.rows<[number, number, string, Value, string, string, string]>(
      `SELECT change_id, change_type, table_name, ${readSql("id")},
         hex(before), hex(after), hex(updates)
       FROM turso_cdc WHERE change_id > ? ORDER BY change_id`,
      Math.min(applied, confirmed),
    );
    // A file that is behind the home's cursor has lost a reply, or else it was put back from a backup
    // and has given the same numbers to other changes.
    let doubtfulUpTo = applied > confirmed ? Math.max(applied, replayEnd) : 0;
    if (home && home.pull_gen > generation) doubtfulUpTo = Infinity;
    const mayHaveLandedLate = home && home.pull_gen < generation;
    if (mayHaveLandedLate && !(await this.has(PULL_NOTES))) doubtfulUpTo = replayEnd;

    const groups: (Omit<OldTransaction, "mayBeApplied"> & { first: number })[] = [];
    const images = new Map<string, Cell[]>();
    let [isOpen, notes] = [false, new Notes()];
    for (const [id, type, table, rowid, ...records] of log) {
      if (type === COMMIT) {
        [isOpen, notes] = [false, new Notes()];
        continue;
      }
      const [before, after, updates] = records.map((hex) => (hex ? readRecord(fromHex(hex)) : []));
      if (table === CLASH_NOTES && OPS[type] === "insert") notes.add(after);
      if (mayHaveLandedLate && table.toLowerCase() === PULL_NOTES && after.length) {
        // If the pull's pages had an earlier cursor, it replayed a push that landed after them.
        const [began, seenGeneration, seenChange] = after;
        const sawIt = seenGeneration === home.pull_gen && seenChange === home.change_id;
        if (Number(began) > home.pull_gen && !sawIt) doubtfulUpTo = Math.max(id, replayEnd);
      }
      if (INTERNAL.test(table)) continue;
      if (table === "sqlite_schema" && INTERNAL.test(String(after[1] ?? before[1]))) continue;
      if (!isOpen) groups.push({ id, first: id, changes: [], notes });
      isOpen = true;
      const group = groups[groups.length - 1];
      group.id = id;
      // The client logs an upsert's new row in place of its old one. Only an earlier change has that.
      const row = `${rowid} ${table}`;
      const isUpsert = OPS[type] === "update" && !updates.length && isSame(before, after);
      const found = isUpsert ? images.get(row) : before;
      images.set(row, after);
      // This record has a flag for each column, and then a value for each.
      const assigned = updates.slice(0, updates.length / 2).flatMap((it, n) => (it ? [n] : []));
      group.changes.push({
        op: OPS[type],
        table,
        rowid: fromDriver(rowid),
        before: found ?? [],
        after,
        ...(updates.length > 0 && { assigned }),
        isReplayed: id <= replayEnd,
        notes: notes.takeLatest(),
      });
    }
    return groups.map(({ first, ...group }) => ({ ...group, mayBeApplied: first <= doubtfulUpTo }));
  }

  private async has(table: string): Promise<boolean> {
    return (await this.rows("SELECT 1 FROM sqlite_schema WHERE name = ?", table)).length > 0;
  }
}
