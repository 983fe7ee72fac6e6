// The local SQLite file: the package's own tables, and transactions on it.
//
// The file always holds the home's rows at one LSN, with the outbox's transactions on top.

import type { Driver, Value } from "./driver.js";
import { SyncError } from "./errors.js";
import type { Schema, Table } from "./protocol.js";
import { Queue } from "./queue.js";

/** What the triggers do with a write. Other connections only ever see `Refuse`. */
export const Mode = { Refuse: 0, Capture: 1, Pass: 2 } as const;
export type Mode = (typeof Mode)[keyof typeof Mode];

export interface LocalTable extends Table {
  /** The collation of each of the key's columns, which may differ from the column's own. */
  collations: string[];
}

export interface LocalSchema extends Schema {
  tables: LocalTable[];
}

const FORMAT = 1;
const TRANSACTION_PATIENCE_MS = 30_000;

const OWN_TABLES = `
CREATE TABLE _tidewater_state(format INT, mode INT, database TEXT, cursor TEXT);
INSERT INTO _tidewater_state VALUES (${FORMAT}, ${Mode.Refuse}, NULL, NULL);
-- The last snapshot's schema, and the SQL of all that the file had after it.
CREATE TABLE _tidewater_schema(json TEXT, objects TEXT);
-- is_applied: a push's reply has said so. is_pulled: the pulled rows include its outcome.
-- first_id: the id under which a transaction that is being retried was rejected.
CREATE TABLE _tidewater_outbox(
  id INTEGER PRIMARY KEY AUTOINCREMENT, writer TEXT, seq INT, version INT, op_count INT, bytes INT,
  is_applied INT DEFAULT 0, is_pulled INT DEFAULT 0, names TEXT, ops TEXT, first_id INT);
CREATE TABLE _tidewater_rejected(
  id INTEGER PRIMARY KEY, writer TEXT, seq INT, version INT, code TEXT, message TEXT,
  names TEXT, ops TEXT);
-- Operations that take the outbox's transactions off the home's rows, when run last to first.
CREATE TABLE _tidewater_undo(n INTEGER PRIMARY KEY, ops TEXT);
-- What the triggers have seen. It is empty between transactions.
CREATE TABLE _tidewater_log(n INTEGER PRIMARY KEY, event TEXT, tbl INT, col INT, old, new);`;

const OBJECTS = `(SELECT group_concat(sql, ';') FROM
  (SELECT sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY name))`;

export class File {
  readonly driver: Driver;
  /** Whether an app's callback holds the file. */
  isLent = false;
  private readonly queue = new Queue();
  private isClosed = false;
  private known?: { cookie: Value; schema: LocalSchema | null; isAltered: boolean };

  private constructor(driver: Driver) {
    this.driver = driver;
  }

  static async open(driver: Driver): Promise<File> {
    const file = new File(driver);
    await file.value("SELECT unhex(''), json_error_position('')").catch((cause) => {
      throw new SyncError("OLD_SQLITE", "sync needs SQLite 3.42 or later", { cause });
    });
    await driver.exec("PRAGMA busy_timeout = 5000");
    const isNew = await file.isNew();
    // Without recursive triggers, the rows that a REPLACE deletes would not be captured.
    await driver.exec(`PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
      PRAGMA recursive_triggers = ON`);
    if (isNew) await file.atomically(async () => (await file.isNew()) && driver.exec(OWN_TABLES));
    else if (await file.lacksFirstIds()) await file.atomically(() => file.addFirstIds());
    return file;
  }

  /** Gives `job` the only use of the connection. Every other method must be called within one. */
  use<T>(job: () => Promise<T>): Promise<T> {
    const checked = async () => {
      if (this.isClosed) throw new SyncError("CLOSED", "this database has been closed");
      return job();
    };
    if (!this.isLent) return this.queue.run(checked);
    const advice =
      "a transaction has held the file for 30 s. Within one, use only its own execute()";
    return this.queue.runWithin(TRANSACTION_PATIENCE_MS, advice, checked);
  }

  async close(): Promise<void> {
    if (this.isClosed) return;
    await this.use(() => {
      this.isClosed = true;
      return this.driver.close();
    });
  }

  async rows<Row = Value[]>(sql: string, ...params: Value[]): Promise<Row[]> {
    return (await this.driver.all(sql, params)).rows as Row[];
  }

  async value<T = Value>(sql: string, ...params: Value[]): Promise<T> {
    return (await this.rows<T[]>(sql, ...params))[0]?.[0];
  }

