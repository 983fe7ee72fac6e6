// Reads a copy of a file of Turso's sync client, and finds the transactions that it hasn't pushed.
//
// The client logs each changed row in `turso_cdc`. Each pull begins a new generation, which empties
// the log and replays the unpushed changes into it, as one transaction and under new numbers.

import { fromDriver, fromHex, isSame, readSql } from "../cells.js";
import type { Driver, TursoFile, Value } from "../driver.js";
import { SyncError } from "../errors.js";
import type { Cell } from "../protocol.js";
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
}

export interface OldTransaction {
  /** The number of its last change. */
  id: number;
  changes: Logged[];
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

  constructor({ copy, info }: TursoFile) {
    this.copy = copy;
    this.client = /"client_unique_id"\s*:\s*"([^"]+)"/.exec(info)?.[1] ?? "";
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

  /** This goes by the home's cursor, since the file's own may be ahead of it or behind it. */
  async unpushed(home: Cursor): Promise<OldTransaction[]> {
    if (!(await this.has("turso_cdc"))) return [];
    const [generation, replayEnd] = await this.generation();
    const log = await this.rows<[number, number, string, Value, string, string]>(
      `SELECT change_id, change_type, table_name, ${readSql("id")}, hex(before), hex(after)
       FROM turso_cdc WHERE change_id > ? ORDER BY change_id`,
      home?.pull_gen === generation ? home.change_id : 0,
    );
    // A file that is behind the home's cursor was put back from a backup.
    let doubtfulUpTo = home && home.pull_gen > generation ? Infinity : 0;
    const mayHaveLandedLate = home && home.pull_gen < generation;
    if (mayHaveLandedLate && !(await this.has(PULL_NOTES))) doubtfulUpTo = replayEnd;

    const groups: { id: number; first: number; changes: Logged[] }[] = [];
    const images = new Map<string, Cell[]>();
    let isOpen = false;
    for (const [id, type, table, rowid, ...records] of log) {
      if (type === COMMIT) {
        isOpen = false;
        continue;
      }
      const [before, after] = records.map((hex) => (hex ? readRecord(fromHex(hex)) : []));
      if (mayHaveLandedLate && table.toLowerCase() === PULL_NOTES && after.length) {
        // If the pull's pages had an earlier cursor, it replayed a push that landed after them.
        const [began, seenGeneration, seenChange] = after;
        const sawIt = seenGeneration === home.pull_gen && seenChange === home.change_id;
        if (Number(began) > home.pull_gen && !sawIt) doubtfulUpTo = Math.max(id, replayEnd);
      }
      if (INTERNAL.test(table)) continue;
      if (table === "sqlite_schema" && INTERNAL.test(String(after[1] ?? before[1]))) continue;
      if (!isOpen) groups.push({ id, first: id, changes: [] });
      isOpen = true;
      const group = groups[groups.length - 1];
      group.id = id;
      // The client logs an upsert's new row in place of its old one. Only an earlier change has that.
      const row = `${rowid} ${table}`;
      const found = OPS[type] === "update" && isSame(before, after) ? images.get(row) : before;
      images.set(row, after);
      const change = { op: OPS[type], table, rowid: fromDriver(rowid) };
      group.changes.push({ ...change, before: found ?? [], after });
    }
    return groups.map(({ first, ...group }) => ({ ...group, mayBeApplied: first <= doubtfulUpTo }));
  }

  private async has(table: string): Promise<boolean> {
    return (await this.rows("SELECT 1 FROM sqlite_schema WHERE name = ?", table)).length > 0;
  }
}
