// adopt(), on files of Turso's client that synced with Tidewater 0.4.1. turso-files.js has their stories.

import { createClient } from "@libsql/client/http";
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, readFileSync, readdirSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import { manage } from "../cluster.js";
import { DRIVERS } from "./drivers.js";
import { APP } from "./packed.js";
import { ARCHIVE, SCHEMA } from "./turso-files.js";
import { failsWith, newPath, openPhone, workspace } from "./workspace.js";

/** @import { Adoption } from "../../../../clients/sync/src/index.js" */

mkdirSync(`${APP}/turso`);
execFileSync("tar", ["-xzf", ARCHIVE, "-C", `${APP}/turso`]);

const ROWS =
  "SELECT id || ' ' || quote(a) || ' ' || quote(b) FROM t UNION ALL SELECT id || ' ' || v FROM n ORDER BY 1";
const SEEDED = ["1 1.0", "k 1 2", "m 3 4"];

/** @param {string} name Gives the file's path, and a home with the rows and cursors that it had. */
async function oldFile(name) {
  const home = await workspace(SCHEMA);
  const folder = `${APP}/turso/${name}`;
  await createClient(home).executeMultiple(readFileSync(`${folder}/home.sql`, "utf8"));
  const bytes = () => readdirSync(folder).map((it) => [it, readFileSync(`${folder}/${it}`)]);
  return {
    home,
    path: `${folder}/local.db`,
    bytes,
    rows: async () => (await home.office(ROWS)).flat(),
  };
}

/** @type {(adoption: Adoption) => string[]} */
const listed = ({ unsafe }) =>
  unsafe.map(({ changes }) => changes.map(({ op, table }) => `${op} ${table}`).join(", "));

