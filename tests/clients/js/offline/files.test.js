// What happens to a synced file between syncs, and the API around transactions and rejections.

import Database from "better-sqlite3";
import { eq } from "drizzle-orm";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { manage, regions } from "../cluster.js";
import { APP, drizzle } from "./packed.js";
import { backUp, failsWith, newPath, officeOf, openPhone, workspace } from "./workspace.js";

const T = "CREATE TABLE t(id TEXT PRIMARY KEY, a, b);";
/** The home notes each insert, so that a second one shows even if the first row was deleted. */
const SEEN = `CREATE TABLE seen(id);
  CREATE TRIGGER s AFTER INSERT ON t BEGIN INSERT INTO seen VALUES (NEW.id); END;`;
const IDS = "SELECT id FROM t ORDER BY 1";
const insert = (/** @type {string} */ id) => `INSERT INTO t VALUES ('${id}', 1, 2)`;

test("a backup that is put back loses and doubles nothing, even if it pulls first", async () => {
  const home = await workspace(T + SEEN);
  const phone = await home.syncedPhone();
  await phone.execute(insert("a"));
  const path = await backUp(phone);
  await phone.execute(insert("b"));
  await phone.sync();
  await home.office("DELETE FROM t");

  const restored = await home.phone({ path });
  await restored.execute(insert("c"));
  await restored.pull();
  assert.deepEqual(await restored.rows(IDS), [["c"]]);
  await restored.sync();
  assert.deepEqual(await home.office("SELECT id FROM seen"), [["a"], ["b"], ["c"]]);
});

test("a file that another program made is refused, and left as it is", async () => {
  const [home, path] = [await workspace(T), newPath()];
  new Database(path).exec("CREATE TABLE x AS SELECT 1").close();
  const bytes = readFileSync(path);
  await failsWith(home.phone({ path }), "FOREIGN_FILE");
  assert.deepEqual(readFileSync(path), bytes);
});

test("another connection can read but not write, and its DDL loses no pending write", async () => {
  const home = await workspace(T);
  const phone = await home.syncedPhone();
  await phone.execute(insert("a"));
  await phone.execute(insert("taken"));
  await home.office(insert("taken"));
  const other = new Database(phone.path);
  assert.deepEqual(other.prepare(IDS).raw().all(), [["a"], ["taken"]]);
  for (const sql of ["REPLACE INTO t VALUES ('a', 2, 2)", "DELETE FROM t", "UPDATE t SET a = 2"]) {
    assert.throws(() => other.exec(sql), /write through @tidewater\/sync/);
  }
  other.exec("VACUUM; ANALYZE");
  await phone.pull();
  other.exec("DROP TABLE t; CREATE TABLE t(id, a, b)");
  await failsWith(phone.execute(insert("b")), "FILE_ALTERED");
  await failsWith(phone.sync(), "FILE_ALTERED");
  assert.deepEqual(await home.office(IDS), [["a"], ["taken"]]);
  assert.equal((await phone.rejected()).length, 1);
});

test("two clients share one file", async () => {
  const home = await workspace(T + SEEN);
  const first = await home.syncedPhone();
  /** @type {typeof fetch} The other writes and syncs while each of these requests is under way. */
  const overtaken = async (url, init) => {
    const id = ids.pop();
    // So a pull's reply has a row that is out of date by the time it arrives.
    await home.office("UPDATE t SET a = a + 1");
    const reply = await fetch(url, init);
    if (id) await first.execute(insert(id)).then(() => first.sync());
    return reply;
  };
  const ids = ["b", "c", "d"];
  const second = await home.phone({ path: first.path, fetch: overtaken });
  await second.execute(insert("a"));
  await second.sync();
  const all = [["a"], ["b"], ["c"], ["d"]];
  assert.deepEqual(await home.office("SELECT id FROM seen ORDER BY 1"), all);
  assert.deepEqual([await second.rows(IDS), await second.pending()], [all, 0]);
});

