// What the statements of a push by Turso's clients do at the home.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
import { createDatabase } from "./cluster.js";
import { WRITING_OFFLINE, newPath, phoneOf, workspace } from "./phones.js";

/** @typedef {import("node:test").TestContext} Context */

const TICKS = "CREATE TABLE ticks (id INTEGER PRIMARY KEY)";
const GONE = "the bug is gone: expect the right result, and rename this test";

/** A database of no app. */
async function withOwnTables(/** @type {string} */ script) {
  const remote = await createDatabase();
  const client = createClient(remote);
  await client.executeMultiple(script);
  const sql = async (/** @type {string} */ sql) =>
    (await client.execute(sql)).rows.map((row) => Array.from(row));
  return { sql, publish: assert.fail, at: () => ({ ...remote, sql }) };
}

/**
 * A phone at version 1 of a database whose table `t` has these rows. Before each push it pulls `pulls`
 * times, which replays its changes.
 * @type {(client: string, pulls: number, make?: typeof workspace | typeof withOwnTables) =>
 *   (t: Context, table: string, rows: string) => Promise<any>}
 */
const starting =
  (client, pulls, make = workspace) =>
  async (t, table, rows) => {
    const db = await make(`${TICKS}; CREATE TABLE t ${table}`);
    await db.sql(`INSERT INTO t VALUES ${rows}`);
    const path = newPath();
    let phone = await phoneOf(t, client, db.at(1), path);
    const pull = () => phone.sql("pull");
    /** Opening the file again pushes it. */
    const failToPull = async () => {
      await assert.rejects(pull(), /would lose a change to a primary key.*push first/);
      await phone.close();
      phone = await phoneOf(t, client, db.at(1), path);
    };
    const all = "SELECT * FROM t ORDER BY 1, 2";
    const home = async () => (await db.sql(all)).map((row) => row.join(" ").trim());
    /** @type {(statements: string[], firstPull: () => Promise<unknown>) => Promise<string[]>} */
    const pushAfter = async (statements, firstPull) => {
      for (const sql of statements) await phone.sql(sql);
      for (let done = 0; done < pulls; done++) {
        await db.sql("INSERT INTO ticks VALUES (NULL)");
        await (done ? pull() : firstPull());
      }
      await phone.sync();
      assert.deepEqual(await phone.sql(all), await db.at(1).sql(all));
      assert.deepEqual(await phone.sql("PRAGMA integrity_check"), [["ok"]]);
      return home();
    };
    const push = (/** @type {string[]} */ ...statements) => pushAfter(statements, pull);
    /** JavaScript's client can't replay a change of key in an own table, and must say so. */
    const pushOwnKey = (/** @type {string[]} */ ...statements) =>
      pushAfter(statements, client === "pyturso" ? pull : failToPull);
    /** @type {(sql: string, why: RegExp) => Promise<void>} */
    const refuses = async (sql, why) => {
      await assert.rejects(phone.sql(sql), why);
      await phone.sql("SELECT 1"); // Python then ends its transaction.
    };
    return { db, phone, home, push, pushOwnKey, refuses };
  };

