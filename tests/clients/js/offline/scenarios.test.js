// Each scenario runs some steps on a phone and at the office, and then syncs. Most of them lose data
// with a client that makes its push from a replay. Here each ends right, refused or rejected.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { DRIVER, DRIVERS } from "./drivers.js";
import { failsWith, workspace } from "./workspace.js";

/**
 * @import { Phone, Workspace } from "./workspace.js"
 * @typedef {string | ((phone: Phone, home: Workspace) => Promise<unknown>)} Step A string is the phone's SQL.
 * @typedef {object} Scenario
 * @property {string} [schema]
 * @property {string} [seed] The office runs it before the phone's first sync.
 * @property {Step[]} steps
 * @property {string} [query] It must give `rows` at the home, and on the phone too.
 * @property {unknown[][]} rows
 * @property {string[]} [rejected] The codes that the phone is left with.
 */

const T = "CREATE TABLE t(id TEXT PRIMARY KEY, a, b);";
const UNIQUE = "CREATE TABLE t(id TEXT PRIMARY KEY, a UNIQUE, b UNIQUE);";
const COUNTED = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, a, b);";
const KEYLESS = "CREATE TABLE t(a, b);";
const CHILD = `CREATE TABLE c(id TEXT PRIMARY KEY, t REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);`;
const K = "INSERT INTO t VALUES ('k', 1, 2)";
const KM = `${K}, ('m', 3, 4)`;
const WITH_CHILD = "SELECT t.*, c.id FROM t LEFT JOIN c ON t.id = c.t ORDER BY 1";
const UNCHANGED = [["k", 1, 2]];

/** @type {(sql: string) => Step} */
const office = (sql) => (_, home) => home.office(sql);
/** @type {(sql: string) => Step} */
const release = (sql) => (_, home) => home.publish(sql);
/** @type {(sql: string, code?: string) => Step} */
const refused =
  (sql, code = "NOT_SYNCABLE") =>
  (phone) =>
    failsWith(phone.execute(sql), code);
/** @type {Step} */
const push = (phone) => phone.push();
/** @type {Step} It has something to apply, so the outbox is taken off the tables and put back. */
const pull = async (phone, home) => {
  await home.office("INSERT INTO tick VALUES (hex(randomblob(8)))");
  await phone.pull();
};
/** @type {(...rows: unknown[][]) => Step} */
const shows =
  (...rows) =>
  async (phone) =>
    assert.deepEqual(await phone.rows("SELECT * FROM t ORDER BY 1, 2"), rows);
const child = office("INSERT INTO c VALUES ('c', 'k')");
const series = (/** @type {number} */ count) =>
  `WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ${count})`;

