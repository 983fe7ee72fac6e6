// A client meets each way in which a transaction can fail, and carries on as a careless app would.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createDatabase, manage, regions } from "./cluster.js";

/**
 * @typedef {{name: string, url: string, authToken: string}} Database
 * @typedef {(sql: string, args?: string[]) => Promise<unknown>} Run
 * @typedef {{run: Run, commit: () => Promise<unknown>, close: () => unknown}} Open
 */

export const INSERT = "INSERT INTO entries VALUES (?)";

/** @type {Record<string, (run: Run, db: Database) => Promise<unknown>>} */
const FAILURES = {
  "it idles": () => sleep(7000),
  "its database moves": async (_, db) =>
    manage("POST", `/v1/databases/${db.name}/move`, { region: (await regions())[1] }),
  "an argument is half a surrogate pair": (run) => assert.rejects(run(INSERT, ["\ud83d"])),
  "a request is too large": (run) => assert.rejects(run(INSERT, ["x".repeat(33 << 20)])),
  "a statement passes a limit": (run) =>
    assert.rejects(
      run(`WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 40)
        INSERT INTO entries SELECT zeroblob(7000000) FROM n`),
    ),
};

/** @param {Database} db */
export async function entries(db) {
  return (await createClient(db).execute("SELECT what FROM entries")).rows.map((row) => row.what);
}

export async function withEntries() {
  const db = await createDatabase();
  await createClient(db).execute("CREATE TABLE entries (what)");
  return db;
}

/**
 * For an ORM whose transaction is a callback, which commits by returning.
 * @param {(work: (run: Run) => Promise<void>) => Promise<unknown>} transact
 * @param {() => unknown} close
 * @returns {Promise<Open>}
 */
export function holdOpen(transact, close) {
  return new Promise((opened, failed) => {
    const ended = transact(
      (run) => new Promise((end) => opened({ run, commit: () => (end(), ended), close })),
    );
    ended.catch(failed);
  });
}

/**
 * @param {string} client
 * @param {(db: Database) => Promise<Open>} begin
 */
export function testFailures(client, begin) {
  for (const [failure, cause] of Object.entries(FAILURES)) {
    test(`with ${client}, if ${failure}`, async () => {
      const db = await withEntries();
      const { run, commit, close } = await begin(db);
      try {
        await run(INSERT, ["first"]);
        await cause(run, db);
        for (const what of ["second", "third"]) await assert.rejects(run(INSERT, [what]));
        await assert.rejects(commit());
      } finally {
        await close();
      }
      assert.deepEqual(await entries(db), []);
    });
  }
}
