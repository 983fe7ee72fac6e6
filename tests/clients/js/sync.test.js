// libSQL's embedded replicas, in Node and in Python.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname } from "node:path";
import { describe, test } from "node:test";
import { createClient } from "@libsql/client";
import { createDatabase, manage, regions } from "./cluster.js";
import { ALL, assertEqual, eventually, filesWith } from "./phones.js";
import { newPath, phoneOf, workspace } from "./phones.js";

const { TIDEWATER: program = "", TIDEWATER_DIR: dir = "" } = process.env;
/** @type {() => {name: string, role: string, region: string, url: string, pid: number, dir: string}[]} */
const nodes = () => JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8")).nodes;
const lakes = () => nodes().filter((node) => node.role === "lake");

const FIELD = `
  CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT UNIQUE, cost TEXT);
  CREATE TABLE parts (id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs ON DELETE CASCADE);
  CREATE TABLE log (id INTEGER PRIMARY KEY AUTOINCREMENT, what TEXT);
  CREATE TRIGGER added AFTER INSERT ON jobs BEGIN INSERT INTO log (what) VALUES (new.title); END;
  CREATE TRIGGER freed AFTER DELETE ON parts BEGIN INSERT INTO log (what) VALUES ('freed'); END`;
const TABLES = ["jobs", "parts", "log"];

/** @type {(count: number, cost: string) => string} */
const manyJobs = (count, cost) => `
  WITH n(i) AS (VALUES (1000) UNION ALL SELECT i + 1 FROM n LIMIT ${count})
  INSERT INTO jobs (id, title, cost) SELECT i, hex(randomblob(8)), ${cost} FROM n ORDER BY random()`;

