// The transactions that the home has rejected, which the file keeps until the app deals with them.

import { type Change, type Entry, VoidKeys, changesOf } from "./entry.js";
import { SyncError } from "./errors.js";
import type { File } from "./file.js";
import { DEPENDS, append, idsWhere, readEntry, rebase } from "./outbox.js";

export interface Rejected {
  id: number;
  code: string;
  message: string;
  /** The schema version whose names `changes` has. */
  version: number;
  changes: Change[];
}

export async function list(file: File): Promise<Rejected[]> {
  const sql = "SELECT id, code, message FROM _tidewater_rejected ORDER BY id";
  const found = [];
  for (const [id, code, message] of await file.rows<[number, string, string]>(sql)) {
    const entry = await readEntry(file, "rejected", id);
    found.push({ id, code, message, version: entry.version, changes: changesOf(entry) });
  }
  return found;
}

/** The outbox of a file whose database is gone, in the same form. `cause` is the server's refusal. */
export async function listStranded(file: File, { code, message }: SyncError): Promise<Rejected[]> {
  const found = [];
  for (const id of await idsWhere(file, "NOT is_applied AND op_count")) {
    const entry = await readEntry(file, "outbox", id);
    found.push({ id, code, message, version: entry.version, changes: changesOf(entry) });
  }
  return found;
}

export function count(file: File): Promise<number> {
  return file.value<number>("SELECT count(*) FROM _tidewater_rejected");
}

export async function throwIfAny(file: File): Promise<void> {
  const first = await file.value("SELECT message FROM _tidewater_rejected ORDER BY id LIMIT 1");
  if (first === undefined) return;
  throw new SyncError(
    "REJECTED",
    `rejected() has ${await count(file)} of this file's transactions: call retry() or dismiss() for each. ` +
      `The first was rejected because ${first}`,
  );
}

export async function dismiss(file: File, id: number): Promise<void> {
  if (!(await file.value("DELETE FROM _tidewater_rejected WHERE id = ? RETURNING 1", id))) {
    throw notFound(id);
  }
}

/**
 * Puts a rejected transaction at the end of the outbox. Its new writer follows from its first stamp,
 * and its `seq` counts the tries. So if a copy of the file retries it too, it is still applied once.
 */
export async function retry(file: File, id: number): Promise<void> {
  const sql = "SELECT writer, seq, code FROM _tidewater_rejected WHERE id = ?";
  const [row] = await file.rows<[string, number, string]>(sql, id);
  if (!row) throw notFound(id);
  const [[writer, seq, code], entry] = [row, await readEntry(file, "rejected", id)];
  if (code === DEPENDS) await checkIsIndependent(file, id, entry);
  // A try that this file never sent keeps its number, since a copy of the file may have sent it.
  const stamp = writer.startsWith("retry-")
    ? { writer, seq: code === DEPENDS ? seq : seq + 1 }
    : { writer: `retry-${writer}-${seq}`, seq: 1 };
  await rebase(file, () => append(file, stamp, entry, id));
  await dismiss(file, id);
}

/** Sent by itself, it could land on the row that another writer has under the key which it uses. */
async function checkIsIndependent(file: File, id: number, entry: Entry): Promise<void> {
  const sql = "SELECT id FROM _tidewater_rejected WHERE id < ? ORDER BY id";
  for (const [earlier] of await file.rows<number[]>(sql, id)) {
    const keys = new VoidKeys();
    keys.add(await readEntry(file, "rejected", earlier));
    if (!keys.areNamedBy(entry)) continue;
    throw new SyncError(
      DEPENDS,
      `it uses a key that the rejected transaction ${earlier} made: retry or dismiss that one first`,
    );
  }
}

function notFound(id: number): SyncError {
  return new SyncError("NOT_FOUND", `rejected() has no transaction with the id ${id}`);
}
