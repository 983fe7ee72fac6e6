// Which database, which tables and which earlier pushes a file of Turso's clients belongs to.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { dirname } from "node:path";
import { describe, test } from "node:test";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
import { createDatabase, manage, now, regions } from "./cluster.js";
import { WRITING_OFFLINE, assertEqual, newPath, openFile, workspace } from "./phones.js";

const PEOPLE = "CREATE TABLE people (id TEXT PRIMARY KEY, fax TEXT, name TEXT, city TEXT)";
const ANN = "INSERT INTO people (id, name, city) VALUES ('a', 'Ann', 'Oslo')";
const NAMES = "SELECT name, city FROM people";
const SHIFT = "ALTER TABLE people DROP COLUMN fax; ALTER TABLE people ADD COLUMN mail TEXT";

// The log shows each time that an update is applied.
const LOGGED = `
  CREATE TABLE jobs (id INTEGER PRIMARY KEY, state TEXT); INSERT INTO jobs VALUES (1, '');
  CREATE TABLE log (id INTEGER PRIMARY KEY, state TEXT);
  CREATE TRIGGER logged AFTER UPDATE ON jobs BEGIN INSERT INTO log (state) VALUES (new.state); END`;
/** More than a client is asked for again. */
const LARGE = "c".repeat(70_000);
const set = (/** @type {string} */ state) => `UPDATE jobs SET state = '${state}'`;
/** @type {(db: {sql: (sql: string) => Promise<any[][]>}) => Promise<string>} */
const logOf = async (db) => (await db.sql("SELECT state FROM log ORDER BY id")).join("");

/** A client whose next batch is held up on its way, until `deliver` or the batch after it. */
async function withPoorSignal(/** @type {import("./phones.js").Remote} */ { url, authToken }) {
  /** @type {(() => Promise<unknown>)[]} */
  const held = [];
  const line = { isDown: false, deliver: () => held.pop()?.() };
  /** @type {typeof fetch} */
  const send = async (to, init) => {
    if ((await new Response(init?.body).text()).includes("COMMIT")) {
      await line.deliver();
      if (line.isDown) {
        held.push(() => fetch(to, init));
        line.isDown = false;
        throw new Error("no signal");
      }
    }
    return fetch(to, init);
  };
  return {
    line,
    client: await connect({ path: newPath(), url, authToken, fetch: send }),
  };
}

async function forkOf(/** @type {{name: string, url: string}} */ db) {
  const name = `${db.name}-fork`;
  await manage("POST", `/v1/history/${db.name}/fork`, {
    name,
    at: await now(),
    region: (await regions())[0],
  });
  const { token } = await manage("POST", "/v1/tokens", { db: name });
  return { url: db.url.replace(db.name, name), authToken: token };
}