/** @type {Record<string, Scenario>} */
const CONFLICTS = {
  "an insert doesn't overwrite the office's row, and neither do edits of it": {
    schema: T + CHILD,
    steps: [
      "INSERT INTO t VALUES ('k', 'phone', 0)",
      "UPDATE t SET b = 1 WHERE id = 'k'",
      "INSERT INTO c VALUES ('c', 'k')",
      "DELETE FROM c",
      "INSERT INTO t VALUES ('n', 2, 2)",
      office("INSERT INTO t VALUES ('k', 'office', 0)"),
      pull,
      shows(["k", "office", 0], ["n", 2, 2]),
    ],
    query: WITH_CHILD,
    rows: [
      ["k", "office", 0, null],
      ["n", 2, 2, null],
    ],
    rejected: ["CONSTRAINT", ...Array(3).fill("DEPENDS_ON_REJECTED")],
  },
  "a rejected row's children don't go to the row that has its other key": {
    schema: `${T} CREATE UNIQUE INDEX i ON t(a, b);
      CREATE TABLE c(id TEXT PRIMARY KEY, x, y, FOREIGN KEY (y, x) REFERENCES t(b, a));`,
    seed: K,
    steps: [
      "UPDATE t SET a = 7",
      "INSERT INTO t VALUES ('n', 8, 9)",
      "INSERT INTO c VALUES ('of k', 7, 2)",
      "INSERT INTO c VALUES ('of n', 8, 9)",
      "INSERT INTO c VALUES ('of none', NULL, 9)",
      office("INSERT INTO t VALUES ('o', 7, 2), ('p', 8, 9)"),
    ],
    query: "SELECT id FROM c",
    rows: [["of none"]],
    rejected: ["CONSTRAINT", "CONSTRAINT", "DEPENDS_ON_REJECTED", "DEPENDS_ON_REJECTED"],
  },
  "an upsert with OR REPLACE takes no row that the phone has not pulled": {
    schema: UNIQUE,
    seed: K,
    steps: [
      "REPLACE INTO t VALUES ('k', 3, 2) ON CONFLICT (id) DO UPDATE SET a = excluded.a",
      "INSERT OR REPLACE INTO t VALUES ('m', 5, 6) ON CONFLICT (id) DO NOTHING",
      office("INSERT INTO t VALUES ('m', 3, 4)"),
    ],
    rows: [...UNCHANGED, ["m", 3, 4]],
    rejected: ["CONSTRAINT", "CONSTRAINT"],
  },
  "an insert can't leave its integer key to SQLite, and a key that both picked is rejected": {
    schema: COUNTED,
    steps: [
      refused("INSERT INTO t(a) VALUES ('phone')"),
      refused("INSERT OR IGNORE INTO t VALUES (NULL, 'phone', 0)"),
      "INSERT INTO t VALUES (1, 'phone', 0)",
      office("INSERT INTO t(a, b) VALUES ('office', 0)"),
    ],
    rows: [[1, "office", 0]],
    rejected: ["CONSTRAINT"],
  },
  "a table whose ids the home may use again can't be edited": {
    schema: "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b);",
    seed: "INSERT INTO t VALUES (1, 'boiler', 'open')",
    steps: [
      refused("UPDATE t SET b = 'done'"),
      refused("INSERT INTO t(a) VALUES ('pump')"),
      refused("DELETE FROM t"),
      office("DELETE FROM t"),
      office("INSERT INTO t(a, b) VALUES ('gas leak', 'open')"),
    ],
    rows: [[1, "gas leak", "open"]],
  },
  "an edit doesn't land on the row that the office added in its row's place": {
    schema: COUNTED,
    seed: "INSERT INTO t VALUES (1, 'boiler', 'open')",
    steps: [
      "UPDATE t SET b = 'done'",
      office("DELETE FROM t"),
      office("INSERT INTO t(a, b) VALUES ('gas leak', 'open')"),
    ],
    rows: [[2, "gas leak", "open"]],
    rejected: ["ROW_MISSING"],
  },
  "an edit of a row that the office deleted is kept": {
    seed: K,
    steps: ["UPDATE t SET a = 'signed'", office("DELETE FROM t"), pull],
    rows: [],
    rejected: ["ROW_MISSING"],
  },
  "a clash in a unique column doesn't hold up later writes": {
    schema: UNIQUE,
    steps: [
      "INSERT INTO t VALUES ('p', 1, 1)",
      "INSERT INTO t VALUES ('q', 2, 2)",
      office("INSERT INTO t VALUES ('o', 1, 0)"),
      pull,
    ],
    rows: [
      ["o", 1, 0],
      ["q", 2, 2],
    ],
    rejected: ["CONSTRAINT"],
  },
  "a child of a deleted parent is rejected": {
    schema: T + CHILD,
    seed: K,
    steps: ["INSERT INTO c VALUES ('c', 'k')", office("DELETE FROM t")],
    query: "SELECT * FROM c",
    rows: [],
    rejected: ["CONSTRAINT"],
  },
  "a write of an unchanged value wins, in its own column only": {
    seed: K,
    steps: [office("UPDATE t SET a = 7, b = 7"), "UPDATE t SET a = 1"],
    rows: [["k", 1, 7]],
  },
  "both delete the same row": {
    seed: K,
    steps: ["DELETE FROM t", office("DELETE FROM t"), pull],
    rows: [],
  },
};

