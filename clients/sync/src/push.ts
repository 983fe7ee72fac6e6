// Sends the outbox to the home, and records each transaction's outcome.

import { SyncError } from "./errors.js";
import { type File, Mode } from "./file.js";
import type { Home } from "./home.js";
import { dropFinished, idsWhere, rebase, reject } from "./outbox.js";
import { MAX_PUSH_OPS, MAX_PUSH_TRANSACTIONS, type PushReply } from "./protocol.js";

/** A request has about this much, or else one larger transaction. */
const BATCH_BYTES = 1 << 20;

/** Pushes what was written before this call. `onRejected` is called when the visible rows change. */
export async function push(
  file: File,
  home: Home,
  signal: AbortSignal,
  onRejected: () => void,
): Promise<void> {
  const last = (await file.use(() => idsWhere(file, "NOT is_applied"))).pop() ?? 0;
  // Entries that the home has confirmed, and no pull has brought yet, go again ahead of the new ones.
  // If a recovery had lost one, a later entry would otherwise move the writer's mark past it.
  for (let after = 0; ;) {
    const { ids, body } = await file.use(() => nextBatch(file, after, last));
    if (!ids.length) return;
    const { applied, rejected } = await send(home, body, ids.length, signal);
    const record = async () => {
      const sql = `UPDATE _tidewater_outbox SET is_applied = 1 WHERE id IN (${ids.slice(0, applied)})`;
      await file.driver.exec(sql);
      await dropFinished(file);
      if (!rejected) return;
      // The rejection must be recorded even if the tables can't be touched.
      const isSound = await file.schema().then(Boolean, isAltered);
      const setAside = () => reject(file, ids[applied], rejected);
      await (isSound ? rebase(file, setAside) : setAside());
    };
    await file.use(() => file.write(Mode.Pass, record));
    if (rejected) onRejected();
    after = ids[rejected ? applied : applied - 1];
  }
}

/** Sends a push of `count` transactions, and checks that its reply settles at least one. */
export async function send(
  home: Home,
  body: string,
  count: number,
  signal: AbortSignal,
): Promise<PushReply> {
  const reply = await home.call<PushReply>("push", body, signal);
  const settled = reply.applied + (reply.rejected ? 1 : 0);
  if (Number.isInteger(reply.applied) && settled >= 1 && settled <= count) return reply;
  throw new SyncError("PROTOCOL", "the reply to a push gave no outcome, so the outbox is kept");
}

function isAltered(error: unknown): false {
  if (error instanceof SyncError && error.code === "FILE_ALTERED") return false;
  throw error;
}

async function nextBatch(file: File, after: number, last: number) {
  const rows = await file.rows<[number, string, number, number, string]>(
    `SELECT id, writer, seq, version, ops FROM _tidewater_outbox WHERE id IN (
       SELECT id FROM (
         SELECT id, row_number() OVER soFar AS n, sum(bytes) OVER soFar AS bytes,
           sum(op_count) OVER soFar AS op_count
         FROM (SELECT id, bytes, op_count FROM _tidewater_outbox WHERE id > ? AND id <= ?
           ORDER BY id LIMIT ${MAX_PUSH_TRANSACTIONS})
         WINDOW soFar AS (ORDER BY id))
       WHERE n = 1 OR bytes <= ${BATCH_BYTES} AND op_count <= ${MAX_PUSH_OPS})
     ORDER BY id`,
    after,
    last,
  );
  const transactions = rows.map(
    ([, writer, seq, version, ops]) =>
      `{"writer":"${writer}","seq":${seq},"version":${version},"ops":${ops}}`,
  );
  const database = JSON.stringify((await file.position()).database);
  const body = `{"database":${database},"transactions":[${transactions}]}`;
  return { ids: rows.map(([id]) => id), body };
}
