// Reads the notes that the triggers of Tidewater 0.4.1 added to an old file's log when an insert met a row.

import { isSame } from "../cells.js";
import type { Cell } from "../protocol.js";

/** Each note has a table, the first four values of a row's key, and what became of that row. */
export const CLASH_NOTES = "turso_tw_sync_clashes";
const Fate = { Replaced: 1, Upserted: 2, Sets: 4 };
/** A note of `Sets` has a bit for each of this many columns, and above those the number of their group. */
const COLUMNS_PER_NOTE = 40;

/** Those of one transaction. */
export class Notes {
  private readonly replaced: Cell[][] = [];
  /** Those since the last change. */
  private latest: Cell[][] = [];

  add(note: Cell[]): void {
    if (note[5] === Fate.Replaced) this.replaced.push(note);
    this.latest.push(note);
  }

  /** Whether a REPLACE met this row. A note may come after all of its statement's changes. */
  wasReplaced(table: string, key: Cell[]): boolean {
    return this.replaced.some((note) => isAbout(note, table, key));
  }

  /** Takes the notes that stand just before a change. */
  takeLatest(): Cell[][] {
    return this.latest.splice(0);
  }
}

/** The places of the columns that an upsert set, if these notes end with one of this row, and of no other. */
export function setByUpsert(notes: Cell[][], table: string, key: Cell[]): number[] | undefined {
  const [upsert, ...others] = notes.filter((it) => it[5] === Fate.Upserted);
  if (others.length || upsert !== notes[notes.length - 1] || !upsert) return undefined;
  const places = notes.flatMap(([, bits, , , , fate]) => {
    if (fate !== Fate.Sets) return [];
    const first = Math.floor(Number(bits) / 2 ** COLUMNS_PER_NOTE) * COLUMNS_PER_NOTE;
    const all = Array.from({ length: COLUMNS_PER_NOTE }, (_, n) => n);
    return all.filter((n) => Math.floor(Number(bits) / 2 ** n) % 2).map((n) => first + n);
  });
  return places.length && isAbout(upsert, table, key) ? places : undefined;
}

function isAbout(note: Cell[], table: string, key: Cell[]): boolean {
  const noted = key.slice(0, 4);
  return note[0] === table && isSame(note.slice(1, 1 + noted.length), noted);
}