describe("a file", { concurrency: 4 }, () => {
  for (const client of WRITING_OFFLINE) {
    /** The file has `a` unpushed when it is backed up, and pushes `b` and `c` before it is put back. */
    const putBack = async (/** @type {import("node:test").TestContext} */ t, c = "c") => {
      const [db, path, backup] = [await workspace(LOGGED), newPath(), newPath()];
      const phone = await openFile(t, client, db, path);
      await phone.sql(set("a"));
      cpSync(dirname(path), dirname(backup), { recursive: true });
      for (const state of ["b", c]) await phone.sql(set(state)).then(phone.push);
      const restored = await openFile(t, client, db, backup);
      await restored.sql(set("d"));
      return { db, restored };
    };

    test(`${client}: is refused once it is put back from a backup, and keeps its write`, async (t) => {
      const { db, restored } = await putBack(t);
      for (const state of "efgh") {
        await assert.rejects(restored.sync(), /put back from a backup/);
        await restored.sql(set(state));
      }
      assert.deepEqual(await restored.sql("SELECT state FROM jobs"), [["h"]]);
      assert.equal(await logOf(db), "abc");
    });

    test(`${client}: expected to fail: keeps its write if it is put back and pulls first`, async (t) => {
      const { db, restored } = await putBack(t);
      await restored.pull().then(restored.push);
      assert.equal(await logOf(db), "abc", "the bug is gone: expect abcd, and rename this test");
    });

    test(`${client}: expected to fail: keeps its write if it is put back after a large push`, async (t) => {
      const { db, restored } = await putBack(t, LARGE);
      await restored.sync();
      assert.equal((await logOf(db)).at(-1), "c", "the bug is gone: rename this test");
    });

    for (const isLargeAfterPull of [false, true]) {
      const when = isLargeAfterPull ? "around" : "before";
      test(`${client}: keeps to its version's names, with large pushes ${when} a pull`, async (t) => {
        const [db, path] = [await workspace(LOGGED), newPath()];
        const phone = await openFile(t, client, db.at(1), path);
        await phone.sql(set(LARGE)).then(phone.sync);
        if (isLargeAfterPull) await phone.sql(set(LARGE)).then(phone.push);
        await phone.sql(set("done")).then(phone.close);
        await db.publish("ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state");
        await db.sql(set("Texas"));
        const [before, updated] = [await logOf(db), await openFile(t, client, db.at(2), path)];
        await assert.rejects(updated.push(), /its schema version: push again/);
        await updated.sync();
        assert.deepEqual(await db.sql("SELECT progress, state FROM jobs"), [["done", "Texas"]]);
        assert.equal((await logOf(db)).slice(before.length), "done");
      });
    }

    test(`${client}: brings no erased row to a new database of the same name`, async (t) => {
      const [db, path] = [await workspace(PEOPLE), newPath()];
      const phone = await openFile(t, client, db, path);
      await phone.sql(ANN).then(phone.push).then(phone.close);
      await manage("POST", `/v1/databases/${db.name}/erase`, { yes: true });
      await manage("PUT", `/v1/databases/${db.name}`, {
        app: db.app,
        region: (await regions())[0],
      });
      const { token } = await manage("POST", "/v1/tokens", { db: db.name });
      for (const other of [{ url: db.url, authToken: token }, await createDatabase(db.app)]) {
        const old = await openFile(t, client, other, path);
        await assert.rejects(old.push(), /another database/);
        await assert.rejects(old.pull(), /another database/);
        await old.close();
        const fresh = await openFile(t, client, other);
        assert.deepEqual(await fresh.sql(NAMES), []);
        await fresh.sql(ANN).then(fresh.sync);
      }
    });

    test(`${client}: may push to a fork but not pull from it, and goes on with its own database`, async (t) => {
      const [db, path] = [await workspace(LOGGED), newPath()];
      const phone = await openFile(t, client, db, path);
      await phone.sql(set("a")).then(phone.push);
      await phone.sql(set("b")).then(phone.close);
      const fork = await forkOf(db);
      const strayed = await openFile(t, client, fork, path);
      await strayed.push();
      assert.equal((await createClient(fork).execute("SELECT * FROM log")).rows.length, 2);
      await assert.rejects(strayed.pull(), /another database/).then(strayed.close);
      await (await openFile(t, client, db, path)).sync();
      assert.equal(await logOf(db), "ab");
    });

    test(`${client}: is refused by another database at its first push`, async (t) => {
      const [db, path] = [await workspace(PEOPLE), newPath()];
      const [phone, other] = [await openFile(t, client, db, path), await createDatabase(db.app)];
      await phone.sql(ANN).then(phone.close);
      const strayed = await openFile(t, client, other, path);
      await assert.rejects(strayed.push(), /another database/).then(strayed.close);
      assert.equal((await createClient(other).execute(NAMES)).rows.length, 0);
      const fork = await forkOf(db);
      await (await openFile(t, client, fork, path)).push();
      assert.equal((await createClient(fork).execute(NAMES)).rows.length, 1);
    });

    test(`${client}: gets no pull that would shift its values, and goes on at its version`, async (t) => {
      const [db, path] = [await workspace(PEOPLE), newPath()];
      const { token } = await manage("POST", "/v1/tokens", {
        db: db.name,
        read_only: true,
      });
      const reader = await openFile(t, client, {
        url: db.url,
        authToken: token,
      });
      const phone = await openFile(t, client, db, path);
      await reader.sync();
      await phone.sql(ANN).then(phone.close);
      await db.publish(SHIFT);
      for (const remote of [db, db.at(2)]) {
        const moved = await openFile(t, client, remote, path);
        await assert.rejects(moved.pull(), /have been dropped or moved/).then(moved.close);
      }
      await (await openFile(t, client, db.at(1), path)).sync();
      await reader.sync();
      for (const it of [db, reader]) assert.deepEqual(await it.sql(NAMES), [["Ann", "Oslo"]]);
    });

    test(`${client}: follows new and renamed columns, in an app or not, and dropped ones once it has pushed`, async (t) => {
      const [inApp, alone] = [await workspace(PEOPLE), await createDatabase()];
      const alter = (/** @type {string} */ sql) => createClient(alone).executeMultiple(sql);
      await alter(PEOPLE);
      for (const db of [inApp, alone]) {
        const [path, change] = [newPath(), db === alone ? alter : inApp.publish];
        const phone = await openFile(t, client, db, path);
        await phone.sql(ANN);
        await change("ALTER TABLE people RENAME fax TO phone; ALTER TABLE people ADD note TEXT");
        await phone.pull().then(phone.sync);
        assert.deepEqual(await phone.sql("SELECT * FROM people"), [
          ["a", null, "Ann", "Oslo", null],
        ]);
        await phone.sql("UPDATE people SET name = 'Anna'");
        await change("ALTER TABLE people DROP phone");
        await assert.rejects(phone.pull(), /have been dropped or moved/).then(phone.close);
        const again = await openFile(t, client, db, path);
        await again.sync();
        await again.sql("UPDATE people SET note = 'n'").then(again.sync);
        assert.deepEqual(await again.sql("SELECT * FROM people"), [["a", "Anna", "Oslo", "n"]]);
      }
    });

    test(`${client}: pushes by its own columns' names with no version in the URL`, async (t) => {
      const db = await workspace(PEOPLE);
      const [phone, pinned] = [await openFile(t, client, db), await openFile(t, client, db.at(1))];
      await phone.sql(ANN);
      await pinned.sql("INSERT INTO people (id, city) VALUES ('b', 'Rome')");
      await db.publish("ALTER TABLE people RENAME city TO born; ALTER TABLE people ADD city TEXT");
      await phone.push().then(pinned.push);
      const [ann, other] = await db.sql("SELECT born, city FROM people ORDER BY id");
      assert.deepEqual(other, ["Rome", null]);
      assert.deepEqual(ann, ["Oslo", null]);
    });

    test(`${client}: is told how to push once its version is withdrawn`, async (t) => {
      const [db, path] = [await workspace(PEOPLE), newPath()];
      await db.publish("ALTER TABLE people ADD mail TEXT", {
        stage: { databases: [db.name] },
      });
      const staged = await openFile(t, client, db.at(2), path);
      await staged.sql(ANN);
      await manage("POST", `/v1/apps/${db.app}/rollout`, { withdraw: true });
      await assert.rejects(staged.push(), /use version 3.*keeps its unpushed.*publish/);
      await staged.close();
      const phone = await openFile(t, client, db.at(3), path);
      await assert.rejects(phone.push(), /mail/).then(phone.close);
      const sql = "ALTER TABLE people ADD mail TEXT";
      await manage("PUT", `/v1/apps/${db.app}/versions/4`, { sql });
      const mended = await openFile(t, client, db.at(4), path);
      await mended.sync();
      assert.deepEqual(await db.sql(NAMES), [["Ann", "Oslo"]]);
      await assertEqual(mended, db, "people");
    });

    test(`${client}: pushes the same changes many times without a pull`, async (t) => {
      const db = await workspace(LOGGED);
      const phone = await openFile(t, client, db);
      for (const state of "ab".repeat(25)) await phone.sql(set(state)).then(phone.push);
      await phone.sync();
      assert.equal(await logOf(db), "ab".repeat(25));
      await assertEqual(phone, db, "jobs", "log");
      assert.deepEqual(await phone.sql("SELECT count(*) FROM turso_sync_last_change_id"), [[1]]);
    });
  }

  test("has a push applied once that arrives between the requests of a longer one", async () => {
    const db = await workspace(LOGGED);
    const { client, line } = await withPoorSignal(db);
    for (const [first, second] of ["ab", "cd"]) {
      await client.exec(set(first));
      line.isDown = true;
      await assert.rejects(client.push(), /no signal/);
      await client.exec(set(second));
      await client.push();
    }
    assert.equal(await logOf(db), "abcd");
  });

  test("is told to push again if a longer push may only repeat the edits of the other", async () => {
    const db = await workspace(LOGGED);
    const { client, line } = await withPoorSignal(db);
    await client.exec(set("a"));
    line.isDown = true;
    await assert.rejects(client.push(), /no signal/);
    for (const state of "bcd") await client.exec(set(state));
    await assert.rejects(client.push(), /push again/);
    await client.push();
    assert.equal(await logOf(db), "abcd");
  });

  test("has a push applied once that arrives after its next pull", async () => {
    const db = await workspace(LOGGED);
    const { client, line } = await withPoorSignal(db);
    await client.exec(set("b"));
    line.isDown = true;
    await assert.rejects(client.push(), /no signal/);
    await db.sql(set("a"));
    await client.pull();
    await line.deliver();
    await client.push();
    assert.equal(await logOf(db), "ab");
    await client.pull();
    await client.exec(set("b"));
    await db.sql(set("c"));
    await client.pull();
    await client.push();
    assert.equal(await logOf(db), "abcb");
  });

  test("pushes in several batches", async () => {
    const db = await workspace(LOGGED);
    const { url, authToken } = db;
    const client = await connect({
      path: newPath(),
      url,
      authToken,
      pushOperationsThreshold: 2,
    });
    for (const states of ["ababa", "", "b", "cde"]) {
      for (const state of states) await client.exec(set(state));
      await client.push();
    }
    assert.equal(await logOf(db), "abababcde");
  });
});

