// Redoes an old transaction on the synced tables, if each value that it changed is as it found it.

import { isSame } from "../cells.js";
import { type Entry, entryOf } from "../entry.js";
import type { File, LocalSchema, LocalTable } from "../file.js";
import type { Cell, Cells, Op } from "../protocol.js";
import { applyOp } from "../rows.js";
import { matchOf, rowHas } from "./matching.js";
import type { Logged, OldTable, OldTransaction } from "./turso.js";

/** Its message says why a transaction can't be redone. */
export class Unsafe extends Error {}

/** An operation, with the values that the old file had before it, if those are known. */
interface Step {
  table: LocalTable;
  op: Op;
  found: Cells | null;
}

export class Plan {
  private readonly steps: Step[] = [];
  private readonly schema: LocalSchema;
  private readonly mayBeApplied: boolean;
  private problem?: string;

  /** `tables` leaves out those that an unpushed statement has altered. */
  constructor(schema: LocalSchema, tables: OldTable[], { changes, mayBeApplied }: OldTransaction) {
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
    const tablesOf = (op: string) =>
      this.steps.filter((it) => it.op.op === op).map((it) => it.table);
    const inserted = new Set(tablesOf("insert"));
    if (tablesOf("delete").some((it) => inserted.has(it))) {
      this.problem ??= "its delete and insert may be a change of key, so the delete could cascade";
    }
  }

  /** Those of its operations that could be read. */
  get entry(): Entry {
    const ops = this.steps.map((it) => it.op);
    return entryOf(this.schema.version, this.schema.tables, ops);
  }

  /** Leaves out what the rows have already. The caller must roll back if this throws. */
  async redo(file: File): Promise<void> {
    if (this.problem) throw new Unsafe(this.problem);
    for (const step of this.steps) {
      if (await isDone(file, step)) continue;
      if (this.mayBeApplied) throw new Unsafe("the home may have applied it once already");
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
      await applyOp(file, table, op);
    }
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
      this.steps.push({ table, op: { op: "delete", table: table.id, key }, found: before });
    } else if (isBlind) {
      const key = table.key.map((it) => after[it]);
      this.steps.push({
        table,
        op: { op: "update", table: table.id, key, set: after },
        found: null,
      });
    } else if (change.op === "update") {
      this.addUpdate(table, before, after);
    } else {
      const insert: Step = { table, op: { op: "insert", table: table.id, set: after }, found: {} };
      // A REPLACE, or an upsert that a pull has replayed, is logged as a delete and an insert.
      const last = this.steps[this.steps.length - 1];
      const replaces = last?.op.op === "delete" && last.table === table;
      if (replaces && isSame(keyOf(last), keyOf(insert))) {
        this.addUpdate(table, this.steps.pop()!.found!, after);
      } else this.steps.push(insert);
    }
  }

  private addUpdate(table: LocalTable, before: Cells, after: Cells): void {
    const changed = Object.keys(after).filter((id) => !isSame(before[id], after[id]));
    if (!changed.length) return;
    const pick = (cells: Cells) => Object.fromEntries(changed.map((id) => [id, cells[id] ?? null]));
    const key = table.key.map((it) => before[it]);
    const op: Op = { op: "update", table: table.id, key, set: pick(after) };
    this.steps.push({ table, op, found: pick(before) });
  }
}

function keyOf({ table, op }: Step): Cell[] {
  return op.op === "insert" ? table.key.map((it) => op.set[it]) : op.key;
}

async function isDone(file: File, step: Step): Promise<boolean> {
  const has = await rowHas(file, step.table, keyOf(step), "set" in step.op ? step.op.set : {});
  return step.op.op === "delete" ? has === null : has === true;
}
