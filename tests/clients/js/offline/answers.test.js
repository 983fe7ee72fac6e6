// After a release, a phone's file answers each query as the home does for the phone's version.

import assert from "node:assert/strict";
import { test } from "node:test";
import { failsWith, workspace } from "./workspace.js";

/** @import { Workspace } from "./workspace.js" */

/** @param {Workspace} home A read of an older version would not wait for the release. */
const upgrade = (home) => home.office("DELETE FROM tick");

/** @param {string} schema */
const withTick = (schema) => workspace(`CREATE TABLE tick(n); ${schema}`);

/** @type {(home: Workspace, version: number, queries: string[]) => Promise<void>} */
async function compare(home, version, queries) {
  await upgrade(home);
  const phone = await home.syncedPhone({ version });
  for (const query of queries) {
    assert.deepEqual(
      await phone.rows(query),
      await home.office(query, version),
      `${version}: ${query}`,
    );
  }
  await phone.close();
}

/** Version 1 has `cost` as text, and version 2 as a number. Each has written some of the rows. */
async function retyped() {
  const home =
    await withTick(`CREATE TABLE jobs(id TEXT PRIMARY KEY, cost TEXT, is_low AS (cost < 50));
    CREATE TABLE parts(id TEXT PRIMARY KEY, job TEXT, cost REAL);
    CREATE VIEW dear AS SELECT id, cost AS price FROM jobs WHERE cost > 100`);
  await home.office("INSERT INTO jobs VALUES ('a', '007'), ('b', '500'), ('c', 'x'), ('d', NULL)");
  await home.office("INSERT INTO parts VALUES ('p', 'a', 7), ('q', 'b', 20)");
  await home.publish("ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER");
  await home.office("INSERT INTO jobs VALUES ('e', 30), ('f', 1000), ('g', 2.5)");
  return home;
}

test("statements, views and formulas compare a retyped column by the home's rules", async () => {
  const filters =
    `cost > 100 | 100 < j.cost | cost = 7 | cost = '30' | cost IN (7, '500') | (cost) <= 30
    | cost BETWEEN 5 AND 40 | cost LIKE '00%' | length(cost) = 3 | typeof(cost) = 'text' | is_low
    | cost + 1 = 8 | coalesce(cost, 0) > 100 | CASE cost WHEN 7 THEN 1 END | cost IS NULL
    | cost = (SELECT max(cost) FROM jobs) | 7 IN (SELECT cost FROM jobs) | CAST(cost AS TEXT) = '007'
    | EXISTS (SELECT 1 FROM parts WHERE cost = 7 AND job = j.id)
    | cost IN (SELECT cost FROM parts)`.split("|");
  const queries = [
    ...filters.map((it) => `SELECT id, cost FROM jobs j WHERE ${it} ORDER BY id`),
    "SELECT * FROM jobs ORDER BY cost, id",
    "SELECT id, cost c FROM jobs ORDER BY c DESC, id",
    "SELECT id, jobs.cost FROM jobs ORDER BY 2, 1",
    "SELECT id, cost || '!', coalesce(cost, 0), cost > 20 FROM jobs ORDER BY id",
    "SELECT min(cost), max(cost), sum(cost), count(cost) FROM jobs WHERE id != 'c'",
    "SELECT id, rank() OVER (ORDER BY cost) FROM jobs ORDER BY id",
    "SELECT id, c FROM (SELECT id, cost AS c FROM jobs) WHERE c > 100 ORDER BY id",
    "WITH w(id, cost) AS (SELECT id, cost FROM jobs) SELECT * FROM w WHERE cost < 40 ORDER BY id",
    "SELECT j.id, p.cost FROM jobs AS j JOIN parts p ON j.cost = p.cost WHERE p.cost > 1",
    "SELECT id % 2, sum(cost) AS cost FROM jobs WHERE id != 'c' GROUP BY id ORDER BY cost, id",
    "SELECT id, -cost AS cost FROM jobs WHERE id != 'c' ORDER BY cost",
    "WITH x(i, k) AS (SELECT id, cost FROM jobs) SELECT i FROM x WHERE k > 10 ORDER BY i",
    "SELECT t.id FROM jobs t WHERE t.cost > 10 UNION SELECT t.id FROM parts t WHERE cost > 10",
    "SELECT * FROM jobs ORDER BY 2, 1",
    "SELECT j.id FROM (SELECT * FROM jobs) j JOIN parts ON job = j.id WHERE j.cost < 10",
    "SELECT group_concat(cost ORDER BY id), CASE WHEN 1 THEN max(id) END FROM jobs",
    "SELECT id, CASE WHEN id < 'c' THEN cost END FROM jobs ORDER BY id",
    "SELECT * FROM dear ORDER BY id",
    "SELECT id FROM dear WHERE price < 600 ORDER BY price, id",
  ];
  const home = await retyped();
  for (const version of [1, 2]) await compare(home, version, queries);
});

