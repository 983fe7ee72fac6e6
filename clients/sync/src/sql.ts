// Quotes names, and decides which of an app's statements a synced file can take.

import { SyncError } from "./errors.js";
import { tokensOf } from "./tokens.js";

export const quote = (name: string) => `"${name.replaceAll('"', '""')}"`;
export const literal = (text: string) => `'${text.replaceAll("'", "''")}'`;

const PRIVATE_TABLE = /^['"`[]?(_TIDEWATER_|SQLITE_(SEQUENCE|STAT|DBPAGE))/;

export type Kind = "read" | "write" | "savepoint";

/** What the package must know of an app's statement. */
export interface Statement {
  kind: Kind;
  /** The verb of its write. A `WITH` that only reads has none. */
  verb?: "INSERT" | "UPDATE" | "DELETE";
  /** An upsert never does. Its clause keeps rows that a `REPLACE` at the home would remove. */
  replaces: boolean;
  /** Those of SQLite's functions that it calls, and that tell of the connection's last writes. */
  asks: string[];
}

const OF_CONNECTION = /^["`[]?(CHANGES|TOTAL_CHANGES|LAST_INSERT_ROWID)["`\]]?$/;

/** Throws unless every change that the statement can make will be pushed. */
export function describe(sql: string): Statement {
  const words = tokensOf(sql).map((it) => it.word);
  while (words[words.length - 1] === ";") words.pop();
  const isReplace = (n: number) => words[n] === "REPLACE" && words[n + 1] === "INTO";
  const at = words.findIndex((it, n) => /^(INSERT|UPDATE|DELETE)$/.test(it) || isReplace(n));
  const called = words.filter((_, n) => words[n + 1] === "(" && words[n + 2] === ")");
  const isUpsert = words.some((it, n) => it === "ON" && words[n + 1] === "CONFLICT");
  return {
    kind: kindOf(sql, words),
    verb: isReplace(at) ? "INSERT" : (words[at] as Statement["verb"]),
    replaces:
      !isUpsert && (isReplace(at) || (words[at + 1] === "OR" && words[at + 2] === "REPLACE")),
    asks: called.flatMap((it) => OF_CONNECTION.exec(it)?.[1].toLowerCase() ?? []),
  };
}

/**
 * The package writes on the app's connection too, so those functions mean the app's last write only
 * after one in the same transaction. `verbs` has those of the writes that it has made so far.
 */
export function checkAsks({ asks }: Statement, verbs: ReadonlySet<string>): void {
  const isKnown = (name: string) =>
    name === "changes" ? verbs.size > 0 : name === "last_insert_rowid" && verbs.has("INSERT");
  const unknown = asks.find((it) => !isKnown(it));
  if (!unknown) return;
  const other = unknown === "total_changes" ? "changes()" : "it";
  throw notOffline(
    `${unknown}() would tell of the sync client's own writes: add RETURNING to your write, or call ` +
      `${other} after that write in the same transaction()`,
  );
}

function kindOf(sql: string, words: string[]): Kind {
  if (words.includes(";") || sql.includes("\0")) {
    throw notOffline("run one statement at a time, and pass text with a NUL as a parameter");
  }
  const [verb] = words;
  if (verb === "SELECT" || verb === "VALUES") return "read";
  if (verb === "SAVEPOINT" || verb === "RELEASE") return "savepoint";
  if (verb === "ROLLBACK" && words.includes("TO")) return "savepoint";
  if (["BEGIN", "COMMIT", "END", "ROLLBACK"].includes(verb)) {
    throw notOffline(`${verb} can't be run on a synced file: use transaction()`);
  }
  if (!["WITH", "INSERT", "REPLACE", "UPDATE", "DELETE"].includes(verb)) {
    throw notOffline(
      "a synced file takes only SELECT, INSERT, UPDATE and DELETE. Change the schema by " +
        "publishing a version, and keep tables that aren't synced in another file",
    );
  }
  // SQLite takes a string for a table's name too, but only after one of these.
  const mayName = (word: string, n: number) =>
    word[0] !== "'" || /^(INTO|FROM|UPDATE|\.)$/.test(words[n - 1]) || words[n - 3] === "UPDATE";
  if (words.some((word, n) => PRIVATE_TABLE.test(word) && mayName(word, n))) {
    throw notOffline("the tables of SQLite and of the sync client can't be written");
  }
  return "write";
}

export function notOffline(message: string): SyncError {
  return new SyncError("NOT_SYNCABLE", message);
}