/** @type {Record<string, Scenario>} */
const REFUSALS = {
  "DDL, pragmas and whatever else would stay on the phone": {
    seed: K,
    steps: [
      "ALTER TABLE t RENAME TO u",
      "ALTER TABLE t RENAME COLUMN a TO z",
      "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END",
      "/* SELECT */ CREATE VIEW v AS SELECT 1",
      "CREATE TABLE c AS SELECT * FROM t",
      "CREATE TEMP TABLE t(id TEXT PRIMARY KEY, a, b)",
      "PRAGMA user_version = 7",
      "ATTACH ':memory:' AS other",
      "SELECT 1; DROP TABLE t",
      "BEGIN",
      "SAVEPOINT s",
      "DELETE FROM _tidewater_outbox",
      "UPDATE OR IGNORE '_tidewater_state' SET mode = 2",
      "DELETE FROM main.[sqlite_sequence]",
    ].map((sql) => refused(sql)),
    rows: UNCHANGED,
  },
  "a table with no key is only pulled": {
    schema: KEYLESS,
    seed: "INSERT INTO t VALUES (1, 1), (1, 1), (2, 2)",
    steps: [
      refused("INSERT INTO t VALUES (3, 3)"),
      refused("DELETE FROM t"),
      office("DELETE FROM t WHERE rowid = 1"),
      office("UPDATE t SET b = 9 WHERE a = 2"),
    ],
    rows: [
      [1, 1],
      [2, 9],
    ],
  },
  "a row with NULL in its key is only pulled": {
    seed: "INSERT INTO t VALUES (NULL, 1, 1)",
    steps: [
      refused("INSERT INTO t VALUES (NULL, 5, 5)"),
      refused("UPDATE t SET a = 5"),
      "INSERT INTO t VALUES ('k', 3, 3)",
      refused("UPDATE t SET id = NULL WHERE id = 'k'"),
      office("INSERT INTO t VALUES (NULL, 2, 2)"),
      pull,
    ],
    rows: [
      [null, 1, 1],
      [null, 2, 2],
      ["k", 3, 3],
    ],
  },
};