test("a phone's writes pick the rows that they would at the home", async () => {
  const [home, twin] = [await retyped(), await retyped()];
  await upgrade(home);
  const phone = await home.syncedPhone({ version: 2 });
  for (const sql of [
    "DELETE FROM jobs WHERE cost > 100 RETURNING cost > 0",
    "INSERT INTO jobs(id, cost) SELECT 'h', cost FROM jobs WHERE cost = 7",
    `INSERT INTO jobs(id, cost) VALUES ('e', '040'), ('g', '01')
     ON CONFLICT(id) DO UPDATE SET cost = excluded.cost WHERE excluded.cost > cost`,
    "UPDATE jobs SET id = id || 2 WHERE cost < 10 AND cost > 5",
  ]) {
    assert.deepEqual(await phone.rows(sql), await twin.office(sql), sql);
  }
  await phone.sync();
  const rows = "SELECT id || quote(cost) FROM jobs ORDER BY id";
  assert.deepEqual(await home.office(rows), await twin.office(rows));
  assert.deepEqual(await phone.execute("SELECT max(cost) FROM jobs"), [{ "max(cost)": 40 }]);
});

test("a retyped column may stand anywhere in a statement, and be named as a keyword", async () => {
  const make = async () => {
    const home =
      await withTick(`CREATE TABLE n(id TEXT PRIMARY KEY, n TEXT, "desc" TEXT, "order" TEXT);
      CREATE UNIQUE INDEX one_n ON n(n)`);
    await home.office("INSERT INTO n VALUES ('a', '007', '9', '1'), ('b', '30', '10', '01')");
    const retype = (/** @type {string} */ it) =>
      `ALTER TABLE n ALTER COLUMN "${it}" TO "${it}" INT;`;
    await home.publish(["n", "desc", "order"].map(retype).join(""));
    return home;
  };
  const [home, twin] = [await make(), await make()];
  await upgrade(home);
  const phone = await home.syncedPhone({ version: 2 });
  for (const sql of [
    `SELECT id FROM n ORDER BY "desc" DESC NULLS LAST, id DESC`,
    `SELECT count(*), count(DISTINCT "order") FROM n GROUP BY "order" HAVING "order" = 1`,
    `SELECT n n, CASE WHEN n > 8 THEN n ELSE "desc" END FROM n WHERE n.n IS NOT DISTINCT FROM 7`,
    "SELECT id FROM n WHERE (n, id) > (8, 'a') OR -n > 0 OR n NOT IN (7, 30)",
    "SELECT sum(n) FILTER (WHERE n > 8), group_concat(n), json_array(n) FROM n WHERE id = 'b'",
    'SELECT sum(n) OVER w FROM n WINDOW w AS (PARTITION BY "order" ORDER BY n)',
    "SELECT count(*) FROM (SELECT n FROM n WHERE n < 8 UNION ALL SELECT 'x' ORDER BY n)",
    `SELECT id FROM n WHERE CASE WHEN id = 'a' THEN n ELSE "desc" END < 8`,
    "SELECT (SELECT n FROM n WHERE id = 'a'), (SELECT n FROM n WHERE id = 'a') < 8",
    "SELECT x.id FROM n x, n y WHERE x.n < y.n",
    "SELECT id FROM n INDEXED BY one_n WHERE n > 8 LIMIT 5",
    "INSERT INTO n(id, n) VALUES ('c', 40) ON CONFLICT(n) DO UPDATE SET n = n + 1 RETURNING n",
    `UPDATE n SET (n, "desc") = (n + 100, 3) WHERE n < 8 RETURNING id, n`,
    `UPDATE n AS x SET "desc" = y.n FROM n y WHERE y.n > x.n AND y.n > 100 RETURNING id`,
  ]) {
    assert.deepEqual(await phone.rows(sql), await twin.office(sql), sql);
  }
});

