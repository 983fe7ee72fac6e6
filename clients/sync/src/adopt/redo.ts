// Redoes an old transaction on the synced tables, if each value that it changed is as it found it.
//
// A transaction is redone whole, and only if the old file's records leave no doubt about what it did.

import { isSame } from "../cells.js";
import { type Entry, entryOf } from "../entry.js";
import type { File, LocalSchema, LocalTable } from "../file.js";
import type { Cell, Cells, Op } from "../protocol.js";
import { applyOp } from "../rows.js";
import { matchOf, rowHas } from "./matching.js";
import { type Notes, setByUpsert } from "./notes.js";
import type { Logged, OldTable, OldTransaction } from "./turso.js";

/** Its message says why a transaction can't be redone. */
export class Unsafe extends Error {}

/** An operation, with the values that the old file had before it, if those are known. */
interface Step {
  table: LocalTable;
  op: Op;
  found: Cells | null;
  /** For the delete with which a pull begins to replay an upsert: the places of the columns that it set. */
  upserts?: number[];
}

export class Plan {
  private readonly steps: Step[] = [];
  private readonly schema: LocalSchema;
  private readonly mayBeApplied: boolean;
  private readonly notes: Notes;
  private problem?: string;

  /** `tables` leaves out those that an unpushed statement has altered. */
  constructor(schema: LocalSchema, tables: OldTable[], transaction: OldTransaction) {
    const { changes, mayBeApplied, notes } = transaction;
    this.notes = notes;
    this.schema = schema;
    this.mayBeApplied = mayBeApplied;
    for (const change of changes) {
      const old = tables.find((it) => it.name === change.table);
      const table = old && matchOf(schema, old);
      if (change.table === "sqlite_schema") this.problem ??= "it changes the schema";
      else if (!table) this.problem ??= `the home has no table ${change.table} with these columns`;
      else if (table.read_only !== null) this.problem ??= table.read_only;
      else this.add(table, old, change);
    }
    this.settleReplaces();
    const inserted = new Set(
      this.steps.filter((it) => it.op.op === "insert").map((it) => it.table),
    );
    const isPlainDelete = ({ op }: Step) => op.op === "delete" && !op.displaced;
    if (this.steps.some((it) => isPlainDelete(it) && inserted.has(it.table))) {
      this.problem ??=
        "Turso's client logs a change of key, a replayed upsert and a delete with an insert alike";
    }
  }

  /** Those of its operations that could be read. */
  get entry(): Entry {
    const ops = this.steps.map((it) => it.op);
    return entryOf(this.schema.version, this.schema.tables, ops);
  }

  /** Gives the operations to push. The caller must roll back if this throws. */
  async redo(file: File): Promise<Op[]> {
    if (this.problem) throw new Unsafe(this.problem);
    const ops = [];
    for (const step of this.steps) {
      const { table, op, found } = step;
      const isInPlace = await isDone(file, step);
      if (!isInPlace && this.mayBeApplied) {
        throw new Unsafe("the home may have applied it once already");
      }
      // A user's file lacks other users' rows, so only the home can tell that a row is gone.
      if (isInPlace && op.op !== "delete" && (this.mayBeApplied || !found)) continue;
      if (!isInPlace || op.op === "insert") await checkIsAsFound(file, step);
      // Without `OR REPLACE`, this fails if a row that the old file never had is in the way.
      await applyOp(file, table, plain(op));
      ops.push(op);
    }
    return ops;
  }