/** @type {Record<string, Scenario>} */
const STATEMENTS = {
  "an upsert keeps the row's children and its other columns": {
    schema: T + CHILD,
    seed: K,
    steps: [
      child,
      "INSERT INTO t VALUES ('k', 5, 0) ON CONFLICT(id) DO UPDATE SET a = 5",
      office("UPDATE t SET b = 7"),
      pull,
      shows(["k", 5, 7]),
    ],
    query: WITH_CHILD,
    rows: [["k", 5, 7, "c"]],
  },
  "an upsert sets a text key": {
    schema: UNIQUE + CHILD,
    seed: K,
    steps: [child, "INSERT INTO t VALUES ('n', 1, 0) ON CONFLICT(a) DO UPDATE SET id = 'n'", pull],
    query: WITH_CHILD,
    rows: [["n", 1, 2, "c"]],
  },
  "a change of key keeps the row's children through two pulls": {
    schema: T + CHILD,
    seed: K,
    steps: [child, "UPDATE t SET id = 'n'", pull, pull],
    query: WITH_CHILD,
    rows: [["n", 1, 2, "c"]],
  },
  "a key changes its case": {
    schema: "CREATE TABLE t(id TEXT COLLATE NOCASE PRIMARY KEY, a, b);",
    seed: K,
    steps: ["UPDATE t SET id = 'K'", pull],
    rows: [["K", 1, 2]],
  },
  "a key has another collation than its column": {
    schema: "CREATE TABLE t(id TEXT COLLATE NOCASE, a, b, PRIMARY KEY(id COLLATE BINARY));",
    seed: `${K}, ('K', 3, 4)`,
    steps: ["UPDATE t SET b = 9 WHERE a = 1", office("UPDATE t SET b = 8 WHERE a = 3"), pull],
    rows: [
      ["k", 1, 9],
      ["K", 3, 8],
    ],
  },
  "two rows swap keys": {
    seed: KM,
    steps: [
      "UPDATE t SET id = 'x' WHERE id = 'k'",
      "UPDATE t SET id = 'k' WHERE id = 'm'",
      push,
      "UPDATE t SET id = 'm' WHERE id = 'x'",
      pull,
    ],
    rows: [
      ["k", 3, 4],
      ["m", 1, 2],
    ],
  },
  "an integer key is set to itself, and changed as the rowid": {
    schema: COUNTED,
    seed: "INSERT INTO t VALUES (1, 1, 1)",
    steps: ["UPDATE t SET id = 1, a = 2", "UPDATE t SET id = 1", "UPDATE t SET rowid = 5", pull],
    rows: [[5, 2, 1]],
  },
  "REPLACE cascades to the row's children, as it does at the home": {
    schema: T + CHILD,
    seed: K,
    steps: [child, "REPLACE INTO t VALUES ('k', 5, 6)", pull],
    query: WITH_CHILD,
    rows: [["k", 5, 6, null]],
  },
  ...Object.fromEntries(
    [
      ["TEXT COLLATE NOCASE", "'k'", "'K'", "K"],
      ["TEXT COLLATE RTRIM", "'k'", "'k '", "k "],
      ["", "1", "1.0", 1],
    ].map(([type, key, equal, shown]) => [
      `REPLACE of ${key} by the equal key ${equal} keeps children that don't cascade`,
      {
        schema: `CREATE TABLE t(id ${type} PRIMARY KEY, a, b);
          CREATE TABLE c(id TEXT PRIMARY KEY, t REFERENCES t);`,
        seed: `INSERT INTO t VALUES (${key}, 1, 2)`,
        steps: [
          office(`INSERT INTO c VALUES ('c', ${key})`),
          `REPLACE INTO t VALUES (${equal}, 5, 6)`,
          pull,
        ],
        query: WITH_CHILD,
        rows: [[shown, 5, 6, "c"]],
      },
    ]),
  ),
  "REPLACE fires the triggers that it fires at the home, whatever it displaces": {
    schema: `${UNIQUE} CREATE TABLE seen(what);
      ${["INSERT", "UPDATE", "DELETE"].map((it) => `CREATE TRIGGER "${it}" AFTER ${it} ON t BEGIN INSERT INTO seen VALUES ('${it}'); END;`).join("")}`,
    seed: `${KM}, ('n', 5, 6)`,
    steps: [
      office("DELETE FROM seen"),
      "REPLACE INTO t VALUES ('k', 3, 2)",
      "UPDATE OR REPLACE t SET b = 6 WHERE id = 'k'",
      pull,
    ],
    query: "SELECT what FROM seen UNION ALL SELECT id FROM t",
    rows: [["INSERT"], ["UPDATE"], ["k"]],
  },
  "REPLACE meets a row that the phone has not pulled, and a later insert doesn't": {
    steps: [
      office(KM),
      "REPLACE INTO t VALUES ('k', 5, 6)",
      (phone) =>
        phone.transaction(async (tx) => {
          await tx.execute("SAVEPOINT s");
          await tx.execute("REPLACE INTO t VALUES ('x', 0, 0)");
          await tx.execute("ROLLBACK TO s");
          await tx.execute("INSERT INTO t VALUES ('m', 0, 0)");
        }),
      pull,
    ],
    rows: [
      ["k", 5, 6],
      ["m", 3, 4],
    ],
    rejected: ["CONSTRAINT"],
  },
  "a table's own ON CONFLICT REPLACE doesn't let an update delete rows unasked": {
    schema: "CREATE TABLE t(id TEXT PRIMARY KEY, a UNIQUE ON CONFLICT REPLACE, b);",
    seed: K,
    steps: ["UPDATE t SET a = 3", office("INSERT INTO t VALUES ('m', 3, 4)")],
    rows: [...UNCHANGED, ["m", 3, 4]],
    rejected: ["CONSTRAINT"],
  },
  "REPLACE displaces another row too": {
    schema: UNIQUE,
    seed: KM,
    steps: ["REPLACE INTO t VALUES ('k', 3, 6)", pull],
    rows: [["k", 3, 6]],
  },
  "a table's own ON CONFLICT REPLACE doesn't delete rows unasked": {
    schema: "CREATE TABLE t(id TEXT PRIMARY KEY, a UNIQUE ON CONFLICT REPLACE, b);",
    steps: ["INSERT INTO t VALUES ('n', 1, 0)", office(K)],
    rows: UNCHANGED,
    rejected: ["CONSTRAINT"],
  },
  "UPDATE OR REPLACE displaces several rows": {
    schema: UNIQUE,
    seed: `${KM}, ('n', 5, 6)`,
    steps: ["UPDATE OR REPLACE t SET a = 3, b = 6 WHERE id = 'k'", pull],
    rows: [["k", 3, 6]],
  },
  "UPDATE OR REPLACE displaces by a partial index on an expression": {
    schema: `${T} CREATE UNIQUE INDEX i ON t(abs(a)) WHERE b > 0;`,
    seed: KM,
    steps: ["UPDATE OR REPLACE t SET a = -3 WHERE id = 'k'"],
    rows: [["k", -3, 2]],
  },
  "UPDATE OR REPLACE puts a default in place of NULL": {
    schema: "CREATE TABLE t(id TEXT PRIMARY KEY, a NOT NULL DEFAULT 9, b);",
    seed: K,
    steps: ["UPDATE OR REPLACE t SET a = NULL", pull],
    rows: [["k", 9, 2]],
  },
  "ignored inserts push nothing": {
    seed: K,
    steps: [
      "INSERT OR IGNORE INTO t VALUES ('k', 0, 0)",
      async (phone) => assert.equal(await phone.pending(), 0),
    ],
    rows: UNCHANGED,
  },
  "a transaction goes on after a bulk upsert has failed late": {
    schema: UNIQUE,
    seed: "INSERT INTO t VALUES ('k', -1, 900)",
    steps: [
      (phone) =>
        phone.transaction(async (tx) => {
          await tx.execute("INSERT INTO t VALUES ('a', -2, -2)");
          const upsert = `${series(1000)} INSERT INTO t SELECT 'n' || i, i, i FROM n WHERE 1
            ON CONFLICT(a) DO UPDATE SET b = excluded.b`;
          await assert.rejects(tx.execute(upsert), /UNIQUE/);
          await tx.execute("INSERT INTO t VALUES ('z', -3, -3)");
        }),
    ],
    query: "SELECT id FROM t ORDER BY 1",
    rows: [["a"], ["k"], ["z"]],
  },
  "a tree is deleted from its root": {
    schema: "CREATE TABLE t(id TEXT PRIMARY KEY, a REFERENCES t);",
    seed: "INSERT INTO t VALUES ('a', NULL), ('b', 'a')",
    steps: ["DELETE FROM t"],
    rows: [],
  },
  "a text is read with its byte order mark": {
    seed: "INSERT INTO t VALUES (char(65279, 107), '', 2)",
    steps: [
      async (phone) => {
        const [{ id, a }] = await phone.execute("SELECT id, a FROM t");
        await phone.execute("UPDATE t SET b = ? WHERE id = ?", [a, id]);
      },
    ],
    query: "SELECT length(id), b FROM t",
    rows: [[2, ""]],
  },
  "odd names, generated columns, views and the home's triggers": {
    schema: `CREATE TABLE "a ""?1"" 'b'"("the key" TEXT, "__proto__" INT, twice AS ("__proto__" * 2),
        PRIMARY KEY("the key", "__proto__")) WITHOUT ROWID;
      CREATE TABLE seen(n); CREATE VIEW v AS SELECT * FROM "a ""?1"" 'b'", seen;
      CREATE TRIGGER g AFTER INSERT ON "a ""?1"" 'b'" BEGIN INSERT INTO seen VALUES (7); END;`,
    steps: [
      `INSERT INTO "a ""?1"" 'b'" VALUES ('k', 1)`,
      `UPDATE "a ""?1"" 'b'" SET __proto__ = 2`,
      pull,
    ],
    query: "SELECT * FROM v",
    rows: [["k", 2, 4, 7]],
  },
};

