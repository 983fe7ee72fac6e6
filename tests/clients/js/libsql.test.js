// @libsql/client, over HTTP and over a WebSocket.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { describe, test } from "node:test";
import { createDatabase, manage, now, regions } from "./cluster.js";

/** @typedef {import("@libsql/client").Client} Client */

/**
 * @param {Pick<Client, "execute">} client
 * @param {import("@libsql/client").InStatement} statement
 */
async function rows(client, statement) {
  return (await client.execute(statement)).rows.map((row) => Array.from(row));
}

for (const scheme of ["http", "ws"]) {
  describe(scheme, { concurrency: true }, () => {
    /**
     * @param {import("node:test").TestContext} t
     * @param {import("@libsql/client").Config} config
     */
    const connect = (t, config, path = "") => {
      const client = createClient({ ...config, url: config.url.replace(/^http/, scheme) + path });
      t.after(() => client.close());
      return client;
    };

    /** @param {import("node:test").TestContext} t */
    const withJobs = async (t) => {
      const db = await createDatabase();
      const client = connect(t, db);
      await client.execute("CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT UNIQUE)");
      return { db, client };
    };

    test("writes and reads", async (t) => {
      const { client } = await withJobs(t);
      const insert = await client.execute("INSERT INTO jobs VALUES (?, ?)", [41, "boiler"]);
      assert.deepEqual([insert.rowsAffected, insert.lastInsertRowid], [1, 41n]);
      const read = await client.execute("SELECT * FROM jobs WHERE title = :t", { t: "boiler" });
      assert.deepEqual(
        [read.columns, read.columnTypes],
        [
          ["id", "title"],
          ["INTEGER", "TEXT"],
        ],
      );
      assert.deepEqual(Array.from(read.rows[0]), [41, "boiler"]);
      await assert.rejects(client.execute("INSERT INTO jobs VALUES (42, 'boiler')"), {
        code: "SQLITE_CONSTRAINT",
      });
      await assert.rejects(client.execute("SELEKT 1"), { code: "SQL_PARSE_ERROR" });
      await assert.rejects(client.execute("SELECT nope FROM jobs"), { code: "SQL_INPUT_ERROR" });
      await assert.rejects(client.execute("SELECT * FROM nope"), { code: "SQLITE_UNKNOWN" });
    });

    test("keeps every kind of value, at home and in the past", async (t) => {
      const db = { ...(await createDatabase()), intMode: /** @type {const} */ ("bigint") };
      const client = connect(t, db);
      const bytes = Uint8Array.from([0, 255, 7, 1]).buffer;
      const values = [null, -(2n ** 63n), 2n ** 63n - 1n, 0.1, 5e-324, "", 'a\0"\\\n𝄞', bytes];
      await client.batch([
        "CREATE TABLE t (v)",
        ...values.map((value) => ({ sql: "INSERT INTO t VALUES (?)", args: [value] })),
        "INSERT INTO t VALUES (9e999)",
      ]);
      for (const reader of [client, connect(t, db, `at/${await now()}/`)]) {
        const read = await rows(reader, "SELECT v FROM t ORDER BY rowid");
        assert.deepEqual(read.flat(), [...values, Infinity]);
      }
    });

    test("applies a batch wholly or not at all", async (t) => {
      const { client } = await withJobs(t);
      const insert = (/** @type {string} */ title) => ({
        sql: "INSERT INTO jobs (title) VALUES (?)",
        args: [title],
      });
      await client.batch(["a", "b"].map(insert), "write");
      await assert.rejects(client.batch(["c", "a"].map(insert), "write"), /UNIQUE/);
      await assert.rejects(client.batch([insert("d")], "read"));
      assert.deepEqual(await rows(client, "SELECT title FROM jobs"), [["a"], ["b"]]);
    });

    test("hides a transaction until it commits", async (t) => {
      const { client } = await withJobs(t);
      for (const end of /** @type {const} */ (["rollback", "close", "commit"])) {
        const transaction = await client.transaction("write");
        await transaction.execute("INSERT INTO jobs (title) VALUES ('first')");
        await transaction.execute({ sql: "INSERT INTO jobs (title) VALUES (?)", args: [end] });
        assert.deepEqual(await rows(transaction, "SELECT count(*) FROM jobs"), [[2]]);
        assert.deepEqual(await rows(client, "SELECT count(*) FROM jobs"), [[0]]);
        await transaction[end]();
      }
      assert.deepEqual(await rows(client, "SELECT title FROM jobs WHERE id = 2"), [["commit"]]);
    });

    test("loses no update among concurrent transactions", async (t) => {
      const { client } = await withJobs(t);
      await client.execute("INSERT INTO jobs VALUES (0, 'counter')");
      const increment = async () => {
        const transaction = await client.transaction("write");
        const [[id]] = await rows(transaction, "SELECT id FROM jobs");
        await transaction.execute({ sql: "UPDATE jobs SET id = ?", args: [Number(id) + 1] });
        await transaction.commit();
      };
      await Promise.all(Array.from({ length: 10 }, increment));
      assert.deepEqual(await rows(client, "SELECT id FROM jobs"), [[10]]);
    });

    test("runs scripts, and migrations with foreign keys off", async (t) => {
      const { client } = await withJobs(t);
      await client.executeMultiple(`
        CREATE TABLE notes (job REFERENCES jobs ON DELETE CASCADE);
        INSERT INTO jobs VALUES (1, 'a; b'); INSERT INTO notes VALUES (1);`);
      await assert.rejects(client.execute("INSERT INTO notes VALUES (2)"), /FOREIGN KEY/);
      await client.migrate([
        "CREATE TABLE new_jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL)",
        "INSERT INTO new_jobs SELECT * FROM jobs",
        "DROP TABLE jobs",
        "ALTER TABLE new_jobs RENAME TO jobs",
      ]);
      const joined = await rows(client, "SELECT title FROM notes JOIN jobs ON id = job");
      assert.deepEqual(joined, [["a; b"]]);
    });

    test("carries a large request and a large reply", async (t) => {
      const { client } = await withJobs(t);
      const title = "é".repeat(500_000);
      await client.execute("INSERT INTO jobs VALUES (1, ?)", [title]);
      const many = await rows(
        client,
        `
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000)
        SELECT i, (SELECT title FROM jobs WHERE id = i) FROM n`,
      );
      assert.deepEqual([many.length, many[0], many[49_999]], [50_000, [1, title], [50_000, null]]);
    });

    test("is told that a request is too large, though it is still sending it", async (t) => {
      const client = connect(t, await createDatabase());
      await assert.rejects(client.execute("SELECT ?", ["x".repeat(40 << 20)]), /limited to 32 MiB/);
    });

    test("reads the past, under the schema of its time", async (t) => {
      const { db, client } = await withJobs(t);
      await client.execute("INSERT INTO jobs VALUES (1, 'before')");
      const past = connect(t, db, `at/${await now()}/`);
      await client.batch(["ALTER TABLE jobs ADD due", "UPDATE jobs SET title = 'after'"]);
      assert.deepEqual(await rows(past, "SELECT * FROM jobs"), [[1, "before"]]);
      await assert.rejects(past.execute("DELETE FROM jobs"), { code: "READ_ONLY" });

      const transaction = await past.transaction("read");
      assert.deepEqual(await rows(transaction, "SELECT count(*) FROM jobs"), [[1]]);
      assert.deepEqual(await rows(transaction, "SELECT title FROM jobs"), [["before"]]);
      await transaction.commit();

      const changed = [[1, "after", null]];
      assert.deepEqual(
        await rows(connect(t, db, `at/${await now()}/`), "SELECT * FROM jobs"),
        changed,
      );
      const { snapshot } = await manage("GET", "/v1/lake");
      assert.deepEqual(
        await rows(connect(t, db, `at/${snapshot}/`), "SELECT * FROM jobs"),
        changed,
      );
    });

    test("speaks an older schema version", async (t) => {
      const app = `app-${randomUUID()}`;
      const publish = (/** @type {number} */ version, /** @type {string} */ sql) =>
        manage("PUT", `/v1/apps/${app}/versions/${version}`, { sql });
      await publish(1, "CREATE TABLE jobs (title TEXT)");
      const db = await createDatabase(app);
      await publish(2, "ALTER TABLE jobs ADD urgent INTEGER DEFAULT 0");
      const old = connect(t, db, "schema/1/");
      await old.execute("INSERT INTO jobs VALUES ('from an old phone')");
      assert.deepEqual(await rows(old, "SELECT * FROM jobs"), [["from an old phone"]]);
      assert.deepEqual(await rows(connect(t, db), "SELECT * FROM jobs"), [
        ["from an old phone", 0],
      ]);
    });

    test("keeps its URL through a move", async (t) => {
      const { db, client } = await withJobs(t);
      await manage("POST", `/v1/databases/${db.name}/move`, { region: (await regions())[1] });
      const transaction = await client.transaction("write");
      await transaction.execute("INSERT INTO jobs VALUES (1, 'sent on')");
      await transaction.execute("INSERT INTO jobs VALUES (2, 'steered')");
      await transaction.commit();
      assert.deepEqual(await rows(client, "SELECT count(*) FROM jobs"), [[2]]);
    });

    test("is held to its token", async (t) => {
      const [{ db }, other] = [await withJobs(t), await createDatabase()];
      const { token } = await manage("POST", "/v1/tokens", { db: db.name, read_only: true });
      const reader = connect(t, { ...db, authToken: token });
      assert.deepEqual(await rows(reader, "SELECT * FROM jobs"), []);
      await assert.rejects(reader.execute("DROP TABLE jobs"), { code: "READ_ONLY" });
      const stranger = connect(t, { ...db, authToken: other.authToken });
      await assert.rejects(stranger.execute("SELECT 1"), { code: "FORBIDDEN" });
      await assert.rejects(connect(t, { url: db.url }).execute("SELECT 1"), {
        code: "UNAUTHORIZED",
      });
    });
  });
}

test("a URL without its closing slash is told so", async () => {
  const db = await createDatabase();
  const client = createClient({ ...db, url: db.url.slice(0, -1) });
  await assert.rejects(client.execute("SELECT 1"), /closing slash/);
});