/** `cost` has been text in both tables, and `plain` always had a number. */
async function twoSpellings() {
  const home = await withTick(`CREATE TABLE jobs(id TEXT PRIMARY KEY, cost TEXT, kind TEXT);
    CREATE TABLE bids(bid TEXT PRIMARY KEY, job TEXT, cost TEXT);
    CREATE TABLE plain(id TEXT PRIMARY KEY, cost INT, note TEXT)`);
  await home.office(`INSERT INTO jobs VALUES
    ('a', '007', 'x'), ('b', '100', 'x'), ('c', '20', 'y'), ('d', NULL, 'y'), ('e', '007', 'y')`);
  await home.office("INSERT INTO bids VALUES ('p', 'a', '7'), ('q', 'b', '0100'), ('r', 'c', '9')");
  await home.office("INSERT INTO plain VALUES ('u', 7, '007'), ('v', 50, '8')");
  const retype = (/** @type {string} */ it) => `ALTER TABLE ${it} ALTER COLUMN cost TO cost INT;`;
  await home.publish(retype("jobs") + retype("bids"));
  await home.office("INSERT INTO jobs VALUES ('f', 20, 'y'), ('g', 3, 'z')");
  await upgrade(home);
  return home;
}

test("a retyped column keeps its type behind aliases, subqueries and joins", async () => {
  const passed = `coalesce(cost, 0) | (cost) | CASE WHEN id < 'f' THEN cost END | likely(cost)
    | cost COLLATE NOCASE | (SELECT cost FROM bids WHERE job = jobs.id) | lag(cost) OVER (ORDER BY id)
    | (SELECT ifnull(cost, 1) FROM bids WHERE job = jobs.id) | coalesce(cost, '5') | ceil(cost)`;
  const uses = (/** @type {string} */ it) => [
    `SELECT id, ${it} AS c FROM jobs ORDER BY c, id`,
    `SELECT id, ${it} AS cost FROM jobs ORDER BY cost DESC, id`,
    `SELECT id, ${it} FROM jobs ORDER BY 2, 1`,
    `SELECT * FROM (SELECT id, ${it} AS c FROM jobs) WHERE c > 8 ORDER BY id`,
    `WITH w(id, c) AS (SELECT id, ${it} FROM jobs) SELECT id, c FROM w ORDER BY c, id`,
    `SELECT count(*) FROM (SELECT DISTINCT ${it} FROM jobs)`,
    ...(it.includes("OVER") ? [] : [`SELECT id, ${it} c FROM jobs WHERE c > 8 ORDER BY id`]),
    ...(it.includes("OVER") ? [] : [`SELECT count(*), (${it}) + 0 c FROM jobs GROUP BY c`]),
  ];
  const home = await twoSpellings();
  await compare(home, 2, [
    ...passed.split("|").flatMap(uses),
    "SELECT bid FROM (jobs j JOIN bids b ON job = j.id) WHERE j.cost > 8 ORDER BY 1",
    "SELECT bid FROM bids LEFT JOIN (jobs) ON job = id WHERE jobs.cost > 8 ORDER BY 1",
    "SELECT jobs.id FROM (plain, jobs) WHERE jobs.cost = plain.cost ORDER BY 1",
    "SELECT p.id FROM plain p JOIN (bids JOIN jobs ON bids.cost = jobs.cost) ON p.cost = jobs.cost",
    ...["id, cost FROM plain", "id, note FROM plain", "'z', NULL", "bid, cost FROM bids"].flatMap(
      (other) => [
        `SELECT * FROM (SELECT ${other} UNION ALL SELECT id, cost FROM jobs) ORDER BY 2, 1`,
        `SELECT id, cost FROM jobs UNION ALL SELECT ${other} ORDER BY cost DESC, 1 LIMIT 6`,
      ],
    ),
    "SELECT * FROM (SELECT * FROM jobs UNION ALL SELECT bid, job, job FROM bids) WHERE cost > 8 ORDER BY 1",
    `WITH RECURSIVE up(n) AS (SELECT 0 UNION SELECT cost FROM jobs, up WHERE cost > n)
     SELECT n + 0 FROM up ORDER BY n`,
  ]);
  const phone = await home.syncedPhone({ version: 2 });
  const sql = "SELECT id, ifnull(cost, ?) AS c FROM jobs WHERE id < ? ORDER BY c, id LIMIT ?";
  assert.deepEqual(await phone.execute(sql, [10, "e", 3]), [
    { id: "a", c: "007" },
    { id: "d", c: 10 },
    { id: "c", c: "20" },
  ]);
});