/** @type {Record<string, Scenario>} */
const RELEASES = {
  "REPLACE keeps a later version's column": {
    seed: K,
    steps: [
      release("ALTER TABLE t ADD COLUMN z"),
      office("UPDATE t SET z = 3"),
      "REPLACE INTO t VALUES ('k', 5, 6)",
      pull,
      push,
      async (_, home) => assert.deepEqual(await home.office("SELECT z FROM t"), [[3]]),
    ],
    rows: [["k", 5, 6]],
  },
  "a release gives a column's name to another": {
    seed: K,
    steps: [
      "UPDATE t SET b = 555",
      release(`ALTER TABLE t DROP COLUMN a; ALTER TABLE t RENAME COLUMN b TO a;
        ALTER TABLE t ADD COLUMN b`),
      office("UPDATE t SET b = 8"),
      pull,
      push,
      async (_, home) => assert.deepEqual(await home.office("SELECT a, b FROM t"), [[555, 8]]),
    ],
    query: "SELECT b FROM t",
    rows: [[555]],
  },
  "a later version drops NOT NULL and a unique index": {
    schema: "CREATE TABLE t(id TEXT PRIMARY KEY, a NOT NULL, b); CREATE UNIQUE INDEX i ON t(b);",
    seed: K,
    steps: [
      "UPDATE t SET a = 5",
      release("ALTER TABLE t ALTER COLUMN a TO a; DROP INDEX i"),
      office("INSERT INTO t VALUES ('n', NULL, 2)"),
      pull,
    ],
    rows: [
      ["k", 5, 2],
      ["n", null, 2],
    ],
  },
};