  private add(table: LocalTable, old: OldTable, change: Logged): void {
    const cellsOf = (image: Cell[]): Cells =>
      Object.fromEntries(
        image.map((it, n) => [
          table.columns[n]?.id,
          it ?? (n === old.rowidAt ? change.rowid : null),
        ]),
      );
    const [before, after] = [cellsOf(change.before), cellsOf(change.after)];
    const isBlind = change.op === "update" && !change.before.length;
    const update = isBlind ? [after] : [before, after];
    const images = { insert: [after], update, delete: [before] }[change.op];
    const hasKey = (it: Cells) => table.key.every((id) => (it[id] ?? null) !== null);
    if (!images?.every((it) => hasKey(it) && Object.keys(it).length <= old.columns.length)) {
      this.problem ??= `a row of ${table.name} has NULL in its key, or other columns`;
    } else if (change.op === "delete") {
      const key = table.key.map((it) => before[it]);
      // A replay logs the pulled row as the one that a REPLACE met, though the app never saw that.
      const isDisplaced = !change.isReplayed && this.notes.wasReplaced(table.name, key);
      const op: Op = { op: "delete", table: table.id, key, displaced: isDisplaced || undefined };
      const upserts = change.isReplayed ? setByUpsert(change.notes, table.name, key) : undefined;
      this.steps.push({ table, op, found: before, upserts });
    } else if (isBlind) {
      const key = table.key.map((it) => after[it]);
      this.steps.push({
        table,
        op: { op: "update", table: table.id, key, set: after },
        found: null,
      });
    } else if (change.op === "update") {
      this.addUpdate(table, before, after, change.assigned);
    } else {
      const insert: Step = { table, op: { op: "insert", table: table.id, set: after }, found: {} };
      const last = this.steps[this.steps.length - 1];
      if (!last?.upserts || last.table !== table || !isSame(keyOf(last), keyOf(insert))) {
        return void this.steps.push(insert);
      }
      // The insert has the whole row as the app had it, with stale values in the other columns.
      const pulled = this.steps.pop()!.found!;
      const set = last.upserts.flatMap((n) =>
        n < change.after.length ? [table.columns[n].id] : [],
      );
      const merged = { ...pulled, ...Object.fromEntries(set.map((id) => [id, after[id]])) };
      this.addUpdate(table, pulled, merged, last.upserts);
    }
  }

  private addUpdate(table: LocalTable, before: Cells, after: Cells, assigned?: number[]): void {
    const isChanged = (id: string) => !isSame(before[id] ?? null, after[id]);
    const isKey = (id: string) => table.key.includes(Number(id));
    const named = assigned?.map((n) => String(table.columns[n]?.id));
    // An upsert doesn't say which columns it set, so none of the row may have changed since.
    const set = Object.keys(after).filter(
      (id) => isChanged(id) || (!isKey(id) && (named?.includes(id) ?? true)),
    );
    if (!set.length) return;
    const pick = (cells: Cells) => Object.fromEntries(set.map((id) => [id, cells[id] ?? null]));
    const key = table.key.map((it) => before[it]);
    const op: Op = { op: "update", table: table.id, key, set: pick(after) };
    this.steps.push({ table, op, found: pick(before) });
  }

  /** A note proves that a delete is a REPLACE's only if the insert follows, and no other has that key. */
  private settleReplaces(): void {
    const deletes = new Map<string, number>();
    const rowOf = (it: Step) => JSON.stringify([it.table.id, keyOf(it)]);
    for (const it of this.steps.filter(({ op }) => op.op === "delete")) {
      deletes.set(rowOf(it), (deletes.get(rowOf(it)) ?? 0) + 1);
    }
    let next: Step | undefined;
    for (const step of [...this.steps].reverse()) {
      const { op } = step;
      if (op.op !== "delete" || !op.displaced) next = step;
      else if (
        next?.op.op === "insert" &&
        next.table === step.table &&
        deletes.get(rowOf(step)) === 1
      ) {
        next.op.or_replace = true;
      } else [op.displaced, next] = [undefined, step];
    }
  }
}

async function checkIsAsFound(file: File, step: Step): Promise<void> {
  const { table, op, found } = step;
  if (!found) {
    throw new Unsafe(`Turso's client didn't log which values of ${table.name} it overwrote`);
  }
  const has = await rowHas(file, table, keyOf(step), found);
  if (op.op === "insert" && has !== null) {
    throw new Unsafe(`another row of ${table.name} has the key that it inserts`);
  }
  if (op.op !== "insert" && !has) {
    const fate = has === null ? "deleted" : "changed";
    throw new Unsafe(`the row of ${table.name} has been ${fate} since`);
  }
}

function plain(op: Op): Op {
  return op.op === "delete" ? { ...op, displaced: undefined } : { ...op, or_replace: undefined };
}

function keyOf({ table, op }: Step): Cell[] {
  return op.op === "insert" ? table.key.map((it) => op.set[it]) : op.key;
}

async function isDone(file: File, step: Step): Promise<boolean> {
  const has = await rowHas(file, step.table, keyOf(step), "set" in step.op ? step.op.set : {});
  return step.op.op === "delete" ? has === null : has === true;
}