test("DISTINCT, UNION and USING take two spellings for one value, or are refused", async () => {
  const home = await twoSpellings();
  await compare(home, 2, [
    "SELECT DISTINCT cost FROM jobs WHERE id != 'f' ORDER BY cost",
    "SELECT DISTINCT kind, cost c FROM jobs WHERE id != 'f' ORDER BY c DESC, jobs.kind LIMIT 3 OFFSET 1",
    "SELECT DISTINCT cost FROM jobs WHERE id < 'd' ORDER BY -cost",
    "SELECT DISTINCT cost, count(*) FROM jobs WHERE id != 'f' GROUP BY cost, kind ORDER BY 1",
    "SELECT DISTINCT cost, count(*) OVER w FROM bids WINDOW w AS (ORDER BY cost) ORDER BY 1",
    "SELECT DISTINCT * FROM jobs ORDER BY 2, 1",
    "SELECT count(*) FROM (SELECT DISTINCT kind, cost FROM jobs)",
    "SELECT count(*) FROM (SELECT DISTINCT cost FROM jobs UNION ALL SELECT DISTINCT cost FROM bids)",
    ...["UNION", "INTERSECT", "EXCEPT"].flatMap((it) => [
      `SELECT cost + 0 FROM (SELECT cost FROM jobs ${it} SELECT cost FROM bids) ORDER BY cost`,
      `SELECT cost + 0 FROM (SELECT cost FROM plain ${it} SELECT cost FROM jobs) ORDER BY cost`,
      `SELECT count(*) FROM (SELECT cost FROM jobs UNION ALL SELECT 9 ${it} SELECT cost FROM bids)`,
    ]),
    "SELECT cost FROM bids EXCEPT SELECT cost FROM plain ORDER BY 1",
    "SELECT id, cost FROM jobs UNION SELECT bid, cost FROM bids ORDER BY cost, id",
    "SELECT * FROM jobs JOIN bids USING (cost) ORDER BY id",
    "SELECT j.id, cost, b.* FROM jobs j LEFT JOIN bids b USING (cost) WHERE cost > 5 ORDER BY cost, 1",
    "SELECT cost, count(*) FROM plain JOIN jobs USING (cost) JOIN bids USING (cost) GROUP BY cost",
    "SELECT * FROM jobs a JOIN jobs b USING (kind, cost) ORDER BY 1, 4",
  ]);
  const phone = await home.syncedPhone({ version: 2 });
  const named = "SELECT DISTINCT cost, kind AS Kind, length(id) FROM jobs WHERE id = ? LIMIT ?";
  assert.deepEqual(await phone.execute(named, ["a", 1]), [
    { cost: "007", Kind: "x", "length(id)": 1 },
  ]);
  for (const sql of [
    "SELECT * FROM jobs NATURAL JOIN bids",
    "SELECT * FROM jobs FULL JOIN bids USING (cost)",
    "SELECT group_concat(DISTINCT cost) FROM jobs",
    "SELECT cost FROM jobs UNION VALUES (7)",
    "SELECT cost FROM jobs UNION SELECT cost FROM bids UNION ALL SELECT 1",
  ]) {
    await failsWith(phone.execute(sql), "NOT_SYNCABLE");
  }
});