test("a transaction commits wholly or not at all", async () => {
  const home = await workspace(T);
  const phone = await home.syncedPhone();
  const careless = phone.transaction(async (tx) => {
    await tx.execute(insert("a"));
    await tx.execute("INSERT OR ROLLBACK INTO t VALUES ('a', 1, 1)").catch(() => {});
    await tx.execute(insert("b")).catch(() => {});
  });
  await failsWith(careless, "ROLLED_BACK");
  const thrown = phone.transaction(async (tx) => {
    void tx.execute(insert("c"));
    throw new Error("changed my mind");
  });
  await assert.rejects(thrown, /changed my mind/);
  const escaped = await phone.transaction(async (tx) => {
    for (const sql of ["SAVEPOINT s", insert("d"), "ROLLBACK TO s", insert("e"), "RELEASE s"]) {
      await tx.execute(sql);
    }
    await failsWith(tx.execute("COMMIT"), "NOT_SYNCABLE");
    await failsWith(tx.execute("SELECT ?", [/** @type {any} */ (undefined)]), "BAD_REQUEST");
    return tx;
  });
  await failsWith(escaped.execute(insert("f")), "CLOSED");
  await phone.sync();
  assert.deepEqual([await home.office(IDS), await phone.rows(IDS)], [[["e"]], [["e"]]]);
});

test("a use of the database within its own transaction fails instead of hanging", async (t) => {
  const phone = await (await workspace(T)).syncedPhone();
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const stuck = phone.transaction(async () => {
    const query = phone.execute(IDS);
    t.mock.timers.tick(30_000);
    await query;
  });
  await failsWith(stuck, "BUSY");
});

test("sync() throws until each rejection is dealt with, and copies of a file retry it once", async () => {
  const home = await workspace(T + SEEN);
  await home.office(insert("gone"));
  const phone = await home.syncedPhone();
  await phone.execute(insert("taken"));
  await phone.execute("UPDATE t SET b = x'07' WHERE id = 'gone'");
  await home.office("UPDATE t SET id = 'taken'");
  await failsWith(phone.sync(), "REJECTED");

  const copy = await home.phone({ path: await backUp(phone) });
  await failsWith(copy.push(), "REJECTED");
  const [first, second] = await copy.rejected();
  assert.deepEqual(second.changes, [
    { op: "update", table: "t", key: { id: "gone" }, values: { b: new Uint8Array([7]) } },
  ]);
  await phone.retry(first.id);
  await phone.dismiss(second.id);
  await failsWith(phone.dismiss(second.id), "NOT_FOUND");
  await failsWith(phone.sync(), "REJECTED");
  await home.office("DELETE FROM t");
  await phone.retry((await phone.rejected())[0].id);
  await phone.sync();
  assert.deepEqual(await phone.rows(IDS), [["taken"]]);

  await home.office("DELETE FROM t");
  await copy.dismiss(second.id);
  await copy.retry(first.id);
  await failsWith(copy.sync(), "REJECTED");
  await copy.retry((await copy.rejected())[0].id);
  await copy.sync();
  assert.deepEqual(await home.office("SELECT id FROM seen"), [["gone"], ["taken"]]);
  assert.deepEqual(await copy.rows(IDS), []);
});

test("another database of the same name takes neither a push nor a pull", async () => {
  const home = await workspace(T);
  const phone = await home.syncedPhone();
  await phone.execute(insert("a"));
  await manage("DELETE", `/v1/databases/${home.name}`);
  await manage("PUT", `/v1/databases/${home.name}`, {
    region: (await regions())[0],
    app: home.app,
  });
  const { token } = await manage("POST", "/v1/tokens", { db: home.name });
  const again = await openPhone(home.urlOf(), token, { path: phone.path });
  await failsWith(again.push(), "CONFLICT");
  await failsWith(again.pull(), "CONFLICT");
  assert.deepEqual([await again.pending(), await again.rows(IDS)], [1, [["a"]]]);

  const [{ id, code, changes }] = await again.rejected();
  assert.deepEqual([code, changes[0].key], ["CONFLICT", { id: "a" }]);
  await failsWith(again.dismiss(id), "CONFLICT");
  const office = officeOf({ url: home.url, authToken: token });
  await office(insert("b"));
  await again.rejoin();
  assert.deepEqual([await again.rejected(), await again.rows(IDS)], [[], [["a"], ["b"]]]);
  await again.sync();
  assert.deepEqual(await office(IDS), [["a"], ["b"]]);
});

