// @tursodatabase/serverless, which uses Hrana 3's cursors and keeps one stream open for good.

import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import { test } from "node:test";
import { createDatabase, manage, now, regions } from "./cluster.js";

async function withJobs() {
  const db = await createDatabase();
  const connection = connect(db);
  await connection.exec("CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT UNIQUE)");
  return { db, connection };
}

/** @param {import("@tursodatabase/serverless").Connection} connection */
async function titles(connection) {
  return (await connection.prepare("SELECT title FROM jobs ORDER BY id")).pluck().all();
}

test("prepares, runs and iterates statements", async () => {
  const { connection } = await withJobs();
  const insert = await connection.prepare("INSERT INTO jobs (title) VALUES (?)");
  await insert.run(["boiler"]);
  const { changes, lastInsertRowid } = await insert.run(["pump"]);
  assert.deepEqual([changes, lastInsertRowid], [1, 2]);
  await assert.rejects(insert.run(["pump"]), { code: "SQLITE_CONSTRAINT" });
  const ids = [];
  for await (const row of (await connection.prepare("SELECT id FROM jobs ORDER BY id")).iterate()) {
    ids.push(row.id);
  }
  assert.deepEqual(ids, [1, 2]);
  await connection.close();
});

test("commits and rolls back, and knows when it is in a transaction", async () => {
  const { connection } = await withJobs();
  for (const end of ["ROLLBACK", "COMMIT"]) {
    await connection.exec("BEGIN");
    await (await connection.prepare("INSERT INTO jobs (title) VALUES (?)")).run([end]);
    assert.equal(connection.inTransaction, true);
    await connection.exec(end);
    assert.equal(connection.inTransaction, false);
  }
  const batch = ["INSERT INTO jobs VALUES (5, 'lost')", "INSERT INTO jobs VALUES (5, 'twice')"];
  await assert.rejects(connection.batch(batch, "write"), /UNIQUE/);
  assert.deepEqual(await titles(connection), ["COMMIT"]);
});

test("follows a move, and reads the past", async () => {
  const { db, connection } = await withJobs();
  await connection.exec("INSERT INTO jobs VALUES (1, 'before')");
  const past = connect({ ...db, url: `${db.url}at/${await now()}/` });
  await manage("POST", `/v1/databases/${db.name}/move`, { region: (await regions())[1] });
  await connection.exec("INSERT INTO jobs VALUES (2, 'after')");
  assert.deepEqual(await titles(connection), ["before", "after"]);
  assert.deepEqual(await titles(past), ["before"]);
});
