// Files of Turso's client that synced with Tidewater 0.4.1, which adopt.test.js reads from an archive.
// To make the archive again, start a cluster of that release with --auth, and run in tests/clients:
//
//   TIDEWATER_URL=… TIDEWATER_TOKEN=… node js/offline/turso-files.js
//
// Each folder has the client's files, and in home.sql the rows that its home ended with.

import { connect } from "@tursodatabase/sync";
import Database from "better-sqlite3";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, rmSync, writeFileSync } from "node:fs";
import { APP } from "./packed.js";
import { workspace } from "./workspace.js";

export const ARCHIVE = `${import.meta.dirname}/turso-files-0.4.1.tar.gz`;
export const SCHEMA = `CREATE TABLE t(id TEXT PRIMARY KEY, a, b);
  CREATE TABLE n(id INTEGER PRIMARY KEY AUTOINCREMENT, v REAL);
  CREATE TABLE reused(id INTEGER PRIMARY KEY, v); CREATE TABLE log(line);`;
const SEED = ["INSERT INTO t VALUES ('k', 1, 2), ('m', 3, 4)", "INSERT INTO n VALUES (1, 1)"];

/** A step is the phone's SQL, the office's after `office:`, or one of the actions below. */
const FILES = {
  "never-pushed": [
    "INSERT INTO t VALUES ('new', x'00ff', 'të'), ('wide', -9007199254740993, 0.5)",
    "UPDATE t SET b = 5 WHERE id = 'k'",
    "office: UPDATE t SET a = 7 WHERE id = 'k'",
    "DELETE FROM t WHERE id = 'm'",
    "INSERT INTO n(v) VALUES (2)",
    "REPLACE INTO n VALUES (1, 1.5)",
  ],
  upserts: [
    "INSERT INTO t VALUES ('k', 0, 5) ON CONFLICT(id) DO UPDATE SET b = 5",
    "INSERT INTO t VALUES ('m', 0, 4) ON CONFLICT(id) DO UPDATE SET b = 4",
    "INSERT INTO t VALUES ('n', 1, 1)",
    "INSERT INTO t VALUES ('n', 0, 2) ON CONFLICT(id) DO UPDATE SET b = 2",
  ],
  "pulled-since": [
    "INSERT INTO t VALUES ('gone', 7, 7)",
    "push",
    "office: DELETE FROM t WHERE id = 'gone'",
    "INSERT INTO t VALUES ('n', 9, 9)",
    "INSERT INTO t VALUES ('k', 0, 5) ON CONFLICT(id) DO UPDATE SET b = 5",
    "UPDATE t SET id = 'q' WHERE id = 'm'",
    "pull",
    "INSERT INTO t VALUES ('o', 8, 8)",
  ],
  "reply-lost": [
    "INSERT INTO t VALUES ('gone', 7, 7)",
    "push, and lose the reply",
    "office: DELETE FROM t WHERE id = 'gone'",
    "INSERT INTO t VALUES ('n', 9, 9)",
  ],
  "reply-lost-then-pulled": [
    "INSERT INTO t VALUES ('gone', 7, 7)",
    "push, and lose the reply",
    "office: DELETE FROM t WHERE id = 'gone'",
    "INSERT INTO t VALUES ('n', 9, 9)",
    "pull",
  ],
  "request-lost": ["INSERT INTO t VALUES ('n', 9, 9)", "push, and hold the request"],
  "landed-after-a-pull": [
    "INSERT INTO t VALUES ('gone', 7, 7)",
    "push, and hold the request",
    "office: INSERT INTO t VALUES ('o', 8, 8)",
    "pull",
    "deliver the request",
    "office: DELETE FROM t WHERE id = 'gone'",
    "INSERT INTO t VALUES ('n', 9, 9)",
  ],
  "put-back": [
    "INSERT INTO t VALUES ('gone', 7, 7)",
    "back up",
    "push",
    "office: DELETE FROM t WHERE id = 'gone'",
    "pull",
    "INSERT INTO t VALUES ('later', 8, 8)",
    "push",
    "put the backup back",
  ],
  "put-back-then-written": [
    "back up",
    "INSERT INTO t VALUES ('pushed', 7, 7)",
    "push",
    "put the backup back",
    "BEGIN; UPDATE t SET a = 0 WHERE id = 'k'; UPDATE t SET a = 4 WHERE id = 'm'; COMMIT",
  ],
  "upsert-replayed": [
    "INSERT INTO t VALUES ('k', 1, 5) ON CONFLICT(id) DO UPDATE SET b = 5",
    "office: UPDATE t SET a = 'office' WHERE id = 'k'",
    "pull",
  ],
  "insert-replayed-on-a-taken-key": [
    "INSERT INTO n(v) VALUES (2)",
    "office: INSERT INTO n(v) VALUES (3)",
    "pull",
  ],
  merged: ["BEGIN; UPDATE t SET b = 6 WHERE id = 'k'; DELETE FROM t WHERE id = 'm'; COMMIT"],
  conflicts: [
    "INSERT INTO t VALUES ('n', 'phone', 0)",
    "UPDATE t SET b = 1 WHERE id = 'n'",
    "office: INSERT INTO t VALUES ('n', 'office', 0)",
    "UPDATE t SET a = 'phone' WHERE id = 'k'",
    "office: UPDATE t SET a = 'office' WHERE id = 'k'",
    "UPDATE t SET a = 'signed' WHERE id = 'm'",
    "office: DELETE FROM t WHERE id = 'm'",
    "DELETE FROM n",
    "office: UPDATE n SET v = 2",
    "INSERT INTO t VALUES ('safe', 0, 0)",
    "INSERT INTO reused(v) VALUES ('pump')",
    "INSERT INTO log VALUES ('arrived')",
    "CREATE TABLE own(v)",
  ],
  unlogged: [
    "CREATE VIEW v AS SELECT 1",
    "PRAGMA user_version = 7",
    "plain SQLite: INSERT INTO n VALUES (5, 5); UPDATE n SET v = 9 WHERE id = 1",
  ],
};