test("a file rejoins a database by the names of what it wrote, and only if that has them", async () => {
  const [home, other] = [await workspace(T), await workspace(T.replace("a, b", "b, c"))];
  const phone = await home.syncedPhone();
  await phone.execute(insert("a"));
  const astray = await other.phone({ path: phone.path });
  await failsWith(astray.rejoin(), "CONFLICT");
  await phone.push();
  assert.deepEqual([await home.office(IDS), await other.office(IDS)], [[["a"]], []]);

  const reordered = await workspace(`CREATE TABLE first(x); ${T.replace("a, b", "b, a")}`);
  const moved = await reordered.phone({ path: phone.path });
  await moved.rejoin();
  await moved.sync();
  assert.deepEqual(await reordered.office("SELECT id, a, b FROM t"), [["a", 1, 2]]);
});

test("a dependent transaction is retried only after its cause, in a file of the first release too", async () => {
  const home = await workspace(T);
  const first = await home.syncedPhone();
  await first.execute(insert("a"));
  await first.execute("UPDATE t SET a = 7");
  await first.raw.exec(`ALTER TABLE _tidewater_outbox DROP first_id;
    UPDATE _tidewater_schema SET objects = (SELECT group_concat(sql, ';') FROM
      (SELECT sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY name))`);
  await first.close();
  await home.office(insert("a"));
  const phone = await home.phone({ path: first.path });
  await failsWith(phone.sync(), "REJECTED");
  const ids = async () => (await phone.rejected()).map((it) => it.id);
  const [cause, dependent] = await ids();
  await phone.retry(cause);
  await failsWith(phone.sync(), "REJECTED");
  assert.deepEqual(await ids(), [cause, dependent]);
  await failsWith(phone.retry(dependent), "DEPENDS_ON_REJECTED");
  await home.office("DELETE FROM t");
  for (const id of await ids()) await phone.retry(id);
  await phone.sync();
  assert.deepEqual(await home.office("SELECT * FROM t"), [["a", 7, 2]]);
});

test("SQLite's functions on the last write are refused unless that was the app's", async () => {
  const home = await workspace("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, a)");
  const phone = await home.syncedPhone();
  const ask = "SELECT changes() AS rows, last_insert_rowid() AS id";
  await phone.transaction(async (tx) => {
    await failsWith(tx.execute(ask), "NOT_SYNCABLE");
    await tx.execute("REPLACE INTO t VALUES (600, 0), (700, 0)");
    assert.deepEqual(await tx.execute(ask), [{ rows: 2, id: 700 }]);
    await failsWith(tx.execute("SELECT total_changes()"), "NOT_SYNCABLE");
  });
  await failsWith(phone.execute("SELECT last_insert_rowid()"), "NOT_SYNCABLE");
});

