// Carries a file's transactions over to another database, whose tables and columns may have other ids.

import { type Entry, entryOf } from "./entry.js";
import { SyncError } from "./errors.js";
import { type File, type LocalSchema, nameOf } from "./file.js";
import { readEntry } from "./outbox.js";
import type { Op } from "./protocol.js";

/** Call it once the file has the new database's tables. It throws if those lack what an entry wrote. */
export async function renumberEntries(file: File): Promise<void> {
  const schema = (await file.schema())!;
  for (const list of ["outbox", "rejected"] as const) {
    for (const [id] of await file.rows<number[]>(`SELECT id FROM _tidewater_${list}`)) {
      const { names, ops } = renumbered(await readEntry(file, list, id), schema);
      const sql = `UPDATE _tidewater_${list} SET names = ?, ops = ? WHERE id = ?`;
      await file.rows(sql, JSON.stringify(names), JSON.stringify(ops), id);
    }
  }
}

function renumbered({ version, names, ops }: Entry, schema: LocalSchema): Entry {
  const moved = ops.map((op): Op => {
    const was = names[op.table];
    const now = schema.tables.find((it) => it.name === was.name);
    // In another version a name may mean another column, so there the id must be the same too.
    const follow = (old: number, id?: number) => {
      if (id !== undefined && (version === schema.version || id === old)) return id;
      throw new SyncError(
        "CONFLICT",
        `this database lacks the table ${was.name} as the file's transactions wrote it: ` +
          "redo those of rejected() in a new file",
      );
    };
    const idOf = (old: number) => now?.columns.find((it) => it.name === nameOf(was, old))?.id;
    const hasSameKey = String(was.key.map(idOf)) === String(now?.key);
    const table = follow(op.table, hasSameKey ? now?.id : undefined);
    if (op.op === "delete") return { ...op, table };
    const set = Object.entries(op.set).map(([id, cell]) => [follow(+id, idOf(+id)), cell]);
    return { ...op, table, set: Object.fromEntries(set) };
  });
  return entryOf(version, schema.tables, moved);
}