describe("on a healthy cluster", { concurrency: true }, () => {
  test("an older version syncs rows that break the constraints which a later one dropped", async (t) => {
    const db = await workspace(`
      CREATE TABLE t (a TEXT PRIMARY KEY, b TEXT UNIQUE, c TEXT NOT NULL, size AS (length(b)) STORED);
      CREATE INDEX by_size ON t (size); CREATE VIEW sizes AS SELECT size FROM t`);
    const rebuild = (/** @type {string} */ key) =>
      db.publish(`
        CREATE TABLE new (a TEXT, b TEXT, size AS (length(b)) STORED, PRIMARY KEY (${key}));
        INSERT INTO new SELECT a, b FROM t;
        DROP VIEW IF EXISTS sizes; DROP TABLE t; ALTER TABLE new RENAME TO t`);
    const phones = await Promise.all(ALL.map((client) => phoneOf(t, client, db.at(1))));
    await phones[0].sql("INSERT INTO t VALUES ('one', 'twin', 'c')");
    await rebuild("a");
    await db.sql("INSERT INTO t VALUES ('two', 'twin')");
    for (const phone of phones) {
      await phone.sync();
      const rows = await phone.sql("SELECT a, b, c FROM t ORDER BY a");
      assert.deepEqual(rows.flat(), ["one", "twin", "c", "two", "twin", null]);
    }
    assert.deepEqual(await phones[1].sql("SELECT * FROM sizes"), [[4], [4]]);
    await rebuild("a, b");
    await db.sql("INSERT INTO t VALUES ('two', 'other')");
    for (const phone of phones) await assert.rejects(phone.sync(), /primary key, t.a: sync at/);
  });

  test("a staged version syncs only in its stage, and not once it is withdrawn", async (t) => {
    const db = await workspace(FIELD);
    const outside = await createDatabase(db.app);
    await db.publish("ALTER TABLE jobs ADD COLUMN due TEXT", {
      stage: { databases: [db.name] },
    });
    await db.sql("INSERT INTO jobs VALUES (1, 'pump', '5', 'today')");
    const sync = (/** @type {import("./phones.js").Remote} */ it) => phoneOf(t, ALL[0], it);
    const [staged, newest, other] = await Promise.all([db.at(2), db, outside].map(sync));
    assert.deepEqual(await newest.sql("SELECT due FROM jobs"), [["today"]]);
    await assert.rejects(other.sql("SELECT due FROM jobs"), /no such column/);
    // The client hides the error of its first request.
    const headers = { authorization: `Bearer ${outside.authToken}` };
    assert.match(await (await fetch(`${outside.url}schema/2/info`, { headers })).text(), /NOT_YET/);

    await manage("POST", `/v1/apps/${db.app}/rollout`, {
      withdraw: true,
      abandon_writes: ["jobs.due"],
    });
    await assert.rejects(staged.sync(), /VERSION_RETIRED/);
    await newest.sync();
    assert.deepEqual(await newest.sql("SELECT * FROM jobs"), [[1, "pump", "5"]]);
  });

  test("a download that stalls keeps its pages while the database is written over", async (t) => {
    const db = await workspace(FIELD);
    await db.sql(manyJobs(200, "hex(zeroblob(50000))"));
    const headers = { authorization: `Bearer ${db.authToken}` };
    const info = await (await fetch(`${db.url}info`, { headers })).json();
    const stalled = await fetch(`${db.url}sync/${info.current_generation}/1/129`, { headers });
    await db.sql("DELETE FROM jobs WHERE id > 1000");
    for (const cost of [1, 2, 3]) {
      await db.publish(`UPDATE jobs SET cost = '${cost}'`);
      await eventually(() => phoneOf(t, ALL[0], db.at(cost + 1)));
      await eventually(() => phoneOf(t, ALL[0], db.at(1)));
    }
    assert.ok((await stalled.arrayBuffer()).byteLength > 20_000_000);
  });

  test("a refused file uses up none of a database's generations", async () => {
    const db = await workspace(FIELD);
    const headers = { authorization: `Bearer ${db.authToken}` };
    const get = async (/** @type {string} */ path) =>
      (await fetch(db.url + path, { headers })).json();
    const { current_generation: first } = await get("info");
    for (let tries = 0; tries < 5; tries++) {
      const { code, message } = await get(`sync/${first + 1e7}/3/131`);
      assert.deepEqual([code, message.includes("(CONFLICT: ")], ["OUTCOME_UNKNOWN", true]);
    }
    assert.equal((await get(`sync/${first}/999/1000`)).generation, first + 1);
  });

  test("a libSQL file has each write that came before its sync", async (t) => {
    const db = await workspace(FIELD);
    const phones = await Promise.all(ALL.map((client) => phoneOf(t, client, db)));
    for (let id = 1; id <= 20; id++) {
      await db.sql(`INSERT INTO jobs (id) VALUES (${id})`);
      for (const phone of phones) {
        await phone.sync();
        assert.deepEqual(await phone.sql("SELECT max(id) FROM jobs"), [[id]]);
      }
    }
  });

  test("a file has no deleted rows and no later columns, and an erased copy leaves", async (t) => {
    const db = await workspace(`${FIELD}; CREATE VIRTUAL TABLE docs USING fts5(body)`);
    const costs = "iif(i % 3, 'kept-q7Zk', 'bygone') || hex(zeroblob(iif(i % 50, i % 90, 6000)))";
    await db.sql(manyJobs(3000, `${costs} || iif(i % 3, '', 'bygone')`));
    await db.sql("INSERT INTO docs VALUES ('bygone'), ('found')");
    const { token } = await manage("POST", "/v1/tokens", {
      db: db.name,
      history: true,
    });
    const searcher = await phoneOf(t, "libsql", {
      ...db.at(1),
      authToken: token,
    });
    await phoneOf(t, ALL[0], db.at(1));
    await db.publish("ALTER TABLE jobs ADD COLUMN margin TEXT; CREATE TABLE later (margin)");
    await db.sql("UPDATE jobs SET margin = 'margin', cost = cost || hex(zeroblob(id % 20))");
    await db.sql("DELETE FROM jobs WHERE id % 3 = 0");
    await db.sql("DELETE FROM docs WHERE body = 'bygone'");
    for (const client of ALL) {
      const path = newPath();
      await assertEqual(await phoneOf(t, client, db.at(1), path), db.at(1), ...TABLES);
      assert.notDeepEqual(filesWith(dirname(path), "kept-q7Zk"), []);
      for (const text of ["bygone", "margin"]) assert.deepEqual(filesWith(dirname(path), text), []);
    }
    await searcher.sync();
    assert.deepEqual(await searcher.sql("SELECT rowid FROM docs('found OR bygone')"), [[2]]);

    const copies = () => lakes().flatMap((node) => filesWith(`${node.dir}/sync`, "kept-q7Zk"));
    assert.notDeepEqual(copies(), []);
    await manage("POST", `/v1/databases/${db.name}/erase`, { yes: true });
    await assert.rejects(searcher.sync());
    await assert.rejects(phoneOf(t, ALL[0], db.at(1)));
    await eventually(async () => assert.deepEqual(copies(), []));
  });

  test("a token syncs only its own database, and can be revoked", async (t) => {
    const [db, other] = [await workspace(FIELD), await createDatabase()];
    for (const path of [
      "sync/pull",
      "sync/push",
      "sync/turso-cursor",
      "info",
      "export/1",
      "sync/1/1/2",
    ]) {
      const method = /^sync\/[a-z]/.test(path) ? "POST" : "GET";
      const status = async (/** @type {string} */ token, url = db.url) =>
        (
          await fetch(url + path, {
            method,
            headers: { authorization: `Bearer ${token}` },
          })
        ).status;
      assert.equal(await status("none"), 401);
      assert.equal(await status(other.authToken), 403);
      assert.equal(await status(db.authToken, `${db.url}at/r1/`), 400);
    }
    const { token, id } = await manage("POST", "/v1/tokens", {
      db: db.name,
      read_only: true,
    });
    const replica = await phoneOf(t, ALL[0], { url: db.url, authToken: token });
    await manage("POST", "/v1/tokens/revoke", { id });
    await assert.rejects(replica.sync(), /401/);
  });

  test("libSQL's offline writes are refused by name", async () => {
    const { url, authToken, sql } = await workspace(FIELD);
    const phone = createClient({
      url: `file:${newPath()}`,
      syncUrl: url,
      authToken,
      offline: true,
    });
    await phone.sync();
    await assert.rejects(phone.execute("INSERT INTO jobs VALUES (1, 'pump', '5')"), /readonly/);
    // As a file of 0.4.0, which takes the write, would push it.
    const headers = { authorization: `Bearer ${authToken}` };
    const pushed = await fetch(`${url}sync/1/1/2`, { method: "POST", headers });
    assert.match(await pushed.text(), /offline: true/);
    assert.ok(!pushed.ok);
    assert.deepEqual(await sql("SELECT * FROM jobs"), []);
  });
});

