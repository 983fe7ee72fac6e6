// Carries the unpushed writes of a file of Turso's client over to a synced file.
//
// Each old transaction gets a writer and a `seq` that follow from the old file alone. So the home
// applies it once, however often and from whichever synced file it is adopted.

import { checkLogSize, takeLog } from "../capture.js";
import type { TursoFile, Value } from "../driver.js";
import { VoidKeys, entryOf } from "../entry.js";
import { SyncError, breaksConstraint, messageOf } from "../errors.js";
import { type File, type LocalSchema, Mode } from "../file.js";
import type { Home } from "../home.js";
import { type Stamp, append } from "../outbox.js";
import { MAX_PUSH_TRANSACTIONS } from "../protocol.js";
import type { Pulled } from "../pull.js";
import { send } from "../push.js";
import { type Differences, differences } from "./differences.js";
import { named } from "./matching.js";
import { Plan, Unsafe } from "./redo.js";
import { type Cursor, OldFile, type OldTable, type OldTransaction } from "./turso.js";

export interface Adoption {
  /** How many of the old file's unpushed transactions the home now has. */
  applied: number;
  /** The others, oldest first. */
  unsafe: UnsafeTransaction[];
  differences: Differences;
}

export interface UnsafeTransaction {
  reason: string;
  changes: {
    op: "insert" | "update" | "delete";
    table: string;
    before: Record<string, Value>;
    after: Record<string, Value>;
  }[];
}

export interface Adopter {
  file: File;
  home: Home;
  signal: AbortSignal;
  /** Pushes, and then pulls with the marks of these writers. */
  sync(writers: string[]): Promise<Pulled>;
}

const SCHEMA_COLUMNS = ["type", "name", "tbl_name", "rootpage", "sql"];

export async function adopt(adopter: Adopter, source: TursoFile): Promise<Adoption> {
  const { file, home, signal } = adopter;
  const old = new OldFile(source);
  const [generation] = await old.generation();
  const writer = `turso-${generation}-${old.client.replace(/[^\w-]/g, "_").slice(-72)}`;
  const mark = (await adopter.sync([writer])).marks[writer] ?? 0;
  const { database } = await file.use(() => file.position());
  const schema = (await file.use(() => file.schema()))!;

  const question = JSON.stringify({ client: old.client });
  const { cursor } = await home.call<{ cursor: Cursor }>("turso-cursor", question, signal);
  const [transactions, tables] = [await old.unpushed(cursor), await old.tables()];
  const version = (await old.version()) ?? schema.version;
  const isSameVersion = version === schema.version;

  const reasons = new Map<OldTransaction, string>();
  const stampOf = (it: OldTransaction) => ({ writer, seq: 2 * it.id });
  const keys = new VoidKeys();
  const intact = withoutAltered(tables, transactions);
  const ask = async (some: OldTransaction[]) => {
    const stamps = some.map(stampOf);
    for await (const [n, reason] of refusals(adopter, database!, schema.version, stamps)) {
      reasons.set(some[n], reason);
    }
  };
  await ask(transactions.filter((it) => stampOf(it).seq <= mark));
  const redone = [];
  for (const transaction of transactions) {
    const [plan, stamp] = [new Plan(schema, intact, transaction), stampOf(transaction)];
    if (stamp.seq > mark) {
      const reason = isSameVersion
        ? await redo(file, schema, plan, stamp, keys)
        : `it was written under schema version ${version}: adopt it with that version's URL`;
      if (reason) reasons.set(transaction, reason);
      else redone.push(transaction);
    }
    if (reasons.has(transaction)) keys.add(plan.entry);
  }
  // An empty transaction after the last makes the home skip the unsafe ones for good. The app may
  // redo those in its own way, and a later call must not then apply them too.
  const last = { writer, seq: 2 * (transactions[transactions.length - 1]?.id ?? 0) + 1 };
  if (isSameVersion && transactions.length && last.seq > mark) {
    await file.use(() => file.write(Mode.Pass, () => append(file, last, entryOf(version, [], []))));
  }
  await adopter.sync([]);
  await ask(redone);

  return {
    applied: transactions.length - reasons.size,
    unsafe: transactions.flatMap((it) => {
      const reason = reasons.get(it);
      return reason ? [{ reason, changes: shown(it, tables) }] : [];
    }),
    differences: await file.use(async () => differences(old, file, (await file.schema())!)),
  };
}

/** Adds a transaction to the outbox, or says why that is not safe. */
async function redo(file: File, schema: LocalSchema, plan: Plan, stamp: Stamp, keys: VoidKeys) {
  if (keys.areNamedBy(plan.entry)) return "it uses a key that an unsafe transaction made";
  const write = async () => {
    if ((await file.schema()) !== schema) {
      throw new SyncError("CONFLICT", "a pull has changed the file's tables: call adopt() again");
    }
    const ops = await plan.redo(file);
    await checkLogSize(file);
    await takeLog(file, schema);
    // It is pushed even with no operations, so that the home knows of it from now on.
    await append(file, stamp, entryOf(schema.version, schema.tables, ops));
  };
  try {
    return await file.use(() => file.write(Mode.Capture, write));
  } catch (error) {
    const isTooLarge = error instanceof SyncError && error.code === "TOO_LARGE";
    if (error instanceof Unsafe || isTooLarge || breaksConstraint(error)) return messageOf(error);
    throw error;
  }
}

/** Asks for the outcomes of stamps that the home has passed, and gives those it didn't apply. */
async function* refusals(
  { home, signal }: Adopter,
  database: string,
  version: number,
  stamps: Stamp[],
) {
  for (let at = 0; at < stamps.length;) {
    const some = stamps.slice(at, at + MAX_PUSH_TRANSACTIONS);
    const transactions = some.map((stamp) => ({ ...stamp, version, ops: [] }));
    const body = JSON.stringify({ database, transactions });
    const { applied, rejected } = await send(home, body, some.length, signal);
    at += applied;
    if (!rejected) continue;
    const isSkipped = rejected.code === "SKIPPED";
    const reason = isSkipped
      ? "it was set aside earlier"
      : `the home rejected it: ${rejected.message}`;
    yield [at++, reason] as const;
  }
}

/** A row's values are logged by their places, which a change to its table may have moved. */
function withoutAltered(tables: OldTable[], transactions: OldTransaction[]): OldTable[] {
  const ddl = transactions.flatMap((it) => it.changes).filter((it) => it.table === "sqlite_schema");
  const rows = ddl.flatMap((it) => [it.before, it.after]).filter(([type]) => type === "table");
  return tables.filter((table) => !rows.some(([, name]) => name === table.name));
}

function shown({ changes }: OldTransaction, tables: OldTable[]): UnsafeTransaction["changes"] {
  return changes.map(({ op, table, before, after }) => {
    const known = tables.find((it) => it.name === table)?.columns ?? [];
    const names = table === "sqlite_schema" ? SCHEMA_COLUMNS : known;
    return { op, table, before: named(names, before), after: named(names, after) };
  });
}
