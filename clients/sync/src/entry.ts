// A local transaction, as the outbox and the list of rejections keep it.

import { toValue } from "./cells.js";
import type { Value } from "./driver.js";
import { nameOf } from "./file.js";
import type { Cell, Cells, Op, Table } from "./protocol.js";

/** The tables that a transaction wrote, by their ids, as they were called at that time. */
export type Names = Record<string, Pick<Table, "name" | "columns" | "key" | "parent_keys">>;

export interface Entry {
  version: number;
  names: Names;
  ops: Op[];
}

/** A change to one row, as an app is shown it. */
export interface Change {
  op: "insert" | "update" | "delete";
  table: string;
  /** The row's key before the change, or that of an inserted row. */
  key: Record<string, Value>;
  /** The columns that it wrote. */
  values: Record<string, Value>;
}

export function entryOf(version: number, tables: Table[], ops: Op[]): Entry {
  const written = new Set(ops.map((op) => op.table));
  const names: Names = {};
  for (const { id, name, columns, key, parent_keys } of tables) {
    if (written.has(id)) names[id] = { name, columns, key, parent_keys };
  }
  return { version, names, ops };
}

export function changesOf({ names, ops }: Entry): Change[] {
  return ops.map((op) => {
    const table = names[op.table];
    const named = (cells: [number | string, Cell][]) =>
      Object.fromEntries(cells.map(([column, cell]) => [nameOf(table, column), toValue(cell)]));
    const key = table.key.map((it, n): [number, Cell] => [
      it,
      "key" in op ? op.key[n] : op.set[it],
    ]);
    const values = named(Object.entries(setOf(op)));
    return { op: op.op, table: table.name, key: named(key), values };
  });
}

/**
 * The keys that were made by transactions which did not take effect: primary keys, and others to which
 * foreign keys refer.
 *
 * The home may have another row under such a key. A later transaction that names the key means the
 * row that was never made, and must not land on that other row or become its child. The file has no
 * foreign keys, so any operation that has all of the key's values counts as naming it.
 */
export class VoidKeys {
  /** Each key, under the likeness of its first value. */
  private readonly keys = new Map<string, string[][]>();

  add({ names, ops }: Entry): void {
    // A REPLACE that met a row under its key didn't make that key.
    const met = new Set<string>();
    for (const op of ops) {
      const [columns, set] = [names[op.table].key, setOf(op)];
      if (op.op === "delete" && op.displaced) met.add(String([op.table, op.key.map(likeness)]));
      for (const others of names[op.table].parent_keys ?? []) {
        // An update may give only a part of one.
        const given = others.filter((it) => it in set).map((it) => set[it]);
        if (given.length && !given.includes(null)) this.addKey(given.map(likeness));
      }
      if (!columns.some((it) => it in set)) continue;
      const key = columns.map((it, n) =>
        likeness("key" in op && !(it in set) ? op.key[n] : set[it]),
      );
      if (op.op !== "insert" || !met.has(String([op.table, key]))) this.addKey(key);
    }
  }

  private addKey(key: string[]): void {
    const others = this.keys.get(key[0]);
    if (others) others.push(key);
    else this.keys.set(key[0], [key]);
  }

  areNamedBy({ ops }: Entry): boolean {
    if (!this.keys.size) return false;
    return ops.some((op) => {
      const values = [...("key" in op ? op.key : []), ...Object.values(setOf(op))].map(likeness);
      const isNamed = (key: string[]) => key.every((it) => values.includes(it));
      return values.some((it) => this.keys.get(it)?.some(isNamed));
    });
  }
}

function setOf(op: Op): Cells {
  return "set" in op ? op.set : {};
}

/** It is the same for values that are equal under any affinity or built-in collation. */
function likeness(cell: Cell): string {
  if (cell === null) return "\0";
  const text = String(typeof cell === "object" ? Object.values(cell)[0] : cell).trim();
  return text && !Number.isNaN(Number(text)) ? String(Number(text)) : text.toLowerCase();
}
