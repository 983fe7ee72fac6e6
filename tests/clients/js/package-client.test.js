// The package's own client must give the results and the errors that @libsql/client gives.

import { LibsqlError, createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { test } from "node:test";
import { createDatabase } from "./cluster.js";
import { WAYS, watch } from "./package-ways.js";
import { createFetch, createOwnClient } from "./packed.js";

/** @import { Client, ResultSet } from "@libsql/client" */

const INTEGERS = [0n, 6n, 7n, 13n, 48n, 49n, 52n, 53n, 55n, 56n, 62n]
  .flatMap((bits) => [(1n << bits) - 1n, 1n << bits])
  .flatMap((n) => [n, -n, -n - 1n]);
/** @type {any[]} */
const VALUES = [
  ...[...INTEGERS, 2n ** 63n - 1n, -(2n ** 63n), 2n ** 63n],
  ...[0, -0, 1, 1.5, -1e308, 5e-324, 1e21, NaN, Infinity, true, false, null, undefined],
  ...["", "a\0b", "\ufeffé😀", "\ud83d", "x".repeat(200), "é".repeat(40_000), "y".repeat(300_000)],
  ...[new Uint8Array(0), Buffer.from("blob"), new Uint8Array([9, 0, 255]).buffer],
  ...[new Date(1e12), new Date(NaN), { toString: () => "object" }, [1, 2]],
];
const INSERT = "INSERT INTO things (what) VALUES (?) RETURNING id, what, typeof(what)";
const MANY = "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 30000)";

/** @type {((db: Client) => Promise<ResultSet | ResultSet[] | void>)[]} */
const STEPS = [
  (db) =>
    db.executeMultiple(`CREATE TABLE things (id INTEGER PRIMARY KEY, what, "__proto__" TEXT);
      CREATE TABLE parts (thing REFERENCES things DEFERRABLE INITIALLY DEFERRED)`),
  ...VALUES.map((value) => (/** @type {Client} */ db) => db.execute(INSERT, [value])),
  (db) => db.execute({ sql: "SELECT :a, @b, $c", args: { a: 1, "@b": "two", c: 3n } }),
  (db) => db.execute("SELECT :a", { b: 1 }),
  (db) => db.execute("SELECT ?, ?", [1]),
  (db) =>
    db.execute(`SELECT 1 AS a, 2 AS a, 3 AS length, 4 AS "", 5 AS "0", * FROM things LIMIT 2`),
  (db) => db.execute(`SELECT 1 AS "1", 2`),
  (db) => db.execute("SELECT CAST(x'61ff62' AS TEXT), 9e999, -9e999"),
  (db) => db.execute("SELECT * FROM things WHERE 0"),
  (db) => db.execute(`${MANY} SELECT i, printf('%.100c', 'x') FROM n`),
  (db) => db.execute(`SELECT '${"long ".repeat(2000)}'`),
  (db) => db.execute("UPDATE things SET what = 1 WHERE id < 4"),
  (db) => db.execute("SELECT nonsense"),
  (db) => db.execute("SELECT 1; SELECT 2"),
  (db) => db.execute(""),
  (db) => db.execute("BEGIN"),
  (db) => db.batch([]),
  (db) => db.batch([[INSERT, [1]], { sql: INSERT, args: [2] }, "SELECT count(*) FROM things"]),
  (db) => db.batch([[INSERT, [1]], "INSERT INTO things (id) VALUES (1)", [INSERT, [3]]], "write"),
  (db) => db.batch(["SELECT 1", [INSERT, [1]]], "read"),
  (db) => db.batch(["PRAGMA defer_foreign_keys", "INSERT INTO parts VALUES (-1)"], "write"),
  (db) => db.batch(["COMMIT", [INSERT, ["after"]]], "write"),
  (db) => db.batch(["SELECT 1"], /** @type {any} */ ("sideways")),
  (db) => db.batch(Array.from({ length: 200 }, (_, n) => `SELECT ${n} AS c${n}`)),
  (db) => db.migrate(["CREATE TABLE more (x)"]),
  async (db) => {
    const transaction = await db.transaction();
    await transaction.execute({ sql: INSERT, args: ["open"] });
    await transaction.commit();
  },
  (db) => db.execute("SELECT id, length(what), typeof(what) FROM things"),
  (db) => (db.close(), db.execute("SELECT 1")),
];

/** @param {Promise<ResultSet | ResultSet[] | void>} step */
async function outcome(step) {
  /** @param {ResultSet} result */
  const whole = (result) => ({
    ...result,
    rows: result.rows.map((row) => Object.entries(Object.getOwnPropertyDescriptors(row))),
    json: result.toJSON(),
  });
  try {
    return [(await step) ?? []].flat().map(whole);
  } catch (/** @type {any} */ error) {
    const { name, message, code, statementIndex, cause } = error;
    const isLibsql = error instanceof LibsqlError;
    return { name, message, code, statementIndex, isLibsql, cause: [cause?.message, cause?.code] };
  }
}

for (const way of WAYS.filter((way) => way.createClient === createOwnClient)) {
  for (const intMode of /** @type {const} */ (["number", "bigint", "string"])) {
    test(`${way.name}, with integers as ${intMode}s, it answers as @libsql/client does`, async (t) => {
      const [seen, fetch] = [watch(t, way), createFetch()];
      const own = createOwnClient({ ...(await createDatabase()), intMode, fetch });
      const stock = createClient({ ...(await createDatabase()), intMode });
      for (const [place, step] of STEPS.entries()) {
        const [got, expected] = await Promise.all([outcome(step(own)), outcome(step(stock))]);
        assert.deepEqual([place, got], [place, expected]);
      }
      assert.ok(seen.posts.filter((post) => post.form === way.form).length > VALUES.length);
    });
  }
}

test("more statements, columns and requests than a connection keeps are each answered rightly", async () => {
  const db = createOwnClient({ ...(await createDatabase()), concurrency: 3000 });
  const ask = async (/** @type {number} */ n) => {
    const { rows } = await db.execute(`SELECT ${n} AS c${n} /* ${"é".repeat(n % 7 ? 0 : 3000)} */`);
    assert.deepEqual(rows, [{ [`c${n}`]: n }]);
  };
  await Promise.all(Array.from({ length: 20_000 }, (_, n) => ask((n * 7919) % 9000)));
});

test("each request on a connection is judged by its own token", async () => {
  const [a, b, fetch] = [await createDatabase(), await createDatabase(), createFetch()];
  const ask = (/** @type {string} */ url, /** @type {string | undefined} */ authToken) =>
    createOwnClient({ url, authToken, fetch })
      .execute("SELECT 1")
      .then(
        () => "ok",
        (error) => error.code,
      );
  const tries = [a, b].flatMap(({ url }) =>
    [a.authToken, b.authToken, undefined].map((token) => ask(url, token)),
  );
  assert.deepEqual(await Promise.all(tries), [
    ...["ok", "FORBIDDEN", "UNAUTHORIZED"],
    ...["FORBIDDEN", "ok", "UNAUTHORIZED"],
  ]);
});