/** @type {Record<string, Scenario>} */
const SIZES = {
  "40 MB of photos": {
    steps: [
      ...Array.from({ length: 20 }, (_, n) => `INSERT INTO t VALUES (${n}, randomblob(2e6), 0)`),
      pull,
    ],
    query: "SELECT count(*), sum(length(a)) FROM t",
    rows: [[20, 40e6]],
  },
  "40,000 rows in one transaction": {
    steps: [`${series(40_000)} INSERT INTO t SELECT 'n' || i, i, i FROM n`, pull],
    query: "SELECT count(*), sum(a) FROM t",
    rows: [[40_000, 800_020_000]],
  },
  "more transactions than one push takes": {
    steps: Array.from({ length: 1100 }, (_, n) => `INSERT INTO t VALUES (${n}, 1, 1)`),
    query: "SELECT count(*) FROM t",
    rows: [[1100]],
  },
  "a row or a transaction that could never be pushed is refused at the write": {
    seed: K,
    steps: [
      refused("INSERT INTO t VALUES ('n', zeroblob(5e6), zeroblob(5e6))", "TOO_LARGE"),
      refused(`${series(5)} INSERT INTO t SELECT i, zeroblob(5e6), 0 FROM n`, "TOO_LARGE"),
      refused(`${series(100_001)} INSERT INTO t SELECT i, 0, 0 FROM n`, "TOO_LARGE"),
    ],
    rows: UNCHANGED,
  },
};

/** @type {(scenario: Scenario, library: string) => Promise<void>} */
async function play({ schema = T, seed, steps, query, rows, rejected = [] }, library) {
  const home = await workspace(`${schema} CREATE TABLE tick(id TEXT PRIMARY KEY);`);
  if (seed) await home.office(seed);
  const phone = await home.syncedPhone({ library });
  for (const step of steps)
    await (typeof step === "string" ? phone.execute(step) : step(phone, home));
  await (rejected.length ? failsWith(phone.sync(), "REJECTED") : phone.sync());

  query ??= "SELECT * FROM t ORDER BY 1, 2";
  assert.deepEqual(await home.office(query, 1), rows);
  assert.deepEqual(await phone.rows(query), rows);
  const codes = (await phone.rejected()).map((it) => it.code);
  assert.deepEqual([codes, await phone.pending()], [rejected, 0]);
  await phone.close();
}

for (const library of process.env.TIDEWATER_DRIVER ? [DRIVER] : Object.keys(DRIVERS)) {
  const large = library === DRIVER ? SIZES : {};
  const scenarios = { ...CONFLICTS, ...REFUSALS, ...STATEMENTS, ...RELEASES, ...large };
  describe(`on ${library}`, { concurrency: 4 }, () => {
    for (const [name, scenario] of Object.entries(scenarios)) {
      test(name, () => play(scenario, library));
    }

    test("every value keeps its type and its bits, on the way there and back", async () => {
      const values = `NULL, 0, 1.0, -0.0, 0.1 + 0.2, 5e-324, 1e18, 1e300, 1.7976931348623157e308, 9e999,
        -9e999, 9007199254740993, -9223372036854775808, '', 'i1', '1.0', 'të😀%41', char(65279, 97),
        char(97, 0, 10, 233), CAST(x'61ff' AS TEXT), CAST(x'eda080' AS TEXT), x'', x'00ff'`;
      const rows = values.split(/,\s+(?![^(]*\))/).map((it, n) => `(${n}, ${it})`);
      const insert = (/** @type {string} */ table) => `INSERT INTO ${table} VALUES ${rows}`;
      const home = await workspace(
        "CREATE TABLE pushed(n INT PRIMARY KEY, v); CREATE TABLE pulled(n INT PRIMARY KEY, v)",
      );
      const phone = await home.syncedPhone({ library });
      const dump = (/** @type {string} */ table) => `SELECT typeof(v),
        iif(typeof(v) = 'real', v, hex(v)) FROM ${table} ORDER BY n`;
      await phone.execute(insert("pushed"));
      const written = await phone.rows(dump("pushed"));
      await home.office(insert("pulled"));
      await phone.pull();
      assert.deepEqual(await phone.rows(dump("pushed")), written);
      await phone.sync();
      assert.deepEqual(await home.office(dump("pushed")), written);
      assert.deepEqual(await phone.rows(dump("pushed")), written);
      assert.deepEqual(await phone.rows(dump("pulled")), await home.office(dump("pulled")));

      await phone.execute("DELETE FROM pushed");
      const params = [7, 1.5, true, "it's", null, new Uint8Array([0, 255]), new Uint8Array(), 8n];
      const slots = params.map((_, n) => `(${n}, ?)`);
      await phone.execute(`INSERT INTO pushed VALUES ${slots}`, params);
      await phone.sync();
      const quoted = await home.office("SELECT group_concat(quote(v), ' ' ORDER BY n) FROM pushed");
      assert.deepEqual(quoted, [["7 1.5 1 'it''s' NULL X'00FF' X'' 8"]]);
      await phone.close();
    });
  });
}

