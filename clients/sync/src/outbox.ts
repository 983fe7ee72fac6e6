// The outbox: local transactions, each sealed when it was written and never changed since.
//
// An entry leaves it only once the home has applied it and a pull has brought its rows, or by moving
// to the rejections. These functions run within a transaction of the file.

import { takeLog, tooLarge } from "./capture.js";
import { type Entry, VoidKeys } from "./entry.js";
import { breaksConstraint } from "./errors.js";
import { type File, type LocalSchema, Mode, tableOf } from "./file.js";
import { MAX_OPS_BYTES, MAX_PUSH_OPS, type Op, type Rejection } from "./protocol.js";
import { applyOp } from "./rows.js";

/** The name under which the home applies a transaction once. */
export interface Stamp {
  writer: string;
  seq: number;
}

/** The code of a transaction that the file has set aside by itself, without sending it. */
export const DEPENDS = "DEPENDS_ON_REJECTED";

/** `firstId` is given for a retry, which keeps that id and place if it is rejected again. */
export async function append(
  file: File,
  { writer, seq }: Stamp,
  entry: Entry,
  firstId: number | null = null,
): Promise<void> {
  if (entry.ops.length > MAX_PUSH_OPS) throw tooLarge();
  const bytes = await file.value<number>(
    `INSERT INTO _tidewater_outbox(writer, seq, version, op_count, names, ops, first_id, bytes)
     VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, length(CAST(?6 AS BLOB))) RETURNING bytes`,
    writer,
    seq,
    entry.version,
    entry.ops.length,
    JSON.stringify(entry.names),
    JSON.stringify(entry.ops),
    firstId,
  );
  if (bytes > MAX_OPS_BYTES) throw tooLarge();
}

export async function readEntry(
  file: File,
  from: "outbox" | "rejected",
  id: number,
): Promise<Entry> {
  const sql = `SELECT version, names, ops FROM _tidewater_${from} WHERE id = ?`;
  const [[version, names, ops]] = await file.rows<[number, string, string]>(sql, id);
  return { version, names: JSON.parse(names), ops: JSON.parse(ops) };
}

export async function idsWhere(file: File, condition: string): Promise<number[]> {
  const sql = `SELECT id FROM _tidewater_outbox WHERE ${condition} ORDER BY id`;
  return (await file.rows<number[]>(sql)).flat();
}

export async function dropFinished(file: File): Promise<void> {
  await file.rows("DELETE FROM _tidewater_outbox WHERE is_applied AND is_pulled");
}

/** Moves an entry to the rejections, with each later one that names a key which it made. */
export async function reject(file: File, first: number, rejection: Rejection): Promise<void> {
  const ids = await idsWhere(file, `id >= ${first}`);
  // Another connection to the file may have got the same reply.
  if (ids[0] !== first) return;
  const keys = new VoidKeys();
  const listedAs = "SELECT coalesce(first_id, id) FROM _tidewater_outbox WHERE id = ?";
  const cause = await file.value<number>(listedAs, first);
  const consequence = {
    code: DEPENDS,
    message: `it uses a key that was made by the rejected transaction ${cause}, or by one built on it`,
  };
  for (const id of ids) {
    const entry = await readEntry(file, "outbox", id);
    if (id !== first && !keys.areNamedBy(entry)) continue;
    keys.add(entry);
    const { code, message } = id === first ? rejection : consequence;
    const sql = `INSERT INTO _tidewater_rejected
      SELECT coalesce(first_id, id), writer, seq, version, ?, ?,
        names, ops FROM _tidewater_outbox WHERE id = ?`;
    await file.rows(sql, code, message, id);
    await file.rows("DELETE FROM _tidewater_outbox WHERE id = ?", id);
  }
}

/**
 * Takes the outbox's transactions off the tables, runs `change`, and puts back those that the pulled
 * rows don't include. This changes only what the app sees, and never what is pushed.
 */
export async function rebase(file: File, change: () => Promise<void>): Promise<void> {
  const before = await file.schema();
  // The home's rows may break a CHECK that a later version has dropped.
  await file.driver.exec("PRAGMA ignore_check_constraints = ON");
  try {
    if (before) await undo(file, before);
    await change();
  } finally {
    await file.driver.exec("PRAGMA ignore_check_constraints = OFF");
  }
  await file.setMode(Mode.Capture);
  await redo(file, (await file.schema())!);
}

async function undo(file: File, schema: LocalSchema): Promise<void> {
  const sql = `DELETE FROM _tidewater_undo WHERE n = (SELECT max(n) FROM _tidewater_undo)
    RETURNING ops`;
  for (let ops; (ops = await file.value<string | undefined>(sql));) {
    for (const op of (JSON.parse(ops) as Op[]).reverse()) {
      await applyOp(file, tableOf(schema, op.table), op);
    }
  }
}

/** An entry that no longer fits is hidden. It is still pushed, and the home decides. */
async function redo(file: File, schema: LocalSchema): Promise<void> {
  const hidden = new VoidKeys();
  for (const id of await idsWhere(file, "NOT is_pulled")) {
    const entry = await readEntry(file, "outbox", id);
    await file.driver.exec("SAVEPOINT redo");
    if (!hidden.areNamedBy(entry) && (await show(file, schema, entry))) {
      await takeLog(file, schema);
    } else {
      hidden.add(entry);
      await file.driver.exec("ROLLBACK TO redo");
    }
    await file.driver.exec("RELEASE redo");
  }
}

async function show(file: File, schema: LocalSchema, entry: Entry): Promise<boolean> {
  // Only the home knows what a release does to an earlier version's values.
  if (entry.version !== schema.version) return false;
  for (const op of entry.ops) {
    const table = schema.tables.find((it) => it.id === op.table);
    if (!table || table.read_only !== null) return false;
    const columns = new Set(table.columns.map((it) => String(it.id)));
    if ("set" in op && !Object.keys(op.set).every((it) => columns.has(it))) return false;
    if (String(table.key) !== String(entry.names[op.table].key)) return false;
    const fits = await applyOp(file, table, op).catch((error) => {
      if (breaksConstraint(error)) return false;
      throw error;
    });
    if (!fits) return false;
  }
  return true;
}