/** A tree of jobs with a cycle, whose `cost` has been text. */
async function tree() {
  const home = await withTick(`CREATE TABLE jobs(id TEXT PRIMARY KEY, parent TEXT,
    tag TEXT COLLATE NOCASE, site INT, cost TEXT)`);
  await home.office(`INSERT INTO jobs VALUES ('a', 'd', 'Keep', 7, '007'), ('b', 'a', 'old', 8, '100'),
    ('c', 'a', 'Pale', 10, '020'), ('d', 'c', 'new', 9, '7')`);
  await home.publish("ALTER TABLE jobs ALTER COLUMN cost TO cost INT");
  return home;
}

test("DISTINCT and UNION beside a retyped column leave other columns and aliases alone", async () => {
  const sources = `SELECT DISTINCT * FROM jobs | SELECT * FROM jobs UNION SELECT * FROM jobs
    | SELECT * FROM jobs EXCEPT SELECT * FROM jobs WHERE id = 'b'
    | SELECT * FROM jobs UNION ALL SELECT * FROM jobs ORDER BY cost LIMIT 6`.split("|");
  const filters = ["site = '7'", "tag <> 'keep'", "site < '9' AND cost < 50", "1"];
  const terms = `lower(t) | t IS NULL, t | length(c), t | -c, t | c || '' | -n | n % 2, +t
    | ifnull(z, 0) + 0, t | length(z), t | (SELECT count(*) FROM jobs j WHERE j.site > 8), t`;
  const distinct = `SELECT DISTINCT cost c, tag AS t, site + 1 n, ifnull(cost, 0) z, lower(tag)
    FROM jobs ORDER BY`;
  const home = await tree();
  await compare(home, 2, [
    ...sources.flatMap((from) =>
      filters.map((it) => `SELECT * FROM (${from}) WHERE ${it} ORDER BY tag`),
    ),
    ...terms.split(/\s\| /).map((it) => `${distinct} ${it}`),
    "SELECT DISTINCT cost, count(*) n FROM jobs WHERE id > 'a' GROUP BY id ORDER BY -n, 1",
  ]);
  const phone = await home.syncedPhone({ version: 2 });
  const sql =
    "SELECT DISTINCT cost, tag t, lower(tag), site * ? n FROM jobs ORDER BY -n, +t LIMIT ?";
  assert.deepEqual(await phone.execute(sql, [2, 1]), [
    { cost: "020", t: "Pale", "lower(tag)": "pale", n: 20 },
  ]);
  await failsWith(phone.execute(`${distinct} (SELECT t FROM jobs)`), "NOT_SYNCABLE");
});

test("a recursive query gives a retyped column as it was written, or is refused", async () => {
  const walk = (
    /** @type {string} */ end,
  ) => `WITH RECURSIVE w AS (SELECT * FROM jobs WHERE id = 'a'
    UNION SELECT j.* FROM jobs j JOIN w ON j.parent = w.id ${end})`;
  const costs = `WITH RECURSIVE w(n) AS (SELECT 0 UNION SELECT cost FROM jobs, w WHERE cost > n)`;
  const home = await tree();
  await compare(home, 2, [
    `${walk("")} SELECT * FROM w`,
    `${walk("AND j.cost >= w.cost")} SELECT id, cost || '' FROM w WHERE cost < 50 ORDER BY cost`,
    `${walk("ORDER BY site DESC")} SELECT * FROM w`,
    `${walk("ORDER BY cost")} SELECT id FROM w`,
    `${walk("ORDER BY 5 DESC")} SELECT j.cost FROM (SELECT * FROM w) x JOIN jobs j USING (id) ORDER BY id`,
    `${costs} SELECT count(*), sum(n) FROM w`,
    `${costs} SELECT cost FROM jobs WHERE cost IN (SELECT n FROM w) AND EXISTS (SELECT * FROM w)`,
    `${costs} SELECT cost FROM jobs WHERE cost IN w`,
    `WITH RECURSIVE w(n, d) AS (SELECT 0, 0 UNION ALL SELECT cost, d + 1 FROM jobs, w WHERE cost > n
     ORDER BY 2 DESC) SELECT * FROM w`,
    "WITH cost AS (SELECT cost FROM jobs WHERE id < 'd' UNION SELECT 1) SELECT * FROM cost ORDER BY 1",
  ]);
  const phone = await home.syncedPhone({ version: 2 });
  for (const sql of [
    `${walk("ORDER BY cost")} SELECT * FROM w`,
    `${costs} SELECT n FROM w`,
    `${costs} SELECT DISTINCT n FROM (SELECT * FROM w)`,
    `${costs} SELECT length(n) FROM w`,
  ]) {
    await failsWith(phone.execute(sql), "NOT_SYNCABLE");
  }
});

