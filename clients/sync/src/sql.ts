// Quotes names, and decides which of an app's statements a synced file can take.

import { SyncError } from "./errors.js";

export const quote = (name: string) => `"${name.replaceAll('"', '""')}"`;
export const literal = (text: string) => `'${text.replaceAll("'", "''")}'`;

const TOKEN =
  /[ \t\n\f\r\ufeff]+|--[^\n]*|\/\*[^]*?(?:\*\/|$)|('[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|[\w$\x80-\uffff]+|[^])/g;
const PRIVATE_TABLE = /^['"`[]?(_TIDEWATER_|SQLITE_(SEQUENCE|STAT|DBPAGE))/;

export type Kind = "read" | "write" | "savepoint";

/** Throws unless every change that the statement can make will be pushed. */
export function kindOf(sql: string): Kind {
  const words = Array.from(sql.matchAll(TOKEN)).flatMap((it) => it[1]?.toUpperCase() ?? []);
  while (words[words.length - 1] === ";") words.pop();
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

function notOffline(message: string): SyncError {
  return new SyncError("NOT_SYNCABLE", message);
}