  /** Runs `job` in one transaction. */
  write<T>(mode: Mode, job: () => Promise<T>): Promise<T> {
    return this.atomically(async () => {
      await this.setMode(mode);
      const result = await job();
      await this.setMode(Mode.Refuse);
      return result;
    });
  }

  async setMode(mode: Mode): Promise<void> {
    await this.rows("UPDATE _tidewater_state SET mode = ?", mode);
  }

  async position(): Promise<{ database?: string; cursor?: string }> {
    const sql = "SELECT database, cursor FROM _tidewater_state";
    const [[database, cursor]] = await this.rows<(string | null)[]>(sql);
    return { database: database ?? undefined, cursor: cursor ?? undefined };
  }

  /** The synced tables, or null before the first pull. */
  async schema(): Promise<LocalSchema | null> {
    const cookie = await this.value("PRAGMA schema_version");
    if (this.known?.cookie !== cookie) {
      const sql = `SELECT json, objects IS NOT ${OBJECTS} FROM _tidewater_schema`;
      const [row] = await this.rows<[string, number]>(sql);
      const schema: LocalSchema | null = row ? JSON.parse(row[0]) : null;
      if (schema?.retyped && !row[1]) schema.fields = await this.fields();
      this.known = { cookie, schema, isAltered: !!row?.[1] };
    }
    if (this.known.isAltered) {
      throw new SyncError(
        "FILE_ALTERED",
        "another connection has changed this file's schema, so writes to it could go unsynced. " +
          "Call push() and deal with rejected(), then sync a new file",
      );
    }
    return this.known.schema;
  }

  async storeSchema(schema: LocalSchema): Promise<void> {
    await this.rows("DELETE FROM _tidewater_schema");
    await this.rows(`INSERT INTO _tidewater_schema VALUES (?, ${OBJECTS})`, JSON.stringify(schema));
    this.known = undefined;
  }

  private async fields(): Promise<Schema["fields"]> {
    const sql = `SELECT s.name, x.name, x.type FROM sqlite_schema AS s, pragma_table_xinfo(s.name) AS x
      WHERE s.type IN ('table', 'view') ORDER BY s.name, x.cid`;
    const fields: NonNullable<Schema["fields"]> = Object.create(null);
    for (const [source, name, type] of await this.rows<string[]>(sql)) {
      (fields[source] ??= []).push({ name, type });
    }
    return fields;
  }

  private async atomically<T>(job: () => Promise<T>): Promise<T> {
    await this.driver.exec("BEGIN IMMEDIATE");
    const before = this.known;
    try {
      const result = await job();
      await this.driver.exec("COMMIT");
      return result;
    } catch (error) {
      this.known = before;
      // This fails if SQLite has already rolled back.
      await this.driver.exec("ROLLBACK").catch(() => {});
      throw error;
    }
  }

  /** The package's first release made files without them. */
  private async lacksFirstIds(): Promise<boolean> {
    const sql = "SELECT 1 FROM pragma_table_info('_tidewater_outbox') WHERE name = 'first_id'";
    return !(await this.value(sql));
  }

  private async addFirstIds(): Promise<void> {
    if (!(await this.lacksFirstIds())) return;
    const isSound = await this.value(`SELECT objects IS ${OBJECTS} FROM _tidewater_schema`);
    await this.driver.exec("ALTER TABLE _tidewater_outbox ADD first_id INT");
    if (isSound) await this.rows(`UPDATE _tidewater_schema SET objects = ${OBJECTS}`);
  }

  private async isNew(): Promise<boolean> {
    const names = (
      await this.rows("SELECT name FROM sqlite_schema WHERE type != 'trigger'")
    ).flat();
    if (!names.length) return true;
    if (!names.includes("_tidewater_state")) {
      throw new SyncError(
        "FOREIGN_FILE",
        "this file has tables that @tidewater/sync didn't make, so it is left as it is. Open a new " +
          "path. If this file is of Turso's client, then pass it to adopt()",
      );
    }
    if ((await this.value("SELECT format FROM _tidewater_state")) !== FORMAT) {
      throw new SyncError("FOREIGN_FILE", "this file needs a later version of @tidewater/sync");
    }
    return false;
  }
}

export function tableOf(schema: LocalSchema, id: number): LocalTable {
  const table = schema.tables.find((it) => it.id === id);
  if (!table) throw new SyncError("PROTOCOL", `the file's schema has no table with the id ${id}`);
  return table;
}

export function nameOf(table: Pick<Table, "columns">, column: number | string): string {
  return table.columns.find((it) => it.id === Number(column))!.name;
}