/** @type {Record<string, {applied: number, unsafe?: [string, RegExp][], rows: string[]}>} */
const EXPECTED = {
  "never-pushed": {
    applied: 5,
    rows: ["1 1.5", "2 2.0", "k 7 5", "new X'00FF' 'të'", "wide -9007199254740993 0.5"],
  },
  upserts: {
    applied: 3,
    unsafe: [["update t", /didn't log which values/]],
    rows: [...SEEDED, "n 1 2"],
  },
  "pulled-since": { applied: 2, rows: ["1 1.0", "k 1 5", "n 9 9", "o 8 8", "q 3 4"] },
  // A file that was put back from a backup could have given the lost push's numbers to other changes.
  "reply-lost": {
    applied: 1,
    unsafe: [["insert t", /may have applied it/]],
    rows: [...SEEDED, "n 9 9"],
  },
  "reply-lost-then-pulled": { applied: 1, rows: [...SEEDED, "n 9 9"] },
  "request-lost": { applied: 1, rows: [...SEEDED, "n 9 9"] },
  "landed-after-a-pull": {
    applied: 1,
    unsafe: [["insert t", /may have applied it/]],
    rows: [...SEEDED, "n 9 9", "o 8 8"],
  },
  "put-back": {
    applied: 0,
    unsafe: [["insert t", /may have applied it/]],
    rows: ["1 1.0", "k 1 2", "later 8 8", "m 3 4"],
  },
  "put-back-then-written": {
    applied: 0,
    unsafe: [["update t, update t", /may have applied it/]],
    rows: [...SEEDED, "pushed 7 7"],
  },
  "upsert-replayed": { applied: 1, rows: ["1 1.0", "k 'office' 5", "m 3 4"] },
  "insert-replayed-on-a-taken-key": {
    applied: 0,
    unsafe: [["delete n, insert n", /alike/]],
    rows: ["1 1.0", "2 3.0", "k 1 2", "m 3 4"],
  },
  conflicts: {
    applied: 1,
    unsafe: [
      ["insert t", /another row of t has the key/],
      ["update t", /uses a key/],
      ["update t", /changed since/],
      ["update t", /deleted since/],
      ["delete n", /changed since/],
      ["insert reused", /AUTOINCREMENT/],
      ["insert log", /primary key/i],
      ["insert sqlite_schema", /changes the schema/],
    ],
    rows: ["1 2.0", "k 'office' 2", "n 'office' 0", "safe 0 0"],
  },
};

for (const [name, { applied, unsafe = [], rows }] of Object.entries(EXPECTED)) {
  test(`the file ${name} is adopted once, however often and wherever that is repeated`, async () => {
    const old = await oldFile(name);
    const [before, phone] = [old.bytes(), await old.home.phone()];
    const first = await phone.adopt(old.path);
    assert.deepEqual([first.applied, listed(first)], [applied, unsafe.map(([changes]) => changes)]);
    unsafe.forEach(([, reason], n) => assert.match(first.unsafe[n].reason, reason));
    assert.deepEqual(await old.rows(), rows);
    assert.deepEqual((await phone.rows(ROWS)).flat(), rows);

    // With these rows gone, every insert of the old file would fit again.
    await old.home.office("DELETE FROM t");
    await old.home.office("DELETE FROM n");
    for (const again of [phone, await old.home.phone()]) {
      const repeat = await again.adopt(old.path);
      assert.deepEqual([repeat.applied, listed(repeat)], [applied, listed(first)]);
      await again.sync();
      assert.deepEqual(await old.rows(), []);
    }
    assert.deepEqual(old.bytes(), before);
  });
}

test("an unsafe transaction is listed with its values", async () => {
  const { home, path } = await oldFile("conflicts");
  const { unsafe } = await (await home.phone()).adopt(path);
  const [before, after] = [3, "signed"].map((a) => ({ id: "m", a, b: 4 }));
  assert.deepEqual(unsafe[3].changes, [{ op: "update", table: "t", before, after }]);
});

test("a transaction that deletes a row which is now another user's is kept whole", async () => {
  const old = await oldFile("merged");
  await old.home.publish("PRAGMA sync = 't by a'");
  const { token } = await manage("POST", "/v1/tokens", {
    db: old.home.name,
    sync: true,
    user: "1",
  });
  const adoption = await (await openPhone(old.home.urlOf(), token)).adopt(old.path);
  assert.deepEqual([listed(adoption), await old.rows()], [["update t, delete t"], SEEDED]);
});

test("what Turso's client never logged is reported", async () => {
  const old = await oldFile("unlogged");
  await old.home.office("INSERT INTO n VALUES (6, 6)");
  const { differences } = await (await old.home.phone()).adopt(old.path);
  assert.deepEqual(differences, {
    schema: ["CREATE VIEW v AS SELECT 1", "PRAGMA user_version = 7"],
    rows: [
      { table: "n", kind: "differs", row: { id: 1, v: 9 } },
      { table: "n", kind: "only-in-old-file", row: { id: 5, v: 5 } },
      { table: "n", kind: "only-at-home", row: { id: 6, v: 6 } },
    ],
    moreRows: 0,
  });
});

test("an adoption that loses any one of its replies can be repeated", async () => {
  for (let lost = 1, hasFailed = true; hasFailed; lost++) {
    const old = await oldFile("never-pushed");
    let count = 0;
    /** @type {typeof fetch} */
    const lossy = async (url, init) => {
      const reply = await fetch(url, init);
      if (++count !== lost) return reply;
      await reply.text();
      throw new Error("lost");
    };
    await old.home.syncedPhone();
    const phone = await old.home.phone({ fetch: lossy, retryForMs: 0 });
    hasFailed = await phone.adopt(old.path).then(
      () => false,
      () => true,
    );
    const { applied, unsafe } = await (await old.home.phone({ path: phone.path })).adopt(old.path);
    assert.deepEqual([applied, unsafe, await old.rows()], [5, [], EXPECTED["never-pushed"].rows]);
  }
});

test("a file of another schema version is only listed, until its own version adopts it", async () => {
  const old = await oldFile("request-lost");
  await old.home.publish("UPDATE t SET a = a * 100");
  const later = await (await old.home.phone({ version: 2 })).adopt(old.path);
  assert.match(later.unsafe[0].reason, /schema version 1/);
  assert.equal((await (await old.home.phone()).adopt(old.path)).applied, 1);
});

test("a driver that can't copy files takes a copy that the app has opened", async () => {
  const old = await oldFile("never-pushed");
  const [library, copy] = ["a stand-in for expo-sqlite", newPath()];
  const phone = await old.home.phone({ library });
  await failsWith(phone.adopt(old.path), "BAD_REQUEST");
  cpSync(dirname(old.path), dirname(copy), { recursive: true });
  await phone.adopt({ copy: DRIVERS[library](copy), info: readFileSync(`${copy}-info`, "utf8") });
  assert.deepEqual(await old.rows(), EXPECTED["never-pushed"].rows);
});
