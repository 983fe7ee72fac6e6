// The triggers of a synced table. They refuse what can't be pushed, and log the rest.
//
// Each changed row logs `start`, then any rows that a REPLACE displaces, then its own change.
// SQLite runs all of a row's BEFORE triggers ahead of its AFTER triggers, in no other set order.

import { Mode, nameOf } from "./file.js";
import type { Table } from "./protocol.js";
import { literal, quote } from "./sql.js";

/** The start of a trigger's message, by which its error is told from SQLite's. */
export const REFUSAL = "can't sync this write: ";

/** `key` gives a column of an updated row's key, and `set` a column that was assigned. */
export type Event = "start" | "insert" | "delete" | "key" | "set";

const MODE = "(SELECT mode FROM _tidewater_state)";

export function triggersOf(table: Table): string[] {
  const trigger = (id: string, when: string, condition: string, ...body: string[]) =>
    `CREATE TRIGGER _tidewater_${table.id}_${id} ${when} ON ${quote(table.name)} ` +
    `WHEN ${MODE} ${condition} BEGIN ${body.join("; ")}; END`;
  const refuse = (why: string, condition: string) =>
    `SELECT RAISE(ABORT, ${literal(REFUSAL + why)}) WHERE ${condition}`;
  const before = (verb: string, ...body: string[]) => {
    const guard = refuse("write through @tidewater/sync", `${MODE} = ${Mode.Refuse}`);
    return trigger(`before_${verb}`, `BEFORE ${verb}`, `!= ${Mode.Pass}`, guard, ...body);
  };
  if (table.read_only !== null) {
    const always = refuse(table.read_only, "1");
    return ["insert", "update", "delete"].map((verb) => before(verb, always));
  }

  const after = (id: string, verb: string, ...body: string[]) =>
    trigger(`after_${id}`, `AFTER ${verb}`, `= ${Mode.Capture}`, ...body);
  const cell = (row: string, column: number) => `${row}.${quote(nameOf(table, column))}`;
  const log = (event: Event, columns: number[]) => {
    const values = columns.map((it) => {
      const old = event === "insert" ? "NULL" : cell("OLD", it);
      const now = event === "delete" ? "NULL" : cell("NEW", it);
      return `(NULL, '${event}', ${table.id}, ${it}, ${old}, ${now})`;
    });
    return `INSERT INTO _tidewater_log VALUES ${values.join(", ")}`;
  };
  const start = "INSERT INTO _tidewater_log(event) VALUES ('start')";
  const hasKey = (row: string) =>
    refuse(
      `a row of ${table.name} needs a key with no NULL in it`,
      table.key.map((it) => `${cell(row, it)} IS NULL`).join(" OR "),
    );
  // A BEFORE trigger sees -1 where SQLite is about to pick the rowid.
  const picksKey = refuse(
    `another device could pick the same key, so give each new row of ${table.name} a random one`,
    `${cell("NEW", table.key[0])} = -1`,
  );
  const all = table.columns.map((it) => it.id);
  const setters = table.columns.filter((it) => !table.key.includes(it.id));
  return [
    before("insert", ...(table.key_is_rowid ? [picksKey] : []), start),
    before("update", hasKey("OLD"), start),
    before("delete", hasKey("OLD")),
    after("insert", "INSERT", hasKey("NEW"), log("insert", all)),
    after("update", "UPDATE", hasKey("NEW"), log("key", table.key)),
    after("delete", "DELETE", log("delete", all)),
    ...setters.map(({ id, name }) => after(`${id}`, `UPDATE OF ${quote(name)}`, log("set", [id]))),
  ];
}