/** @type {(folder: string, steps: string[]) => Promise<void>} */
async function make(folder, steps) {
  const home = await workspace(SCHEMA);
  for (const sql of SEED) await home.office(sql);
  mkdirSync(folder, { recursive: true });
  const path = `${folder}/local.db`;
  let [fault, deliver] = ["", async () => {}];
  /** @type {typeof fetch} */
  const send = async (url, init) => {
    const body = Buffer.from(/** @type {any} */ (init?.body) ?? "");
    if (!fault || !body.includes("INSERT")) return fetch(url, init);
    deliver = async () => void (await (await fetch(url, { ...init, body })).text());
    if (fault.endsWith("reply")) await deliver();
    return new Response("", { status: 502 });
  };
  const open = () => connect({ path, url: home.urlOf(), authToken: home.authToken, fetch: send });
  let db = await open();
  const whileClosed = async (/** @type {() => unknown} */ work) => {
    await db.close();
    work();
  };
  for (const step of steps) {
    const [, actor, sql] = /^(office|plain SQLite): (.*)/.exec(step) ?? [];
    if (actor === "office") await home.office(sql);
    else if (actor) await whileClosed(() => new Database(path).exec(sql).close());
    else if (step === "push" || step === "pull") await db[step]();
    else if (step === "deliver the request") await deliver();
    else if (step.startsWith("push, ")) {
      fault = step;
      if (
        await db.push().then(
          () => true,
          () => false,
        )
      )
        throw new Error("the push succeeded");
      fault = "";
    } else if (step === "back up") {
      await whileClosed(() => cpSync(folder, `${APP}/backup`, { recursive: true }));
      db = await open();
    } else if (step === "put the backup back") {
      await whileClosed(() => rmSync(folder, { recursive: true }));
      cpSync(`${APP}/backup`, folder, { recursive: true });
      rmSync(`${APP}/backup`, { recursive: true });
      if (step !== steps.at(-1)) db = await open();
    } else await db.exec(step);
  }
  await db.close();

  const cursors = "turso_sync_last_change_id";
  const dump = [];
  for (const table of ["t", "n", cursors]) {
    const columns = (await home.office(`SELECT name FROM pragma_table_info('${table}')`)).flat();
    if (!columns.length) continue;
    if (table === cursors) {
      dump.push((await home.office(`SELECT sql FROM sqlite_schema WHERE name = '${table}'`))[0][0]);
    }
    const rows = await home.office(`SELECT ${columns.map((it) => `quote(${it})`)} FROM ${table}`);
    dump.push(...rows.map((row) => `INSERT INTO ${table} VALUES (${row})`));
  }
  writeFileSync(`${folder}/home.sql`, dump.join(";\n"));
}

if (process.argv[1] === import.meta.filename) {
  for (const [name, steps] of Object.entries(FILES)) await make(`${APP}/files/${name}`, steps);
  execFileSync("tar", ["--owner=0", "--group=0", "-czf", ARCHIVE, "-C", `${APP}/files`, "."]);
  process.exit();
}