test("600 batches that are pushed during one pull apply once, and leave none of them behind", async (t) => {
  const db = await workspace("CREATE TABLE readings (n INTEGER)");
  let duringPull = async () => {};
  /** @type {typeof fetch} */
  const send = async (to, init) => {
    const reply = await fetch(to, init);
    const body = await reply.arrayBuffer();
    if (String(to).endsWith("pull-updates")) await duringPull();
    return new Response(body, { status: reply.status });
  };
  const { url, authToken } = db;
  const options = { path: newPath(), url, authToken, fetch: send, pushOperationsThreshold: 1 };
  const client = await connect(options);
  t.after(() => client.close());
  const insert = "INSERT INTO readings VALUES (1);";
  await db.sql(insert);
  await client.exec(insert.repeat(100));
  await client.push();
  await client.exec(insert.repeat(600));
  duringPull = () => client.push();
  await client.pull();
  assert.deepEqual(await db.sql("SELECT count(*) FROM readings"), [[701]]);
  await client.exec(insert);
  await client.push();
  assert.deepEqual(await db.sql("SELECT count(*) FROM readings"), [[702]]);
  // Beside its cursor and its trail, a file keeps the places of its latest rows with no key.
  const kinds = `SELECT count(*) FROM turso_sync_last_change_id
    GROUP BY client_id LIKE 'tidewater/rows/%' ORDER BY 1`;
  assert.deepEqual(await db.sql(kinds), [[2], [256]]);
});