test("a retyped column's collation counts only where a column's does", async () => {
  const home = await withTick(
    "CREATE TABLE t(id TEXT PRIMARY KEY, window INT COLLATE NOCASE, plain)",
  );
  await home.office("INSERT INTO t VALUES ('a', 'Ab', 'AB'), ('b', 'ab', 'ab'), ('c', 5, '5')");
  await home.publish('ALTER TABLE t ALTER COLUMN "window" TO "window" TEXT COLLATE NOCASE');
  const filters = `window = 'AB' | 'AB' = window | window = plain | plain = window | window > 40
    | window = 'ab' COLLATE BINARY | window IS NOT lower('AB') COLLATE BINARY | ifnull(window, '') = 'AB'
    | window = 'AB' AND id > '' COLLATE BINARY | CASE WHEN 1 THEN window END = 'ab' | plain || '' = window`;
  const query = (/** @type {string} */ it) =>
    `SELECT id, window 'w' FROM t WHERE ${it} ORDER BY w, id`;
  await compare(home, 2, filters.split(" | ").map(query));
});

test("a write meets a retyped key under any spelling", async () => {
  const make = async () => {
    const home = await withTick(`CREATE TABLE t(id TEXT PRIMARY KEY, code TEXT, site TEXT, n INT,
      UNIQUE (site, code))`);
    await home.office("INSERT INTO t VALUES ('01', '007', 's', 0), ('02', '08', 's', 0)");
    await home.publish(`CREATE TABLE u(id INT PRIMARY KEY, code INT, site TEXT, n INT, UNIQUE (site, code));
      INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t`);
    await upgrade(home);
    return home;
  };
  const [home, twin] = [await make(), await make()];
  const phone = await home.syncedPhone({ version: 2 });
  await assert.rejects(phone.execute("INSERT INTO t VALUES (1, 1, 's', 0)"), /UNIQUE/);
  const rows = "SELECT quote(id), quote(code), n FROM t ORDER BY id";
  for (const sql of [
    "INSERT INTO t VALUES (1, 1, 's', 0) ON CONFLICT (id) DO UPDATE SET n = n + 1",
    "INSERT INTO t VALUES (3, 7, 's', 0) ON CONFLICT (code, site) DO UPDATE SET n = n + 1",
    "INSERT INTO t VALUES (4, 8, 's', 0) ON CONFLICT DO UPDATE SET n = n + 1",
    "INSERT OR IGNORE INTO t VALUES (2, 2, 's', 9)",
    "REPLACE INTO t VALUES (2, 9, 's', 5)",
  ]) {
    await Promise.all([phone.execute(sql), twin.office(sql)]);
    assert.deepEqual(await phone.rows(rows), await twin.office(rows), sql);
    await phone.sync();
    assert.deepEqual(await home.office(rows), await twin.office(rows), sql);
    assert.deepEqual(await phone.rows(rows), await twin.office(rows), sql);
  }
});