test("no form of SQL writes to the marks, or makes their table", async () => {
  const [home, marks] = [await workspace(T), "tidewater_sync_writers"];
  const refuses = (/** @type {string} */ sql) =>
    assert.rejects(home.office(sql), /only sync may/, sql);
  await home.office("CREATE TABLE own(writer, first, last, rejection)");
  await refuses(`CREATE TABLE ${marks.toUpperCase()}(writer)`);
  await refuses(`CREATE VIEW ${marks} AS SELECT 1`);
  await refuses(`ALTER TABLE own RENAME TO ${marks}`);
  const phone = await home.syncedPhone();
  await phone.execute(insert("a"));
  await phone.sync();
  for (const end of ["", ";"])
    await refuses(`INSERT OR IGNORE INTO ${marks} VALUES (?, ?, ?, ?)${end}`);
  await refuses(`INSERT INTO ${marks} VALUES ('w', 0, 9, NULL)`);
  await refuses(`ALTER TABLE ${marks} ALTER COLUMN last TO last TEXT`);
  await home.office(`CREATE TRIGGER g AFTER INSERT ON own
    BEGIN REPLACE INTO ${marks} SELECT writer, 0, 0, NULL FROM ${marks}; END`);
  await refuses("INSERT INTO own DEFAULT VALUES");
  assert.deepEqual(await home.office(`SELECT last FROM ${marks}`), [[1]]);
});

for (const isRetired of [false, true]) {
  test(`an updated app pushes the edits of its ${isRetired ? "retired" : "former"} version`, async () => {
    const home = await workspace(T);
    await home.office(insert("k"));
    const phone = await home.syncedPhone();
    await phone.execute("UPDATE t SET a = 555");
    await phone.close();
    const swap = `ALTER TABLE t RENAME COLUMN a TO x; ALTER TABLE t RENAME COLUMN b TO a;
      ALTER TABLE t RENAME COLUMN x TO b`;
    await home.publish(swap, isRetired ? { retire_before: 2 } : {});

    const updated = await home.phone({ path: phone.path, version: 2 });
    await failsWith(updated.execute("UPDATE t SET a = 7"), "NEEDS_SYNC");
    await updated.pull();
    await updated.sync();
    assert.deepEqual(await home.office("SELECT a, b FROM t"), [[2, 555]]);
    assert.deepEqual(await updated.execute("SELECT a, b FROM t"), [{ a: 2, b: 555 }]);
  });
}

test("no reply that is broken or someone else's changes the file", async () => {
  const home = await workspace(T);
  const { path } = await home.syncedPhone();
  await home.office(insert("office"));
  /** @type {((text: string) => Response)[]} */
  const damages = [
    (text) => new Response(text.slice(0, text.trimEnd().lastIndexOf("\n") + 1)),
    (text) => new Response(text.slice(0, -10)),
    () => new Response("<html>Log in to the hotel's network</html>"),
    () => new Response("{}"),
    () => new Response("null"),
    () => new Response("upstream connect error", { status: 503 }),
  ];
  for (const [n, damage] of damages.entries()) {
    /** @type {typeof fetch} */
    const broken = async (url, init) => damage(await (await fetch(url, init)).text());
    const phone = await home.phone({ path, fetch: broken, retryForMs: 0 });
    await phone.execute(insert(`phone ${n}`));
    await assert.rejects(phone.push(), { name: "SyncError" });
    await assert.rejects(phone.pull(), { name: "SyncError" });
    assert.deepEqual([await phone.pending(), (await phone.rows(IDS)).length], [n + 1, n + 1]);
  }
  const mended = await home.syncedPhone({ path });
  assert.equal((await mended.rows(IDS)).length, damages.length + 1);
});

test("a confirmed transaction that the home has lost is sent again, ahead of later ones", async () => {
  for (const writesFirst of [false, true]) {
    const home = await workspace(T);
    let pretends = true;
    /** @type {typeof fetch} To the phone, this looks like a recovery just after the first push. */
    const forgetful = async (url, init) => {
      if (!pretends || !String(url).endsWith("push")) return fetch(url, init);
      pretends = false;
      return Response.json({ applied: 1, rejected: null });
    };
    const phone = await home.syncedPhone({ fetch: forgetful });
    await phone.execute(insert("a"));
    await phone.push();
    if (!writesFirst) await phone.pull();
    assert.equal(await phone.pending(), writesFirst ? 0 : 1);
    await phone.execute(insert("b"));
    await phone.sync();
    assert.deepEqual(await home.office(IDS), [["a"], ["b"]]);
  }
});

