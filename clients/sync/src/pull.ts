// Brings the file to the home's present rows, in one local transaction. The outbox stays as it is.

import { SyncError, breaksConstraint } from "./errors.js";
import { type File, Mode, tableOf } from "./file.js";
import { type Home, parse } from "./home.js";
import { Inbox } from "./inbox.js";
import { dropFinished, idsWhere, rebase } from "./outbox.js";
import { type End, type Line, MAX_PULL_WRITERS } from "./protocol.js";
import { renumberEntries } from "./rejoining.js";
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
  /** The file is to belong to the database that the URL now names. */
  rejoins?: boolean;
}

export interface Pulled {
  hasChanged: boolean;
  marks: End["marks"];
}

/** What the file had when the request was sent. */
interface Start {
  database?: string;
  cursor?: string;
  /** Those that the request lists. */
  writers: string[];
  /** Those of the outbox that it has no room for. */
  others: string[];
  applied: number[];
}

/** An outbox with more writers than one request may list takes several turns. */
export async function pull(file: File, home: Home, request: Pull): Promise<Pulled> {
  const listed = new Set<string>();
  for (let hasChanged = false; ; request = { ...request, waitMs: 0, rejoins: false }) {
    const [pulled, start] = await pullOnce(file, home, request, listed);
    hasChanged ||= pulled.hasChanged;
    for (const writer of start.writers) listed.add(writer);
    if (start.others.every((it) => listed.has(it))) return { ...pulled, hasChanged };
  }
}

async function pullOnce(file: File, home: Home, request: Pull, listed: Set<string>) {
  const inbox = new Inbox(file);
  for (let wantsSnapshot = request.rejoins, waitMs = request.waitMs; ; waitMs = 0) {
    const start = await file.use(() => startOf(file, request.writers, listed));
    const database = request.rejoins ? undefined : start.database;
    const cursor: string | undefined = wantsSnapshot ? undefined : start.cursor;
    const body = JSON.stringify({ database, cursor, writers: start.writers, wait_ms: waitMs });
    try {
      const end = await home.persist(request.signal, () => download(home, body, inbox, request));
      const pulled = await file.use(() => apply(file, start, inbox, end));
      if (pulled) return [pulled, start] as const;
    } catch (error) {
      // The changes may break a constraint that a later version has dropped.
      if (!cursor || error instanceof SyncError || !breaksConstraint(error)) throw error;
      wantsSnapshot = true;
    } finally {
      await inbox.clear();
    }
  }
}

/** The oldest come first. */
async function writersOf(file: File): Promise<string[]> {
  const sql = "SELECT writer FROM _tidewater_outbox GROUP BY writer ORDER BY min(id)";
  return (await file.rows<string[]>(sql)).flat();
}

async function startOf(file: File, wanted: string[], listed: Set<string>): Promise<Start> {
  await file.schema();
  const own = await writersOf(file);
  const all = [...new Set([...wanted, ...own.filter((it) => !listed.has(it)), ...own])];
  const [writers, others] = [all.slice(0, MAX_PULL_WRITERS), all.slice(MAX_PULL_WRITERS)];
  const applied = await idsWhere(file, "is_applied");
  return { ...(await file.position()), writers, others, applied };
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
    const known = new Set([...start.writers, ...start.others]);
    if (!(await writersOf(file)).every((it) => known.has(it))) return null;

    const position = "UPDATE _tidewater_state SET database = ?, cursor = ?";
    await file.rows(position, end.database, end.cursor);
    const marked = JSON.stringify(
      Object.fromEntries(start.writers.map((it) => [it, marks[it] ?? 0])),
    );
    const moved = await file.rows(
      `WITH marks AS MATERIALIZED (SELECT key AS name, value AS mark FROM json_each(?))
       UPDATE _tidewater_outbox SET is_pulled = seq <= mark FROM marks
       WHERE writer = name AND is_pulled != (seq <= mark) RETURNING 1`,
      marked,
    );
    const hasChanged = !inbox.isEmpty || moved.length > 0;
    // The home confirmed these before this pull began. If it lacks one, a recovery has lost it.
    await file.rows(
      `UPDATE _tidewater_outbox SET is_applied = 0 WHERE id IN (${start.applied}) AND NOT is_pulled
       AND writer IN (SELECT key FROM json_each(?))`,
      marked,
    );
    await dropFinished(file);
    const change = async () => {
      await applyLines(file, inbox);
      if (start.database && start.database !== end.database) await renumberEntries(file);
    };
    if (hasChanged) await rebase(file, change);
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