for (const [client, pulls] of WRITING_OFFLINE.flatMap((it) =>
  [0, 2].map((pulls) => /** @type {const} */ ([it, pulls])),
)) {
  const start = starting(client, pulls);

  describe(`${client}, after ${pulls} pulls`, { concurrency: true }, () => {
    test("with no primary key, changes to new rows spare another's that took their rowids", async (t) => {
      const { db, push } = await start(t, "(who TEXT, n INTEGER)", "('twin', 1), ('twin', 1)");
      await db.sql("INSERT INTO t VALUES ('home', 1), ('home', 2)");
      const rows = await push(
        "INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 3)",
        "UPDATE t SET n = n + 10",
        "DELETE FROM t WHERE who IN ('a', 'c') OR rowid = 1",
      );
      assert.deepEqual(rows, ["b 12", "home 1", "home 2", "twin 11"]);
    });

    test("with no primary key, a change to a row that was replaced is refused whole", async (t) => {
      const { db, home, push } = await start(t, "(who TEXT, n INTEGER)", "('old', 1)");
      await db.sql("DELETE FROM t");
      await db.sql("INSERT INTO t VALUES ('other', 1)");
      const pushed = push("UPDATE t SET n = 2", "INSERT INTO t VALUES ('new', 3)");
      await assert.rejects(pushed, /"nothing was pushed, since .* row of t .*CONFLICT/);
      assert.deepEqual(await home(), ["other 1"]);
      await db.sql("INSERT INTO t VALUES ('old', 1)");
      assert.deepEqual(await push(), ["new 3", "old 2", "other 1"]);
    });

    test("with no primary key, a pushed row that another changed is told from one that is gone", async (t) => {
      for (const change of ["DELETE FROM t", "UPDATE t SET m = 7"]) {
        const { db, phone, push } = await start(t, "(who, n, m)", "('old', 0, 0), ('old', 0, 0)");
        await db.sql("DELETE FROM t");
        await phone.sql("INSERT INTO t VALUES ('a', 1, 1), ('b', 1, 1), ('c', 1, 2)");
        await phone.sql("UPDATE t SET m = 1 WHERE who = 'c'");
        await phone.sql("push");
        await db.sql("UPDATE t SET who = 'x', n = 9, m = 9 WHERE who = 'c'");
        await assert.rejects(push(`${change} WHERE who = 'c'`), /another writer has changed/);
        await db.sql("DELETE FROM t WHERE who = 'x'");
        // Expected to fail: an update takes a similar row for the one that is gone.
        if (change.startsWith("UPDATE")) await assert.rejects(push(), /another writer/, GONE);
        else assert.deepEqual(await push(), ["a 1 1", "b 1 1"]);
      }
    });

    test("an upsert whose keys clash with several rows sets only its own columns", async (t) => {
      const table = "(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE, n, m)";
      const { db, push } = await start(
        t,
        table,
        "(1, 1, 1, 0, 0), (2, 2, 2, 0, 0), (3, 3, 3, 0, 0)",
      );
      await db.sql("UPDATE t SET m = 9");
      const upserts = ["b", "id", "a"].map(
        (key) =>
          `INSERT INTO t (id, a, b) VALUES (1, 2, 3) ON CONFLICT (${key}) DO UPDATE SET n = 5`,
      );
      assert.deepEqual(await push(...upserts), ["1 1 1 5 9", "2 2 2 5 9", "3 3 3 5 9"]);
    });

    test("with no primary key, a row is found after a trigger and a retype", async (t) => {
      const table = `(who TEXT, cost TEXT, edits INTEGER); CREATE TRIGGER counts AFTER UPDATE OF who ON t
        BEGIN UPDATE t SET edits = edits + 1 WHERE rowid = new.rowid; END`;
      const { db, push } = await start(t, table, "('a', '007', 0)");
      await db.publish("ALTER TABLE t ALTER COLUMN cost TO cost INTEGER");
      await push("UPDATE t SET who = 'b'", "UPDATE t SET who = 'c'");
      assert.deepEqual(await db.sql("SELECT who, edits FROM t"), [["c", 2]]);
    });

    test("with no primary key, conflicts on a unique column end as on the phone", async (t) => {
      const { push } = await start(t, "(who TEXT UNIQUE, n INTEGER)", "('a', 1), ('b', 2)");
      const upsert = "INSERT INTO t VALUES ('b', 6) ON CONFLICT DO UPDATE SET n = 6";
      assert.deepEqual(await push(upsert), ["a 1", "b 6"]);
      const rows = await push("REPLACE INTO t VALUES ('a', 5)", "UPDATE OR IGNORE t SET who = 'a'");
      assert.deepEqual(rows, ["a 5", "b 6"]);
    });

    test("with no primary key, an update obeys a constraint that replaces", async (t) => {
      const table = "(who UNIQUE ON CONFLICT REPLACE, n)";
      const { push } = await start(t, table, "('a', 1), ('b', 2), ('c', 3), ('d', 4)");
      const rows = await push(
        "UPDATE t SET n = 5 WHERE who = 'd'",
        "UPDATE OR IGNORE t SET who = 'd' WHERE who = 'c'",
        "UPDATE t SET who = 'b' WHERE who = 'a'",
      );
      assert.deepEqual(rows, ["b 1", "c 3", "d 5"]);
    });

    test("only an UPDATE OR REPLACE displaces a row of an own table", async (t) => {
      const startOwn = starting(client, pulls, withOwnTables);
      const table = "(id INTEGER PRIMARY KEY, n UNIQUE, m UNIQUE)";
      const { push, refuses } = await startOwn(
        t,
        table,
        "(1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4)",
      );
      await refuses("UPDATE t SET n = 4 WHERE id = 1", /UNIQUE constraint failed: t.n/);
      const rows = await push(
        "UPDATE OR IGNORE t SET n = 4 WHERE id = 1",
        "UPDATE OR REPLACE t SET n = 2, m = 3 WHERE id = 1",
      );
      assert.deepEqual(rows, ["1 2 3", "4 4 4"]);
    });

    test("a change of key keeps the row's later columns", async (t) => {
      const table = "(job INTEGER, who TEXT, role TEXT, PRIMARY KEY (who, job))";
      const { db, push } = await start(t, table, "(1, 'a', 'x'), (2, 'b', 'y'), (3, 'b', 'z')");
      await db.publish("ALTER TABLE t ADD COLUMN due TEXT");
      await db.sql("UPDATE t SET due = 'd' || job");
      const rows = await push(
        "UPDATE t SET who = 'b', role = 'lead' WHERE job = 1",
        "UPDATE t SET job = job - 1, role = upper(role)",
        "UPDATE t SET role = role || '!' WHERE job = 2",
      );
      assert.deepEqual(rows, ["0 b LEAD d1", "1 b Y d2", "2 b Z! d3"]);
    });

    test("a replaced row keeps its later columns, and one that is made anew does not", async (t) => {
      const table = "(id INTEGER PRIMARY KEY, title TEXT UNIQUE)";
      const five = "(1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e')";
      const { db, push } = await start(t, table, five);
      await db.publish("ALTER TABLE t ADD COLUMN due TEXT");
      await db.sql("UPDATE t SET due = 'd' || id");
      const rows = await push(
        "REPLACE INTO t VALUES (6, 'F'), (1, 'A'), (2, 'B')",
        "INSERT INTO t VALUES (3, 'C') ON CONFLICT DO UPDATE SET title = excluded.title",
        "DELETE FROM t WHERE id = 4",
        "INSERT INTO t VALUES (4, 'anew')",
        "REPLACE INTO t VALUES (4, 'D')",
        "REPLACE INTO t VALUES (7, 'e')",
      );
      assert.deepEqual(rows, ["1 A d1", "2 B d2", "3 C d3", "4 D", "6 F", "7 e d5"]);
    });

    test("upserts set only their own columns, even to the values that those had", async (t) => {
      const three = "('k', 1, 1, 1), ('l', 1, 1, 1), ('m', 1, 1, 1)";
      const { db, push } = await start(t, "(id TEXT PRIMARY KEY, a, b, c)", three);
      await db.sql("UPDATE t SET a = 2, b = 2, c = 2");
      /** @type {(rows: string, sets: string) => string} */
      const upsert = (rows, sets) =>
        `INSERT INTO t (id) VALUES ${rows} ON CONFLICT (id) DO UPDATE SET ${sets}`;
      const rows = await push(
        upsert("('new'), ('k'), ('l')", "a = 5"),
        upsert("('l')", "b = 1"),
        upsert("('k'), ('m')", "id = excluded.id"),
        "UPDATE t SET c = 7 WHERE id = 'm'",
      );
      assert.deepEqual(rows, ["k 5 2 2", "l 5 1 2", "m 2 2 7", "new"]);
    });

    test("upserts set only their own columns of a wide table", async (t) => {
      const columns = Array.from({ length: 100 }, (_, at) => `c${at}`);
      const ones = ["k", "l"].map((id) => `('${id}'${", 1".repeat(100)})`).join();
      const { db, push } = await start(t, `(id TEXT PRIMARY KEY, ${columns.join()})`, ones);
      await db.sql(`UPDATE t SET ${columns.join(" = 2, ")} = 2`);
      const set = [0, 1, 31, 32, 38, 39, 40, 79, 99];
      const rows = await push(
        `INSERT INTO t (id) VALUES ('k'), ('l')
          ON CONFLICT (id) DO UPDATE SET ${set.map((at) => `c${at} = 5`).join()}`,
      );
      const values = columns.map((_, at) => (set.includes(at) ? 5 : 2)).join(" ");
      assert.deepEqual(rows, [`k ${values}`, `l ${values}`]);
    });

    test("with no primary key, upserts of several rows end as on the phone", async (t) => {
      const { push } = await start(t, "(who TEXT UNIQUE, n INTEGER)", "('a', 1), ('b', 2)");
      const rows = await push(
        "INSERT INTO t VALUES ('c', 3), ('a', 4), ('b', 2) ON CONFLICT DO UPDATE SET n = excluded.n",
        "INSERT INTO t VALUES ('d', 5)",
        "INSERT OR IGNORE INTO t VALUES ('d', 6)",
        "UPDATE t SET n = 5 WHERE who = 'd'",
      );
      assert.deepEqual(rows, ["a 4", "b 2", "c 3", "d 5"]);
    });

    test("with no primary key, a row is found after the client's own foreign keys act", async (t) => {
      const table = `(job TEXT DEFAULT 'z' REFERENCES jobs ON UPDATE CASCADE ON DELETE SET DEFAULT, n);
        CREATE TABLE jobs (id TEXT PRIMARY KEY); INSERT INTO jobs VALUES ('a'), ('b'), ('z')`;
      for (const between of ["SELECT 1", "push"]) {
        const { db, push } = await start(t, table, "('a', 1), ('b', 2)");
        await db.publish("ALTER TABLE jobs RENAME TO tasks; ALTER TABLE t RENAME job TO task");
        const rows = await push(
          "UPDATE jobs SET id = 'c' WHERE id = 'a'",
          "UPDATE jobs SET id = 'd' WHERE id = 'c'",
          "DELETE FROM jobs WHERE id = 'b'",
          between,
          "UPDATE t SET n = n + 10",
        );
        assert.deepEqual(rows, ["d 11", "z 12"]);
      }
    });

    test("with no primary key, a child that went with its parent is not mistaken", async (t) => {
      const table = `(job TEXT, tag, FOREIGN KEY (job) REFERENCES jobs ON DELETE CASCADE);
        CREATE TABLE jobs (id TEXT PRIMARY KEY); INSERT INTO jobs VALUES ('a'), ('b')`;
      const { db, push } = await start(t, table, "('b', 'old')");
      await db.sql("INSERT INTO t VALUES ('b', 'x')");
      const rows = await push(
        "INSERT INTO t VALUES ('a', 'x')",
        "DELETE FROM jobs WHERE id = 'a'",
        "DELETE FROM t WHERE job = 'a'",
      );
      assert.deepEqual(rows, ["b old", "b x"]);
    });

    test("a change of several keys leaves the columns that it didn't set", async (t) => {
      const { db, push } = await start(
        t,
        "(id TEXT PRIMARY KEY, a, b)",
        "('k', 1, 1), ('l', 1, 1)",
      );
      await db.sql("UPDATE t SET b = 2");
      const rows = await push(
        "INSERT INTO t (id) VALUES ('k'), ('l') ON CONFLICT (id) DO UPDATE SET a = 5",
        "UPDATE t SET id = upper(id)",
      );
      assert.deepEqual(rows, ["K 5 2", "L 5 2"]);
    });

    test("own tables' names may have capitals and spaces", async (t) => {
      const tables = `(a, b); CREATE TABLE "A Log" ("A Line"); INSERT INTO "A Log" VALUES (1), (2);
        CREATE TABLE "My Jobs" (Id TEXT PRIMARY KEY, State); INSERT INTO "My Jobs" VALUES ('a', 1), ('b', 1)`;
      const startOwn = starting(client, pulls, withOwnTables);
      const { db, push, pushOwnKey } = await startOwn(t, tables, "(1, 1)");
      await push('DELETE FROM "A Log" WHERE "A Line" = 1', 'UPDATE "A Log" SET "A Line" = 3');
      await pushOwnKey('UPDATE "My Jobs" SET id = upper(id), state = 2');
      const rows = await db.sql(
        'SELECT id || state || "A Line" FROM "My Jobs", "A Log" ORDER BY 1',
      );
      assert.deepEqual(rows.flat(), ["A23", "B23"]);
    });

    test("only an UPDATE OR REPLACE displaces a row", async (t) => {
      const table = "(id TEXT PRIMARY KEY, n INTEGER UNIQUE)";
      const { push, refuses } = await start(t, table, "('a', 1), ('b', 2), ('c', 3), ('d', 4)");
      await refuses("UPDATE t SET n = 4 WHERE id = 'a'", /UNIQUE constraint failed: t.n/);
      const rows = await push(
        "UPDATE OR IGNORE t SET n = 4 WHERE id = 'a'",
        "UPDATE OR REPLACE t SET n = 2 WHERE id = 'a'",
        "UPDATE OR REPLACE t SET id = 'c' WHERE id = 'a'",
      );
      assert.deepEqual(rows, ["c 2", "d 4"]);
    });

    test("a key's columns may be in any order", async (t) => {
      const { db, push } = await start(t, "(B, c, a, PRIMARY KEY (c, B))", "(3, 5, 1), (7, 8, 2)");
      await db.publish("ALTER TABLE t ADD COLUMN due");
      await db.sql("UPDATE t SET due = 'd' || a");
      const rows = await push("UPDATE t SET c = 3 WHERE B = 3", "REPLACE INTO t VALUES (7, 8, 9)");
      assert.deepEqual(rows, ["3 3 1 d1", "7 8 9 d2"]);
    });

    test("a key's note is not taken for that of the next update", async (t) => {
      const { push } = await start(t, "(a, b, n, PRIMARY KEY (a, b))", "(1, 1, 1), (1, 2, 2)");
      const rows = await push("UPDATE OR REPLACE t SET b = 1", "UPDATE t SET a = a, n = n + 5");
      assert.deepEqual(rows, ["1 1 7"]);
    });

    test("a write that could never be pushed fails at once, and later ones sync", async (t) => {
      const { phone, push, refuses } = await start(t, "(id INTEGER PRIMARY KEY, x REAL)", "(1, 1)");
      await refuses("UPDATE t SET id = 9", /can't sync an update that sets t.id/);
      await refuses("UPDATE t SET id = 1, x = 2", /leave that column out/);
      await push("INSERT INTO t VALUES (4, 4)");
      await phone.sql("INSERT OR IGNORE INTO t VALUES (4, 4)");
      await refuses("UPDATE t SET id = 1 WHERE id = 1", /leave that column out/);
      await refuses("UPDATE t SET x = 9e999", /infinite number/);
      await refuses("INSERT INTO t VALUES (2, 2), (3, -9e999)", /infinite number/);
      assert.deepEqual(await push("UPDATE t SET x = 5"), ["1 5", "4 5"]);
    });

    test("an insert still overwrites a row that took its integer key", async (t) => {
      const { db, push } = await start(t, "(id INTEGER PRIMARY KEY, who TEXT)", "(1, 'a')");
      await db.sql("INSERT INTO t VALUES (2, 'home')");
      assert.deepEqual(await push("INSERT INTO t (who) VALUES ('phone')"), ["1 a", "2 phone"]);
    });

    test("a table without rowids takes writes", async (t) => {
      const table = "(id INTEGER PRIMARY KEY, email TEXT UNIQUE) WITHOUT ROWID, STRICT";
      const { push, refuses } = await start(t, table, "(1, 'a'), (2, 'b')");
      await refuses("INSERT INTO t VALUES (NULL, 'z')", /NOT NULL/);
      const rows = await push(
        "INSERT INTO t VALUES (3, 'c')",
        "UPDATE t SET id = 9 WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
      );
      assert.deepEqual(rows, ["3 c", "9 a"]);
    });
  });
}

for (const client of WRITING_OFFLINE) {
  const [start, startOwn] = [starting(client, 0), starting(client, 0, withOwnTables)];
  const NULLABLE = "(n INTEGER, id TEXT PRIMARY KEY)";
  const withNulls = ["UPDATE t SET n = 2", "INSERT INTO t VALUES (3, NULL)"];

  describe(client, { concurrency: true }, () => {
    test("a key with a NULL finds its row, unless several share it", async (t) => {
      const { push } = await start(t, NULLABLE, "(1, NULL)");
      assert.deepEqual(await push(...withNulls), ["2", "3"]);
      await assert.rejects(push("DELETE FROM t WHERE n = 2"), /several rows of t .* NULL/);
    });

    test("an upsert that sets a key keeps the row's other columns, or makes it again", async (t) => {
      const table = "(id TEXT PRIMARY KEY, mail UNIQUE, n, m)";
      const { db, push } = await start(t, table, "('a', 1, 0, 0), ('b', 2, 0, 0), ('c', 3, 0, 0)");
      await db.sql("UPDATE t SET m = 7");
      await db.sql("DELETE FROM t WHERE id = 'c'");
      const rows = await push(
        "INSERT INTO t VALUES ('w', 4, 0, 0), ('x', 1, 5, 0), ('y', 2, 5, 0), ('z', 3, 5, 0) " +
          "ON CONFLICT (mail) DO UPDATE SET id = excluded.id, n = excluded.n",
        "UPDATE t SET id = 'a' WHERE id = 'w'",
        "INSERT INTO t VALUES ('v', 5, 0, 0)",
        "UPDATE OR REPLACE t SET id = 'v' WHERE id = 'y'",
      );
      assert.deepEqual(rows, ["a 4 0 0", "v 2 5 7", "x 1 5 7", "z 3 5 0"]);
    });

    test("an update that would take a default for a NULL fails at once, and later ones sync", async (t) => {
      for (const key of ["PRIMARY KEY", ""]) {
        const table = `(id INTEGER ${key}, a NOT NULL DEFAULT 7, b NOT NULL DEFAULT 8)`;
        const { push, refuses } = await starting(client, 1)(t, table, "(1, 1, 1), (2, 1, 1)");
        await refuses("UPDATE OR REPLACE t SET a = NULL", /set its default instead/);
        await refuses("UPDATE t SET a = NULL", /NOT NULL/);
        const others = ["UPDATE OR IGNORE t SET a = NULL", "UPDATE OR REPLACE t SET b = 2"];
        assert.deepEqual(await push(...others), ["1 1 2", "2 1 2"]);
      }
    });

    test("an own table's columns are renamed and dropped", async (t) => {
      const { db, phone, home, push } = await startOwn(
        t,
        "(id TEXT PRIMARY KEY, a, b)",
        "('k', 1, 2)",
      );
      await push("ALTER TABLE t RENAME COLUMN a TO c");
      assert.deepEqual(await db.sql("SELECT c FROM t"), [[1]]);
      await phone.sql("ALTER TABLE t DROP COLUMN b");
      await phone.sql("push");
      assert.deepEqual(await home(), ["k 1"]);
    });

    test("a column is dropped beside tables with no key", async (t) => {
      const tables = `(n, id TEXT PRIMARY KEY, m); CREATE TABLE log (line); CREATE TABLE tags (tag UNIQUE)`;
      const { push } = await startOwn(t, tables, "(1, 'k', 2)");
      const rows = await push("ALTER TABLE t DROP COLUMN n", "UPDATE t SET id = 'l', m = 3");
      assert.deepEqual(rows, ["l 3"]);
    });

    test("expected to fail: a column of a unique key is renamed", async (t) => {
      const { push } = await startOwn(t, "(id INTEGER PRIMARY KEY, a UNIQUE)", "(1, 2)");
      await assert.rejects(push("ALTER TABLE t RENAME COLUMN a TO b"), /tw_sync_/, GONE);
    });

    test("expected to fail: a column of a table with no key is dropped", async (t) => {
      const { push } = await startOwn(t, "(a, b)", "(1, 2)");
      await assert.rejects(push("ALTER TABLE t DROP COLUMN b"), /tw_sync_/, GONE);
    });

    test("expected to fail: a delete of the first of many new rows with no key is refused", async (t) => {
      const { db, phone, push } = await start(t, "(n, m)", "(0, 0)");
      await db.sql("INSERT INTO t(rowid) VALUES (5000)");
      await phone.sql("INSERT INTO t SELECT value, 1 FROM generate_series(1, 1025)");
      await phone.sql("push");
      await db.sql("UPDATE t SET m = 2 WHERE n = 1");
      assert.ok((await push("DELETE FROM t WHERE n = 1")).includes("1 2"), GONE);
    });

    test("a table with no key is dropped, across a pull", async (t) => {
      const tables = `${NULLABLE}; CREATE TABLE log (line)`;
      const { db, push } = await starting(client, 2, withOwnTables)(t, tables, "(1, 'k')");
      assert.deepEqual(await push("DROP TABLE log", "UPDATE t SET n = 2"), ["2 k"]);
      await assert.rejects(db.sql("SELECT * FROM log"), /no such table/);
    });

    test("a column is dropped after a table", async (t) => {
      const tables = `(id TEXT PRIMARY KEY, n, m); CREATE TABLE old (id TEXT PRIMARY KEY, n UNIQUE)`;
      const { push } = await starting(client, 2, withOwnTables)(t, tables, "('k', 1, 2)");
      assert.deepEqual(await push("DROP TABLE old", "ALTER TABLE t DROP COLUMN n"), ["k 2"]);
    });

    test("a change of part of an own table's key keeps the other columns that it set", async (t) => {
      const { push } = await startOwn(t, "(x, y, n, m, PRIMARY KEY (x, y))", "(1, 1, 0, 0)");
      const rows = await push("UPDATE t SET x = 2, n = 5", "UPDATE t SET x = 2, m = 6");
      assert.deepEqual(rows, ["2 1 5 6"]);
    });

    test("a pull replays a change of case in an own table's key that ignores case", async (t) => {
      const table = "(id TEXT COLLATE NOCASE PRIMARY KEY, n)";
      const { db, phone, push } = await startOwn(t, table, "('k', 1), ('l', 1)");
      await phone.sql("UPDATE t SET id = upper(id), n = 2");
      await db.sql("INSERT INTO ticks VALUES (NULL)");
      await phone.sql("pull");
      assert.deepEqual(await push(), ["K 2", "L 2"]);
    });

    test("no update sorts the file's unpushed changes", async (t) => {
      for (const table of ["(id INTEGER PRIMARY KEY, n)", "(id, n)"]) {
        const { phone } = await start(t, table, "(1, 1)");
        const plan = await phone.sql("EXPLAIN QUERY PLAN UPDATE t SET n = 2");
        assert.match(String(plan), /turso_cdc/);
        assert.doesNotMatch(String(plan), /SORTER/);
      }
    });

    test("expected to fail: a column is dropped after a table with no key", async (t) => {
      const tables = `${NULLABLE}; CREATE TABLE old (id)`;
      const { push } = await startOwn(t, tables, "(1, 'k')");
      const pushed = push("DROP TABLE old", "ALTER TABLE t DROP COLUMN n");
      await assert.rejects(pushed, /sync between DROP TABLE and ALTER TABLE/i, GONE);
    });

    test("pulls replay the renaming of columns", async (t) => {
      const tables = `${NULLABLE}; CREATE INDEX by_n ON t (n); CREATE TABLE "A log" (Line)`;
      const startPulling = starting(client, 2, withOwnTables);
      const { db, push, pushOwnKey } = await startPulling(t, tables, "(1, 'k')");
      await push(
        "ALTER TABLE t RENAME COLUMN n TO m",
        'ALTER TABLE "A log" RENAME COLUMN line TO words',
        "ALTER TABLE t RENAME COLUMN m TO o",
        "UPDATE t SET o = 3",
      );
      await pushOwnKey("ALTER TABLE t RENAME COLUMN o TO p", "UPDATE t SET p = 2, id = 'l'");
      assert.deepEqual(await db.sql("SELECT p, id FROM t"), [[2, "l"]]);
      assert.deepEqual(await db.sql('SELECT words FROM "A log"'), []);
    });

    test("a temporary namesake of a table is refused, and one that is made anew is not", async (t) => {
      const { home, push } = await startOwn(t, NULLABLE, "(1, 'k')");
      const insert = "INSERT INTO t VALUES (2, 'k')";
      assert.deepEqual(await push("DROP TABLE t", `CREATE TABLE t ${NULLABLE}`, insert), ["2 k"]);
      const pushed = push(`CREATE TEMP TABLE t ${NULLABLE}`, "INSERT INTO temp.t VALUES (3, 'k')");
      await assert.rejects(pushed, /temporary table named t/);
      assert.deepEqual(await home(), ["2 k"]);
    });

    test("expected to fail: a temporary namesake of a table is refused after a pull", async (t) => {
      const { push } = await starting(client, 1)(t, NULLABLE, "(1, 'k')");
      const made = [`CREATE TEMP TABLE t ${NULLABLE}`, "INSERT INTO temp.t VALUES (3, 'k')"];
      assert.deepEqual(await push(...made), ["3 k"], GONE);
    });

    test("a phone's index on an app's table stops no push", async (t) => {
      const { push } = await start(t, NULLABLE, "(1, 'k')");
      const index = "CREATE INDEX by_n ON t (n)";
      assert.deepEqual(await push(index, "UPDATE t SET n = 2"), ["2 k"]);
      assert.deepEqual(await push(index, "UPDATE t SET n = 3", "DROP INDEX by_n"), ["3 k"]);
    });

    test("a pull fails sooner than lose the changes to keys with a NULL", async (t) => {
      const [db, path] = [await workspace(`${TICKS}; CREATE TABLE t ${NULLABLE}`), newPath()];
      await db.sql("INSERT INTO t VALUES (1, NULL)");
      const phone = await phoneOf(t, client, db, path);
      for (const sql of withNulls) await phone.sql(sql);
      await db.sql("INSERT INTO ticks VALUES (NULL)");
      await assert.rejects(phone.sql("pull"), /NULL in its primary key.*push first/);
      await phone.close();
      for (const it of [await phoneOf(t, client, db, path), db])
        assert.deepEqual(await it.sql("SELECT n FROM t ORDER BY n"), [[2], [3]]);
    });

    test("expected to fail: a phone's trigger, view and name for a table reach the home", async (t) => {
      const { db, push } = await startOwn(t, "(id INTEGER PRIMARY KEY, n)", "(1, 1)");
      await push(
        "CREATE TRIGGER mine AFTER INSERT ON t BEGIN SELECT 1; END",
        "CREATE VIEW mine_too AS SELECT 1",
        "ALTER TABLE ticks RENAME TO mine_now",
      );
      assert.deepEqual(
        await db.sql("SELECT 1 FROM sqlite_schema WHERE name LIKE 'mine%'"),
        [],
        GONE,
      );
    });

    test("a keyless table that a phone made takes changes only if it is new to the home", async (t) => {
      const { db, push } = await startOwn(t, "(id INTEGER PRIMARY KEY, n)", "(1, 1)");
      const use = (/** @type {string} */ table) =>
        push(
          `CREATE TABLE ${table} (who)`,
          `INSERT INTO ${table} VALUES (1), (2)`,
          `DELETE FROM ${table} WHERE who = 1`,
        );
      await use("calls");
      assert.deepEqual(await db.sql("SELECT who FROM calls"), [[2]]);
      await db.sql("CREATE TABLE visits AS SELECT 'home' AS who");
      await assert.rejects(use("visits"), /visits has no primary key/);
      assert.deepEqual(await db.sql("SELECT who FROM visits"), [["home"]]);
    });

    test("a change of key in a table that a phone made is applied or refused", async (t) => {
      const { db, phone, push } = await startOwn(t, "(id INTEGER PRIMARY KEY, n)", "(1, 1)");
      await phone.sql("CREATE TABLE parts (code TEXT PRIMARY KEY)");
      const pushed = push("INSERT INTO parts VALUES ('a')", "push", "UPDATE parts SET code = 'b'");
      if (client !== "pyturso") return assert.rejects(pushed, /sets the key of parts finds no row/);
      await pushed;
      assert.deepEqual(await db.sql("SELECT * FROM parts"), [["b"]]);
    });

    test("a table whose namesake would convert its values waits until that is renamed", async (t) => {
      const { db, push } = await startOwn(t, "(id INTEGER PRIMARY KEY, n)", "(1, 1)");
      await db.sql("CREATE TABLE towns (id TEXT PRIMARY KEY, zip INTEGER)");
      const create = "CREATE TABLE towns (id TEXT PRIMARY KEY, zip VARCHAR(5))";
      await assert.rejects(push(create, "INSERT INTO towns VALUES ('a', '00501')"), /another type/);
      await db.sql("ALTER TABLE towns RENAME TO places");
      await push();
      assert.deepEqual(await db.sql("SELECT zip FROM towns"), [["00501"]]);
    });

    test("the rebuild of a table that is empty on the phone drops none of the home's rows", async (t) => {
      const { db, home, push } = await startOwn(t, "(id INTEGER PRIMARY KEY, n)", "(1, 1)");
      await push("DELETE FROM t");
      await db.sql("INSERT INTO t VALUES (2, 2)");
      const create = "CREATE TABLE fresh (id INTEGER PRIMARY KEY, n, m)";
      await assert.rejects(
        push(create, "DROP TABLE t", "ALTER TABLE fresh RENAME TO t"),
        /rebuilt t/,
      );
      assert.deepEqual(await home(), ["2 2"]);
    });

    test("a phone's new column is pushed after a pull that brought none", async (t) => {
      const { db, push } = await starting(client, 2, withOwnTables)(t, NULLABLE, "(1, 'k')");
      await db.sql("ALTER TABLE t ADD COLUMN city");
      await push();
      const rows = await push(
        "ALTER TABLE t ADD COLUMN note",
        "UPDATE t SET city = 'c', note = 'n'",
      );
      assert.deepEqual(rows, ["1 k c n"]);
    });

    test("a row from before a column was required takes its default", async (t) => {
      const { db, phone, push } = await start(t, "(id TEXT PRIMARY KEY, a, b)", "('k', 1, 1)");
      await phone.sql("INSERT INTO t (id) VALUES ('l'), ('m')");
      await db.publish(`ALTER TABLE t ALTER COLUMN a TO a NOT NULL DEFAULT 5;
        ALTER TABLE t ALTER COLUMN b TO b NOT NULL DEFAULT 6`);
      assert.deepEqual(await push(), ["k 1 1", "l 5 6", "m 5 6"]);
    });

    test("an older version's file loses the CHECK that a later one drops", async (t) => {
      const table = "(id TEXT PRIMARY KEY, a CHECK (a > 0), b CHECK (b > 0))";
      const { db, push, refuses } = await start(t, table, "('k', 1, 1)");
      await db.publish("ALTER TABLE t ALTER COLUMN a TO a; ALTER TABLE t RENAME b TO c");
      await db.sql("UPDATE t SET a = -1");
      await push();
      await refuses("UPDATE t SET b = -1", /CHECK/);
      assert.deepEqual(await push("UPDATE t SET a = -2"), ["k -2 1"]);
    });

    test("expected to fail: setting an integer key is refused after an ignored insert of it", async (t) => {
      const { push } = await start(t, "(id INTEGER PRIMARY KEY, n INTEGER)", "(1, 1)");
      const pushed = push("INSERT OR IGNORE INTO t VALUES (1, 2)", "UPDATE t SET id = 1, n = 2");
      await assert.rejects(pushed, /cdc_mode must be/, GONE);
    });

    test("a row is made anew after an ignored insert of it", async (t) => {
      const { db, push } = await start(t, "(id TEXT PRIMARY KEY, n INTEGER)", "('a', 1)");
      await db.publish("ALTER TABLE t ADD COLUMN due TEXT");
      await db.sql("UPDATE t SET due = 'old'");
      const rows = await push(
        "INSERT OR IGNORE INTO t VALUES ('a', 2)",
        "DELETE FROM t",
        "INSERT INTO t VALUES ('a', 3)",
      );
      assert.deepEqual(rows, ["a 3"]);
    });

    test("expected to fail: a pull replays a REPLACE of a new row with no key", async (t) => {
      const { db, push } = await starting(client, 1)(t, "(who UNIQUE, n)", "('a', 1)");
      await db.sql("INSERT INTO t VALUES ('home', 1)");
      const pushed = push("INSERT INTO t VALUES ('b', 1)", "REPLACE INTO t VALUES ('b', 2)");
      await assert.rejects(pushed, /failed to replay.*UNIQUE/, GONE);
    });

    test("expected to fail: an infinite number in an own table stops no push", async (t) => {
      const { push } = await startOwn(t, "(id INTEGER PRIMARY KEY, n)", "(1, 1)");
      await assert.rejects(push("UPDATE t SET n = 9e999"), /must be a number/, GONE);
    });
  });
}

test("a transform skips a refused change, across a pull, and keeps the others", async (t) => {
  const db = await workspace(`${TICKS}; CREATE TABLE t (id TEXT PRIMARY KEY, n REFERENCES ticks)`);
  const phone = await connect({
    path: newPath(),
    url: db.url,
    authToken: db.authToken,
    transform: (change) => (change.after?.n === 99 ? { operation: "skip" } : null),
  });
  t.after(() => phone.close());
  await phone.exec("INSERT INTO t VALUES ('a', 99), ('b', NULL); REPLACE INTO t VALUES ('b', 1)");
  await db.sql("INSERT INTO ticks VALUES (1)");
  await phone.pull();
  await phone.push();
  await phone.exec("INSERT INTO t VALUES ('c', 99), ('d', 1)");
  await phone.push();
  assert.deepEqual((await db.sql("SELECT id || n FROM t ORDER BY id")).flat(), ["b1", "d1"]);
});

test("a push in the smallest batches keeps each note with its change", async (t) => {
  const db = await workspace(
    "CREATE TABLE t (id TEXT PRIMARY KEY, n UNIQUE); CREATE TABLE visits (who)",
  );
  await db.sql("INSERT INTO t VALUES ('a', 1), ('b', 2)");
  const { url, authToken } = db.at(1);
  const phone = await connect({
    path: newPath(),
    url,
    authToken,
    pushOperationsThreshold: 1,
  });
  t.after(() => phone.close());
  await db.publish("ALTER TABLE t ADD COLUMN due TEXT");
  await db.sql("UPDATE t SET due = 'd' || n");
  await db.sql("INSERT INTO visits VALUES ('home')");
  await phone.exec("REPLACE INTO t VALUES ('a', 3), ('b', 4)");
  await phone.exec("INSERT INTO visits VALUES ('phone'); DELETE FROM visits");
  await phone.push();
  assert.deepEqual((await db.sql("SELECT n || due FROM t ORDER BY id")).flat(), ["3d1", "4d2"]);
  assert.deepEqual(await db.sql("SELECT who FROM visits"), [["home"]]);
});

test("expected to fail: in JavaScript, a statement's second conflict is pushed", async (t) => {
  const start = starting(WRITING_OFFLINE[0], 0);
  const rows = "(1, 1), (2, 2), (3, 3), (4, 4)";
  const keyed = await start(t, "(id INTEGER PRIMARY KEY, n INTEGER UNIQUE)", rows);
  await assert.rejects(
    keyed.push("UPDATE OR REPLACE t SET n = n + 2 WHERE id < 3"),
    /UNIQUE/,
    GONE,
  );
});

test("expected to fail: a pull replays an upsert of several rows with no primary key", async (t) => {
  const { push } = await starting(WRITING_OFFLINE[0], 1)(t, "(id UNIQUE, n)", "(1, 0), (2, 0)");
  const upsert = "INSERT INTO t VALUES (2, 1), (1, 1), (1, 1) ON CONFLICT DO UPDATE SET n = 1";
  await assert.rejects(push(upsert), /replay.*UNIQUE/, GONE);
});

test("an upsert takes no more notes for many columns than for one", async (t) => {
  const db = await workspace("CREATE TABLE t (id INTEGER PRIMARY KEY, a, b, c, d)");
  await db.sql("INSERT INTO t (id) VALUES (1)");
  const changesOf = async (/** @type {string} */ sets) => {
    let changes = 0;
    const transform = () => {
      changes++;
      return null;
    };
    const { url, authToken } = db.at(1);
    const phone = await connect({ path: newPath(), url, authToken, transform });
    t.after(() => phone.close());
    await phone.exec(`INSERT INTO t (id) VALUES (1) ON CONFLICT DO UPDATE SET ${sets}`);
    await phone.push();
    return changes;
  };
  assert.equal(await changesOf("a = 1, b = 1, c = 1, d = 1"), await changesOf("a = 2"));
  assert.deepEqual(await db.sql("SELECT a, d FROM t"), [[2, 1]]);
});