test("a pull that waits brings the office's change, and holds up no write, sync or close", async () => {
  const home = await workspace(T);
  const phone = await home.syncedPhone();
  const changed = new Promise((resolve) => phone.onChange(() => resolve(phone.rows(IDS))));
  let isFollowing = true;
  const following = (async () => {
    while (isFollowing) await phone.sync({ waitMs: 30_000 });
  })();
  await home.office(insert("office"));
  assert.deepEqual(await changed, [["office"]]);
  for (const id of ["x", "y", "z"]) {
    await phone.execute(insert(id));
    await phone.sync();
  }
  assert.equal((await home.office(IDS)).length, 4);
  await Promise.all([failsWith(following, "CLOSED"), phone.close()]);
  isFollowing = false;
});

test("a phone that is killed as it writes and syncs has each of its commits applied once", async () => {
  const home = await workspace(T + SEEN);
  const { path } = await home.syncedPhone();
  const app = `import Database from "better-sqlite3"; import { writeSync } from "node:fs";
    import { open } from "@tidewater/sync"; import { betterSqlite3 } from "@tidewater/sync/better-sqlite3";
    const [path, url, token, life] = process.argv.slice(1);
    const db = await open({ driver: betterSqlite3(new Database(path)), url, token, retryForMs: 60000 });
    for (let n = 0; ; n++) {
      await db.execute("INSERT INTO t VALUES (?, 0, 0)", [life + "-" + n]);
      writeSync(1, life + "-" + n + " ");
      if (n % 3 === 2) await db.sync();
    }`;
  let told = "";
  for (let life = 0; life < 12; life++) {
    const args = ["--input-type=module", "-e", app, path, home.urlOf(), home.authToken, `${life}`];
    const child = spawn(process.execPath, args, { cwd: APP, stdio: ["ignore", "pipe", "inherit"] });
    child.stdout.once("data", () => setTimeout(() => child.kill("SIGKILL"), life * 23));
    child.stdout.on("data", (ids) => (told += ids));
    assert.deepEqual(await once(child, "close"), [null, "SIGKILL"]);
  }
  const phone = await home.syncedPhone({ path });
  const seen = await home.office("SELECT id FROM seen ORDER BY 1");
  assert.deepEqual([await home.office(IDS), await phone.rows(IDS)], [seen, seen]);
  const missing = told
    .trim()
    .split(" ")
    .filter((id) => !seen.flat().includes(id));
  assert.deepEqual(missing, []);
});

test("Drizzle's transactions and batches are each one transaction, apart from other callers", async () => {
  const t = sqliteTable("t", { id: text().primaryKey(), a: integer({ mode: "boolean" }) });
  const home = await workspace(T);
  const phone = await home.syncedPhone();
  const orm = drizzle(phone, { schema: { t } });
  const undone = orm.transaction(async (tx) => {
    await tx.insert(t).values({ id: "undone" });
    tx.rollback();
  });
  await Promise.all([assert.rejects(undone), orm.insert(t).values({ id: "a", a: true })]);
  await orm.transaction(async (tx) => {
    await tx.insert(t).values({ id: "b" });
    const twice = tx.transaction((inner) => inner.insert(t).values([{ id: "x" }, { id: "b" }]));
    await assert.rejects(twice);
  });
  await orm.batch([orm.insert(t).values({ id: "c" }), orm.delete(t).where(eq(t.id, "b"))]);
  assert.equal(await phone.pending(), 3);
  await phone.sync();
  assert.deepEqual(await home.office(IDS), [["a"], ["c"]]);
  assert.deepEqual(await orm.query.t.findFirst({ where: eq(t.id, "a") }), { id: "a", a: true });
  assert.equal(await orm.query.t.findFirst({ where: eq(t.id, "b") }), undefined);
});