test("a file with no changes counts none, and its push writes nothing", async (t) => {
  const db = await workspace(PEOPLE);
  const client = await connect({ path: newPath(), url: db.url, authToken: db.authToken });
  t.after(() => client.close());
  assert.equal((await client.stats()).cdcOperations, 0);
  await client.push();
  await assert.rejects(db.sql("SELECT * FROM turso_sync_last_change_id"), /no such table/);
});

// No client can be held at that point of a pull, so this runs the pull's own statements.
test("a replay applies once, though the app wrote just before its pull ended", async (t) => {
  const db = await workspace("CREATE TABLE readings (n INTEGER)");
  const { url, authToken } = db;
  const client = await connect({ path: newPath(), url, authToken, pushOperationsThreshold: 1 });
  t.after(() => client.close());
  await client.exec("INSERT INTO readings VALUES (1)");
  await client.push();
  const [[id]] = await db.sql("SELECT max(client_id) FROM turso_sync_last_change_id");
  const setCursor = `INSERT INTO turso_sync_last_change_id VALUES ('${id}', 1, 0)
    ON CONFLICT DO UPDATE SET pull_gen = 1, change_id = 0`;
  await client.exec(`PRAGMA capture_data_changes_conn('off');
    DELETE FROM turso_cdc WHERE change_id > 0; DELETE FROM readings; ${setCursor};
    PRAGMA capture_data_changes_conn('full');
    INSERT INTO readings VALUES (1), (2); ${setCursor}`);
  await client.push();
  assert.deepEqual(await db.sql("SELECT n FROM readings"), [[1], [2]]);
});

test("expected to fail: a row with no key shows once after its push has landed late", async (t) => {
  const db = await workspace("CREATE TABLE readings (n INTEGER)");
  const { line, client } = await withPoorSignal(db);
  t.after(() => client.close());
  const count = async () =>
    (await (await client.prepare("SELECT 1 FROM readings WHERE n = 1")).all()).length;
  await client.exec("INSERT INTO readings VALUES (1)");
  line.isDown = true;
  await assert.rejects(client.push());
  await db.sql("INSERT INTO readings VALUES (2)");
  await client.pull();
  await line.deliver();
  await client.pull();
  assert.equal(await count(), 2, "the bug is gone: expect 1, and rename this test");
  await client.push();
  await client.pull();
  assert.equal(await count(), 1);
});

test("a file lists none but its app's tables and its client's", async (t) => {
  const db = await workspace(`${PEOPLE}; CREATE TABLE visits (who)`);
  const phone = await openFile(t, WRITING_OFFLINE[0], db);
  const tables = await phone.sql("SELECT name FROM sqlite_schema WHERE type = 'table' ORDER BY 1");
  const others = tables.flat().filter((it) => !/^(sqlite_|turso_|__turso)/.test(it));
  assert.deepEqual(others, ["people", "visits"]);
});