test("a join on retyped keys finds each spelling, and searches an index", async () => {
  const tables = (/** @type {string} */ type, end = "") =>
    `CREATE TABLE jobs${end}(id ${type} PRIMARY KEY); CREATE TABLE parts${end}(id TEXT PRIMARY KEY, job ${type});`;
  const home = await withTick(tables("INT"));
  await home.office("INSERT INTO jobs VALUES (1), (2)");
  const copy = (/** @type {string} */ it) =>
    `INSERT INTO ${it}2 SELECT * FROM ${it}; DROP TABLE ${it}; ALTER TABLE ${it}2 RENAME TO ${it};`;
  await home.publish(tables("TEXT", "2") + copy("jobs") + copy("parts"));
  await home.office("INSERT INTO parts VALUES ('p', '1'), ('q', '01')");
  const join = "SELECT parts.id FROM jobs JOIN parts ON parts.job = jobs.id";
  await compare(home, 2, [join]);

  await upgrade(home);
  const phone = await home.syncedPhone({ version: 2 });
  const { all } = phone.raw;
  phone.raw.all = (sql, params) =>
    all(sql.replace(/^SELECT parts/, "EXPLAIN QUERY PLAN $&"), params);
  assert.match(String(await phone.rows(join)), /SEARCH .* INDEX _tidewater_retyped/);
});

test("a check on a retyped column takes and refuses what the home's does", async () => {
  const home = await withTick("CREATE TABLE t(id TEXT PRIMARY KEY, n TEXT)");
  await home.office("INSERT INTO t VALUES ('a', '7')");
  await home.publish("ALTER TABLE t ALTER COLUMN n TO n INTEGER CHECK (n < 100)");
  await upgrade(home);
  const phone = await home.syncedPhone({ version: 2 });
  await phone.execute("UPDATE t SET n = '08'");
  await assert.rejects(phone.execute("UPDATE t SET n = '500'"), /CHECK/);
  await phone.sync();
});

test("a formula compares a retyped column with another column, and by its own collation", async () => {
  const home = await withTick(`CREATE TABLE t(id TEXT PRIMARY KEY, a TEXT COLLATE NOCASE, b TEXT, c,
    less AS (a < b), same AS (c = a), is_x AS (a = 'x'), is_listed AS (a IN ('x', 7)))`);
  await home.office(
    "INSERT INTO t VALUES ('a', '7', '', '7'), ('b', '7', '10', 7), ('c', 'X', 'y', 'x')",
  );
  await home.publish("ALTER TABLE t ALTER COLUMN a TO a NUMERIC COLLATE NOCASE");
  for (const version of [1, 2]) await compare(home, version, ["SELECT * FROM t ORDER BY id"]);
});

test("an older phone computes a generated column by the newest type and collation", async () => {
  const table = (/** @type {string[]} */ ...[name, collation, type]) =>
    `CREATE TABLE ${name}(id TEXT PRIMARY KEY, a TEXT ${collation}, is_x AS (a = 'x'), n ${type} AS (length(a)));`;
  const home = await withTick(table("t", "", "TEXT"));
  await home.office("INSERT INTO t VALUES ('a', 'X')");
  await home.publish(`${table("new", "COLLATE NOCASE", "REAL")}
    INSERT INTO new SELECT id, a FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t`);
  await compare(home, 1, ["SELECT is_x, quote(n) FROM t"]);
});

test("a dropped formula gives NULL for a row that it can't parse", async () => {
  const home =
    await withTick(`CREATE TABLE t(id TEXT PRIMARY KEY, j, k AS (json_extract(j, '$.k')));
    CREATE INDEX by_m ON t(id) WHERE j ->> 'm'`);
  await home.publish("DROP INDEX by_m; ALTER TABLE t DROP k");
  await home.office("INSERT INTO t VALUES ('a', '{k: 1}'), ('b', 'no JSON')");
  await compare(home, 1, ["SELECT * FROM t ORDER BY id"]);
});

test("strings in double quotes work in formulas and views", async () => {
  const home = await withTick(`CREATE TABLE t("id" TEXT PRIMARY KEY, state DEFAULT "new",
      is_open AS ("state" = "open")); CREATE VIRTUAL TABLE search USING fts5(body);
    CREATE VIEW found AS SELECT * FROM search;
    CREATE VIEW v AS SELECT "id" AS "key", "it's" AS s FROM t WHERE state = "open" ORDER BY "key"`);
  await home.office("INSERT INTO t VALUES ('a', 'open'), ('b', 'done')");
  await compare(home, 1, ["SELECT * FROM t ORDER BY id", "SELECT * FROM v"]);
});