describe("a REPLACE takes nothing that its phone knew nothing of", { concurrency: 4 }, () => {
  const child = (/** @type {string} */ name) =>
    `CREATE TABLE ${name}(id TEXT PRIMARY KEY, t REFERENCES t ON DELETE CASCADE);`;
  const [ADD, SAVE] = ["ALTER TABLE t ADD z DEFAULT 0;", "REPLACE INTO t VALUES ('k', 3, 6)"];
  const SAVED = [["k", 3, 6, 9]];
  /** @type {[string, string, string, string, string, unknown[][], string[]][]} */
  const stories = [
    ["a column", T, SAVE, ADD, "UPDATE t SET z = 9", SAVED, []],
    [
      "a child",
      T,
      SAVE,
      child("c"),
      "INSERT INTO c VALUES ('c', 'k')",
      [["k", 3, 6, "c", "k"]],
      [],
    ],
    [
      "a key",
      T,
      SAVE,
      "CREATE UNIQUE INDEX i ON t(a)",
      "INSERT INTO t VALUES ('m', 3, 4)",
      [...UNCHANGED, ["m", 3, 4]],
      ["CONSTRAINT"],
    ],
    [
      "a key, by an update",
      T,
      "UPDATE OR REPLACE t SET a = 3",
      "CREATE UNIQUE INDEX i ON t(a)",
      "INSERT INTO t VALUES ('m', 3, 4)",
      [...UNCHANGED, ["m", 3, 4]],
      ["CONSTRAINT"],
    ],
    [
      "a column, beside a cascade",
      T + child("old"),
      SAVE,
      ADD,
      "UPDATE t SET z = 9",
      [["k", 1, 2, 9]],
      ["SCHEMA_CHANGED"],
    ],
    ["a column, in a new row", T + child("old"), SAVE, ADD, "DELETE FROM t", [["k", 3, 6, 0]], []],
    [
      "nothing",
      UNIQUE,
      SAVE,
      "CREATE INDEX i ON t(b)",
      "INSERT INTO t VALUES ('m', 3, 4)",
      [["k", 3, 6]],
      [],
    ],
  ];
  for (const [name, schema, write, change, other, rows, rejected] of stories) {
    test(`under a retired version: ${name}`, async () => {
      const home = await workspace(schema);
      await home.office(K);
      const phone = await home.syncedPhone();
      await phone.execute(write);
      await home.publish(change, { retire_before: 2 });
      await home.office(other);
      await (rejected.length ? failsWith(phone.push(), "REJECTED") : phone.push());
      const query = `SELECT * FROM t ${name === "a child" ? "JOIN c" : ""} ORDER BY 1`;
      assert.deepEqual(await home.office(query), rows);
      assert.deepEqual(
        (await phone.rejected()).map((it) => it.code),
        rejected,
      );
    });
  }

  test("in a database's own table", async () => {
    const home = await workspace("CREATE TABLE other(id TEXT PRIMARY KEY)");
    for (const sql of [T, K]) await home.office(sql);
    const phone = await home.syncedPhone();
    await phone.execute(SAVE);
    for (const sql of [ADD, "UPDATE t SET z = 9"]) await home.office(sql);
    await phone.sync();
    assert.deepEqual(await home.office("SELECT * FROM t"), SAVED);
  });
});
