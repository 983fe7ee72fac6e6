// Brings the file to the home's present rows, in one local transaction. The outbox stays as it is.

import { SyncError, breaksConstraint } from "./errors.js";
import { type File, Mode, tableOf } from "./file.js";
import { type Home, parse } from "./home.js";
import { Inbox } from "./inbox.js";
import { dropFinished, idsWhere, rebase } from "./outbox.js";
import type { End, Line } from "./protocol.js";
import { applyOp, insertRows } from "./rows.js";
import { quote } from "./sql.js";
import { beginSnapshot, endSnapshot } from "./tables.js";

export interface Pull {
  /** Writers that may add to the outbox meanwhile, or whose marks the caller wants. */
  writers: string[];
  waitMs: number;
  signal: AbortSignal;
  /** Called when the wait is over, and the reply has begun. */
  onReply?: () => void;
}

export interface Pulled {
  hasChanged: boolean;
  marks: End["marks"];
}

/** What the file had when the request was sent. */
interface Start {
  database?: string;
  cursor?: string;
  writers: string[];
  applied: number[];
}

export async function pull(file: File, home: Home, request: Pull): Promise<Pulled> {
  const inbox = new Inbox(file);
  for (let wantsSnapshot = false, waitMs = request.waitMs; ; waitMs = 0) {
    const start = await file.use(() => startOf(file, request.writers));
    const { database, writers } = start;
    const cursor: string | undefined = wantsSnapshot ? undefined : start.cursor;
    const body = JSON.stringify({ database, cursor, writers, wait_ms: waitMs });
    try {
      const end = await home.persist(request.signal, () => download(home, body, inbox, request));
      const pulled = await file.use(() => apply(file, start, inbox, end));
      if (pulled) return pulled;
    } catch (error) {
      // The changes may break a constraint that a later version has dropped.
      if (!cursor || error instanceof SyncError || !breaksConstraint(error)) throw error;
      wantsSnapshot = true;
    } finally {
      await inbox.clear();
    }
  }
}

async function writersOf(file: File): Promise<string[]> {
  return (await file.rows<string[]>("SELECT DISTINCT writer FROM _tidewater_outbox")).flat();
}

async function startOf(file: File, others: string[]): Promise<Start> {
  await file.schema();
  const writers = [...new Set([...others, ...(await writersOf(file))])];
  return { ...(await file.position()), writers, applied: await idsWhere(file, "is_applied") };
}

async function download(home: Home, body: string, inbox: Inbox, request: Pull): Promise<End> {
  await inbox.clear();
  let end: End | undefined;
  for await (const text of home.lines("pull", body, request.signal)) {
    request.onReply?.();
    const line = parse<Line>(text);
    if (line.type === "error") throw new SyncError(line.code, line.message);
    if (line.type === "snapshot") await inbox.clear();
    if (line.type === "end") end = line;
    else await inbox.add(line, text);
  }
  if (!end) throw new SyncError("NETWORK", "the reply to a pull broke off");
  return end;
}

/** Returns nothing if the file has moved on since `start`, so that the pull must be made again. */
async function apply(file: File, start: Start, inbox: Inbox, end: End): Promise<Pulled | null> {
  const { marks } = end;
  // The usual end of a wait, which needs no write.
  if (end.cursor === start.cursor && inbox.isEmpty && !(await writersOf(file)).length) {
    return { hasChanged: false, marks };
  }
  return file.write(Mode.Pass, async () => {
    if ((await file.position()).cursor !== start.cursor) return null;
    const writers = await writersOf(file);
    if (!writers.every((it) => start.writers.includes(it))) return null;

    const position = "UPDATE _tidewater_state SET database = ?, cursor = ?";
    await file.rows(position, end.database, end.cursor);
    let hasChanged = !inbox.isEmpty;
    for (const writer of writers) {
      const sql = `UPDATE _tidewater_outbox SET is_pulled = seq <= ?2
        WHERE writer = ?1 AND is_pulled != (seq <= ?2) RETURNING 1`;
      if (await file.value(sql, writer, marks[writer] ?? 0)) hasChanged = true;
    }
    // The home confirmed these before this pull began. If it lacks one, a recovery has lost it.
    await file.driver.exec(
      `UPDATE _tidewater_outbox SET is_applied = 0 WHERE id IN (${start.applied}) AND NOT is_pulled`,
    );
    await dropFinished(file);
    if (hasChanged) await rebase(file, () => applyLines(file, inbox));
    return { hasChanged, marks };
  });
}

async function applyLines(file: File, inbox: Inbox): Promise<void> {
  let schema = (await file.schema())!;
  let isSnapshot = false;
  for await (const line of inbox.lines()) {
    if (line.type === "snapshot") {
      schema = await beginSnapshot(file, line.schema);
      isSnapshot = true;
    } else if (line.type === "clear") {
      await file.driver.exec(`DELETE FROM ${quote(tableOf(schema, line.table).name)}`);
    } else if (line.type === "delete") {
      const table = tableOf(schema, line.table);
      for (const key of line.keys)
        await applyOp(file, table, { op: "delete", table: table.id, key });
    } else if (line.type === "rows") {
      const table = tableOf(schema, line.table);
      const columns = table.columns.map((it) => it.id);
      await insertRows(file, table, columns, line.rows, isSnapshot ? "REPLACE" : "ABORT");
    }
  }
  if (isSnapshot) await endSnapshot(file, schema);
}