test("each client ends equal to the home, through kills, a move, a rename and a retype", async (t) => {
  const db = await workspace(FIELD);
  const home = db.at(1);
  await home.sql(manyJobs(2000, "hex(randomblob(200))"));
  const phones = await Promise.all(ALL.map((client) => phoneOf(t, client, home)));
  let jobs = 0;
  const addJob = (/** @type {import("./phones.js").Phone} */ phone) =>
    phone.sql(`INSERT INTO jobs VALUES (${++jobs}, 'job ${jobs}', '007')`);

  /** @type {(what: string, happen: () => Promise<unknown>) => Promise<void>} */
  const through = async (what, happen) => {
    for (const phone of phones) await addJob(phone);
    await happen();
    await eventually(() => home.sql(`DELETE FROM jobs WHERE id > ${3000 - 50 * jobs}`));
    for (const [place, phone] of phones.entries()) {
      await t.test(`${ALL[place]} after ${what}`, async () => {
        await eventually(phone.sync);
        await assertEqual(phone, home, ...TABLES);
      });
    }
  };
  const start = (/** @type {{name: string}} */ node) =>
    execFileSync(program, ["dev", "start", node.name, "--dir", dir]);

  const region = (await regions())[1];
  await through("a move", () => manage("POST", `/v1/databases/${db.name}/move`, { region }));
  const { leader } = await manage("GET", `/v1/databases/${db.name}`);
  const victims = [...nodes().filter((node) => node.name === leader), ...lakes()];
  assert.equal(victims.length, 3);
  for (const node of victims) {
    await through(`a kill of ${node.name}`, async () => process.kill(node.pid, "SIGKILL"));
    start(node);
  }
  await through("a rename", async () => {
    await db.publish("ALTER TABLE jobs RENAME title TO name; ALTER TABLE jobs RENAME TO tasks");
    await db.sql("UPDATE tasks SET name = 'renamed' WHERE id = 1000");
  });
  await through("a retype", async () => {
    await db.publish("ALTER TABLE tasks ALTER COLUMN cost TO cost INTEGER");
    await db.sql("UPDATE tasks SET cost = '12' WHERE id = 1000");
  });

  assert.deepEqual(await home.sql("SELECT count(*) FROM log WHERE what LIKE 'job %'"), [[jobs]]);
  for (const client of ALL) await assertEqual(await phoneOf(t, client, db), db, "tasks", "log");
  await db.publish("", { retire_before: 2 });
  for (const phone of phones) await assert.rejects(phone.sync(), /retired/);
});
