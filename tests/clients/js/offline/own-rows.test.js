// A user's token syncs that user's rows, and can neither see nor write anybody else's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { manage } from "../cluster.js";
import { failsWith, openPhone, workspace } from "./workspace.js";

/** @import { Phone, Workspace } from "./workspace.js" */

const SCHEMA = `
  CREATE TABLE jobs (id TEXT PRIMARY KEY, tech TEXT COLLATE NOCASE, title TEXT);
  CREATE TABLE visits (id TEXT PRIMARY KEY, job TEXT REFERENCES jobs ON DELETE CASCADE, title TEXT);
  CREATE TABLE notes (
    id TEXT PRIMARY KEY, visit TEXT REFERENCES visits ON DELETE CASCADE, title TEXT) WITHOUT ROWID;
  CREATE TABLE hours (id TEXT PRIMARY KEY, worker INTEGER);
  CREATE TABLE prices (id TEXT PRIMARY KEY);
  CREATE TABLE tags (id TEXT PRIMARY KEY);
  CREATE TABLE payroll (id TEXT PRIMARY KEY);
  CREATE TRIGGER hands_back AFTER UPDATE OF title ON jobs WHEN new.title = 'done'
    BEGIN UPDATE jobs SET tech = NULL WHERE id = new.id; END;
  PRAGMA sync = 'jobs by tech';
  PRAGMA sync = 'visits by job in jobs';
  PRAGMA sync = 'notes by visit in visits';
  PRAGMA sync = 'hours by worker';
  PRAGMA sync = 'prices read_only';
  PRAGMA sync = 'tags whole';`;
const TABLES = ["jobs", "visits", "notes"];

/**
 * The phone keeps the text of each reply to its pulls in `pulled`.
 * @param {Workspace} w
 * @param {string} user
 */
async function phoneOf(w, user, version = 1) {
  const { token } = await manage("POST", "/v1/tokens", { db: w.name, sync: true, user });
  /** @type {string[]} */
  const pulled = [];
  /** @type {typeof fetch} */
  const noting = async (url, request) => {
    const reply = await fetch(url, request);
    if (String(url).endsWith("pull")) pulled.push(await reply.clone().text());
    return reply;
  };
  const phone = await openPhone(w.urlOf(version), token, { fetch: noting });
  return Object.assign(phone, { user, token, pulled });
}

/** @param {Workspace} w */
async function fill(w) {
  await w.office("INSERT INTO jobs VALUES ('ja', 'ann', ''), ('jb', 'bo', ''), ('jx', 'ANN', '')");
  await w.office("INSERT INTO visits VALUES ('va', 'ja', ''), ('vb', 'jb', ''), ('vx', NULL, '')");
  await w.office("INSERT INTO notes VALUES ('na', 'va', ''), ('nb', 'vb', '')");
  for (const table of ["prices", "tags", "payroll"])
    await w.office(`INSERT INTO ${table} VALUES ('${table}-1')`);
  return w;
}

/** @type {(phone: Phone, tables?: string[]) => Promise<string[]>} */
const idsOn = async (phone, tables = TABLES) =>
  (await phone.rows(tables.map((it) => `SELECT id FROM ${it}`).join(" UNION "))).flat();

/** @type {(phone: Phone) => Promise<string[]>} Syncs, and takes the codes of what was rejected. */
async function rejections(phone) {
  await phone.sync().catch((error) => assert.equal(error.code, "REJECTED"));
  const rejected = await phone.rejected();
  for (const { id } of rejected) await phone.dismiss(id);
  return rejected.map((it) => it.code);
}

test("a phone gets its user's rows and the shared tables, and follows a reassignment", async () => {
  const w = await fill(await workspace(SCHEMA));
  await w.office("CREATE TABLE scratch (id TEXT PRIMARY KEY)");
  const [ann, bo] = [await phoneOf(w, "ann"), await phoneOf(w, "bo")];
  await Promise.all([ann.sync(), bo.sync()]);
  assert.deepEqual(await idsOn(ann), ["ja", "na", "va"]);
  assert.deepEqual(await idsOn(ann, ["prices", "tags"]), ["prices-1", "tags-1"]);
  assert.doesNotMatch(ann.pulled.join(), /payroll|scratch/);
  await failsWith(ann.execute("DELETE FROM prices"), "NOT_SYNCABLE");

  await w.office("UPDATE jobs SET title = 'changed'");
  await w.office("DELETE FROM notes");
  await ann.sync();
  assert.deepEqual(await ann.rows("SELECT id, title FROM jobs"), [["ja", "changed"]]);
  assert.doesNotMatch(ann.pulled.at(-1) ?? "", /snapshot|clear/);
  assert.doesNotMatch(ann.pulled.join(), /"[jvn][bx]"/);

  await w.office("UPDATE jobs SET tech = 'bo' WHERE id = 'ja'");
  await Promise.all([ann.sync(), bo.sync()]);
  assert.deepEqual([await idsOn(ann), await idsOn(bo)], [[], ["ja", "jb", "va", "vb"]]);
  assert.doesNotMatch(bo.pulled.at(-1) ?? "", /snapshot/);
});

test("a user's token opens nothing else, and its cursor serves no other user", async () => {
  const w = await fill(await workspace(SCHEMA));
  const [ann, bo] = [await phoneOf(w, "ann"), await phoneOf(w, "bo")];
  await ann.sync();
  /** @type {(path: string, body?: object, token?: string) => Promise<Response>} */
  const call = (path, body, token = ann.token) =>
    fetch(new URL(path, w.url), {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${token}` },
      body: JSON.stringify(body),
    });
  const sql = { stmt: { sql: "SELECT * FROM payroll" } };
  const replies = await Promise.all([
    ...["v1/execute", "at/r1/v1/execute"].map((path) => call(path, sql)),
    ...["changes", "info", "export/1", `/v1/databases/${w.name}`].map((path) => call(path)),
    call("/v1/tokens", { db: w.name }),
    call("/db/other/sync/pull", {}),
  ]);
  assert.deepEqual(new Set(replies.map((it) => it.status)), new Set([403]));

  const { cursor, database } = JSON.parse(ann.pulled[0].trim().split("\n").at(-1) ?? "");
  const pull = async (/** @type {string} */ token) =>
    (await call("schema/1/sync/pull", { cursor, database }, token)).text();
  assert.doesNotMatch(await pull(ann.token), /snapshot/);
  assert.match(await pull(bo.token), /snapshot.*"jb"/s);

  await manage("POST", "/v1/tokens/revoke", { db: w.name });
  assert.equal((await call("sync/pull", {})).status, 401);
});

test("a push writes only rows that were the user's and stay so", async () => {
  const w = await fill(await workspace(SCHEMA));
  const ann = await phoneOf(w, "ann");
  await ann.sync();
  /** @param {string[]} statements */
  const push = async (...statements) => {
    await ann.transaction(async (tx) => {
      for (const sql of statements) await tx.execute(sql);
    });
    return rejections(ann);
  };
  for (const statements of [
    ["INSERT INTO jobs VALUES ('new', 'bo', '')"],
    ["INSERT INTO jobs VALUES ('new', 'ANN', '')"],
    ["INSERT INTO jobs (id) VALUES ('new')"],
    ["UPDATE jobs SET tech = 'bo'"],
    ["INSERT INTO visits VALUES ('new', 'jb', '')"],
    ["INSERT INTO notes VALUES ('new', 'vx', '')"],
    ["UPDATE notes SET visit = 'vb'"],
    ["INSERT INTO notes VALUES ('new', 'v2', '')", "INSERT INTO visits VALUES ('v2', 'jb', '')"],
  ])
    assert.deepEqual([statements, await push(...statements)], [statements, ["NOT_OWNED"]]);
  const taking = [
    "INSERT INTO visits VALUES ('v', 'jb', '')",
    "INSERT INTO jobs VALUES ('jb', 'ann', '')",
  ];
  assert.deepEqual(await push(...taking), ["CONSTRAINT"]);

  const childrenFirst = [
    "INSERT INTO notes VALUES ('n2', 'v2', '')",
    "UPDATE notes SET title = 'early' WHERE id = 'n2'",
    "INSERT INTO visits VALUES ('v2', 'j2', '')",
    "INSERT INTO jobs VALUES ('j2', 'ann', '')",
    "INSERT INTO tags VALUES ('shared')",
  ];
  assert.deepEqual(await push(...childrenFirst), []);
  const handingBack = [
    "UPDATE jobs SET title = 'done' WHERE id = 'j2'",
    "UPDATE notes SET title = 'last'",
  ];
  assert.deepEqual(await push(...handingBack), []);
  assert.deepEqual(await idsOn(ann), ["ja", "na", "va"]);
  assert.deepEqual(await w.office("SELECT title FROM notes WHERE id = 'n2'"), [["last"]]);

  await w.office("UPDATE jobs SET tech = 'bo' WHERE id = 'ja'");
  for (const sql of ["UPDATE jobs SET title = 'late'", "DELETE FROM notes", "DELETE FROM jobs"])
    await ann.execute(sql);
  assert.deepEqual(await rejections(ann), Array(3).fill("NOT_OWNED"));
  assert.deepEqual(await w.office("SELECT count(*) FROM notes JOIN jobs ON jobs.title = ''"), [
    [9],
  ]);
});

test("a client that ignores the schema can't write a table that is read-only or not synced", async () => {
  const w = await fill(await workspace(SCHEMA));
  const ann = await phoneOf(w, "ann");
  /** @type {(path: string, token: string, body: object) => Promise<any[]>} */
  const call = async (path, token, body) => {
    const request = { method: "POST", headers: { authorization: `Bearer ${token}` } };
    const reply = await fetch(w.url + path, { ...request, body: JSON.stringify(body) });
    return (await reply.text())
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line));
  };
  await w.office("CREATE TABLE scratch (id TEXT PRIMARY KEY)");
  const lines = await call("sync/pull", w.authToken, {});
  for (const name of ["prices", "payroll", "scratch"]) {
    const { id } = lines[0].schema.tables.find((/** @type {any} */ it) => it.name === name);
    const ops = [{ op: "delete", table: id, key: [`${name}-1`] }];
    const transactions = [{ writer: name, seq: 1, version: 1, ops }];
    const [reply] = await call("sync/push", ann.token, { ...lines.at(-1), transactions });
    assert.equal(reply.rejected.code, "NOT_WRITABLE");
  }
});

test("an owner column of integers matches only the user who is spelled so", async () => {
  const w = await workspace(SCHEMA);
  const [seven, padded] = [await phoneOf(w, "7"), await phoneOf(w, "007")];
  for (const phone of [seven, padded]) {
    await phone.sync();
    await phone.execute("INSERT INTO hours VALUES (?, ?)", [phone.user, phone.user]);
  }
  assert.deepEqual([await rejections(seven), await rejections(padded)], [[], ["NOT_OWNED"]]);
  assert.deepEqual([await idsOn(seven, ["hours"]), await idsOn(padded, ["hours"])], [["7"], []]);
});

test("the database's newest rules hold for phones of older versions too", async () => {
  const w = await fill(await workspace(SCHEMA));
  const ann = await phoneOf(w, "ann");
  await ann.sync();
  await w.publish("ALTER TABLE jobs RENAME tech TO who; PRAGMA sync = 'tags none'");
  await ann.execute("DELETE FROM tags");
  await ann.pull();
  await assert.rejects(ann.rows("SELECT * FROM tags"), /no such table/);
  assert.deepEqual(await rejections(ann), ["NOT_WRITABLE"]);
  assert.deepEqual(await idsOn(ann), ["ja", "na", "va"]);

  await w.publish("ALTER TABLE jobs ADD lead TEXT; PRAGMA sync = 'jobs by lead'");
  await w.office("UPDATE jobs SET lead = 'ann' WHERE id = 'jb'");
  await assert.rejects(ann.sync(), { code: "CONFLICT", message: /update the app/ });
  const updated = await phoneOf(w, "ann", 3);
  await updated.sync();
  assert.deepEqual(await idsOn(updated), ["jb", "nb", "vb"]);
});

test("a user's REPLACE removes only that user's rows", async () => {
  const w = await workspace(`CREATE TABLE jobs (id TEXT PRIMARY KEY, tech TEXT, code);
    CREATE UNIQUE INDEX codes ON jobs(lower(code)); PRAGMA sync = 'jobs by tech'`);
  await w.office("INSERT INTO jobs VALUES ('a', 'ann', 'A'), ('b', 'bo', 'B'), ('c', 'ann', 'C')");
  const ann = await phoneOf(w, "ann");
  await ann.sync();
  for (const [sql, codes] of /** @type {[string, string[]][]} */ ([
    ["REPLACE INTO jobs VALUES ('b', 'ann', 'X')", ["NOT_OWNED"]],
    ["REPLACE INTO jobs VALUES ('a', 'ann', 'b')", ["CONSTRAINT"]],
    ["REPLACE INTO jobs VALUES ('n', 'ann', 'b')", ["CONSTRAINT"]],
    ["UPDATE OR REPLACE jobs SET id = 'b' WHERE id = 'a'", ["CONSTRAINT"]],
    ["UPDATE OR REPLACE jobs SET code = 'b' WHERE id = 'a'", ["CONSTRAINT"]],
    ["REPLACE INTO jobs VALUES ('a', 'ann', 'c')", []],
  ])) {
    await ann.execute(sql);
    assert.deepEqual(await rejections(ann), codes, sql);
  }
  assert.deepEqual(await w.office("SELECT * FROM jobs ORDER BY id"), [
    ["a", "ann", "c"],
    ["b", "bo", "B"],
  ]);
});

for (const [drops, guards] of [
  [true, false],
  [false, true],
  [true, true],
]) {
  test(`nor does it by a ${drops ? "dropped" : "kept"} key, ${guards ? "with" : "without"} a trigger against deletes`, async () => {
    const w = await workspace(`CREATE TABLE jobs (id TEXT PRIMARY KEY, tech TEXT, code UNIQUE);
      PRAGMA sync = 'jobs by tech'`);
    await w.office("INSERT INTO jobs VALUES ('a', 'ann', 'A'), ('b', 'bo', 'B')");
    const drop = `CREATE TABLE new (id TEXT PRIMARY KEY, tech TEXT);
      INSERT INTO new SELECT id, tech FROM jobs; DROP TABLE jobs; ALTER TABLE new RENAME TO jobs;`;
    const guard =
      "CREATE TRIGGER keep BEFORE DELETE ON jobs BEGIN SELECT RAISE(ABORT, 'never'); END";
    await w.publish((drops ? drop : "") + (guards ? guard : ""));
    const ann = await phoneOf(w, "ann");
    await ann.sync();
    for (const key of ["a", "n"]) {
      await ann.execute(`REPLACE INTO jobs VALUES ('${key}', 'ann', 'B')`);
      assert.deepEqual(await rejections(ann), ["CONSTRAINT"], key);
    }
    assert.deepEqual(await w.office("SELECT code FROM jobs ORDER BY id", 1), [["A"], ["B"]]);
    await ann.execute("REPLACE INTO jobs VALUES ('a', 'ann', 'C')");
    assert.deepEqual(await rejections(ann), []);
  });
}

for (const kind of ["", "WITHOUT ROWID"]) {
  test(`nor through triggers, which may still delete and replace by themselves ${kind}`, async () => {
    const w = await workspace(`CREATE TABLE jobs (id TEXT PRIMARY KEY, tech TEXT, slot) ${kind};
      CREATE TABLE claims (slot TEXT PRIMARY KEY, job TEXT) ${kind};
      CREATE TABLE latest (id INTEGER PRIMARY KEY, tech TEXT);
      CREATE TRIGGER claim AFTER INSERT ON jobs BEGIN
        INSERT INTO claims VALUES (new.slot, new.id);
        REPLACE INTO latest VALUES (1, new.tech);
        DELETE FROM jobs WHERE slot = 'old' AND id != new.id;
      END;
      PRAGMA sync = 'jobs by tech'; PRAGMA sync = 'claims by job in jobs'; PRAGMA sync = 'latest by tech'`);
    await w.office(
      "INSERT INTO jobs VALUES ('a', 'ann', 'A'), ('b', 'bo', 'B'), ('o', 'bo', 'old')",
    );
    const ann = await phoneOf(w, "ann");
    await ann.sync();
    for (const [row, codes] of /** @type {[string, string[]][]} */ ([
      ["'a', 'ann', 'B'", ["CONSTRAINT"]],
      ["'n', 'ann', 'B'", ["CONSTRAINT"]],
      ["'a', 'ann', 'A'", []],
      ["'n', 'ann', 'A'", []],
    ])) {
      await ann.execute(`REPLACE INTO jobs VALUES (${row})`);
      assert.deepEqual(await rejections(ann), codes, row);
    }
    assert.deepEqual(await w.office("SELECT slot || job FROM claims ORDER BY 1"), [
      ["An"],
      ["Bb"],
      ["oldo"],
    ]);
    assert.deepEqual(await w.office("SELECT id FROM jobs ORDER BY 1"), [["a"], ["b"], ["n"]]);
  });
}

test("a user's REPLACE takes the user's rows that aren't pulled yet, or whose parents come later", async () => {
  const w = await workspace(`CREATE TABLE jobs (id TEXT PRIMARY KEY, tech TEXT);
    CREATE TABLE visits (id TEXT PRIMARY KEY, job TEXT, slot UNIQUE);
    CREATE TRIGGER keep BEFORE DELETE ON visits BEGIN SELECT RAISE(ABORT, 'never'); END;
    PRAGMA sync = 'jobs by tech'; PRAGMA sync = 'visits by job in jobs'`);
  await w.office("INSERT INTO jobs VALUES ('a', 'ann')");
  const ann = await phoneOf(w, "ann");
  await ann.sync();
  await w.office("INSERT INTO visits VALUES ('unseen', 'a', 1)");
  await ann.transaction(async (tx) => {
    await tx.execute("REPLACE INTO visits VALUES ('v', 'later', 1), ('w', 'later', 2)");
    await tx.execute("REPLACE INTO visits VALUES ('v', 'later', 2)");
    await tx.execute("INSERT INTO jobs VALUES ('later', 'ann')");
  });
  assert.deepEqual(await rejections(ann), []);
  assert.deepEqual(await w.office("SELECT * FROM visits"), [["v", "later", 2]]);
});

test("a user who gives a parent a key gains no children, in any version's tables", async () => {
  const children = (/** @type {string} */ name) =>
    `CREATE TABLE ${name} (id TEXT PRIMARY KEY, job TEXT); PRAGMA sync = '${name} by job in jobs';`;
  const w = await workspace(`CREATE TABLE jobs (id TEXT PRIMARY KEY COLLATE NOCASE, tech TEXT);
    PRAGMA sync = 'jobs by tech'; ${children("visits")} ${children("dropped")}`);
  await w.office("INSERT INTO dropped VALUES ('his', 'd')");
  await w.publish("DROP TABLE dropped; PRAGMA sync = 'dropped by job in jobs'");
  await w.publish(children("added"));
  await w.office("INSERT INTO jobs VALUES ('own', 'ann')");
  await w.office("INSERT INTO visits VALUES ('his', 'v'), ('hers', 'own')");
  await w.office("INSERT INTO added VALUES ('his', 'a'), ('hers', 'own')");
  const ann = await phoneOf(w, "ann", 2);
  await ann.sync();
  for (const key of ["V", "d", "a"]) {
    for (const sql of [
      `INSERT INTO jobs VALUES ('${key}', 'ann')`,
      `REPLACE INTO jobs VALUES ('${key}', 'ann')`,
      `UPDATE jobs SET id = '${key}'`,
    ]) {
      await ann.execute(sql);
      assert.deepEqual(await rejections(ann), ["NOT_OWNED"], sql);
    }
  }
  await ann.transaction(async (tx) => {
    await tx.execute("DELETE FROM jobs");
    await tx.execute("INSERT INTO visits VALUES ('early', 'new')");
    await tx.execute("INSERT INTO jobs VALUES ('own', 'ann'), ('new', 'ann')");
  });
  assert.deepEqual(await rejections(ann), []);
  assert.deepEqual(await idsOn(ann, ["jobs", "visits"]), ["early", "hers", "new", "own"]);
});

test("a dropped table's rule can be taken back", async () => {
  const w = await fill(await workspace(SCHEMA));
  await w.publish(
    "DROP TABLE tags; DROP TABLE prices; PRAGMA sync = 'tags none'; PRAGMA sync = 'prices read_only'",
  );
  const ann = await phoneOf(w, "ann");
  await ann.sync();
  assert.deepEqual(await idsOn(ann, ["prices"]), ["prices-1"]);
  assert.doesNotMatch(ann.pulled.join(), /tags/);
});

test("a dropped table's rule can be taken back although its name is used again", async () => {
  const w = await fill(await workspace(SCHEMA));
  await w.publish(`PRAGMA sync = 'tags none'; DROP TABLE tags;
    CREATE TABLE tags (id TEXT PRIMARY KEY, who TEXT); PRAGMA sync = 'tags by who'`);
  await w.office("INSERT INTO tags VALUES ('hers', 'ann'), ('his', 'bo')");
  const [old, updated] = [await phoneOf(w, "ann"), await phoneOf(w, "ann", 2)];
  await Promise.all([old.sync(), updated.sync()]);
  assert.doesNotMatch(old.pulled.join(), /tags/);
  assert.deepEqual(await idsOn(updated, ["tags"]), ["hers"]);
});

for (const [before, after, first, second] of [
  ["INT", "TEXT", "1", "'01'"],
  ["TEXT COLLATE NOCASE", "TEXT", "'a'", "'A'"],
]) {
  test(`once a key of ${before} has become ${after}, an older phone reaches no second row by it`, async () => {
    const tables = (/** @type {string} */ type, prefix = "") => `
      CREATE TABLE ${prefix}jobs (id ${type} PRIMARY KEY, tech TEXT);
      CREATE TABLE ${prefix}visits (id TEXT PRIMARY KEY, job ${type});`;
    const rules = "PRAGMA sync = 'jobs by tech'; PRAGMA sync = 'visits by job in jobs'";
    const w = await workspace(tables(before) + rules);
    await w.office(`INSERT INTO jobs VALUES (${first}, 'ann')`);
    const [ann, whole] = [await phoneOf(w, "ann"), await w.syncedPhone()];
    await ann.sync();
    const rebuild = (/** @type {string} */ it) =>
      `INSERT INTO new_${it} SELECT * FROM ${it}; DROP TABLE ${it}; ALTER TABLE new_${it} RENAME TO ${it};`;
    await w.publish(tables(after, "new_") + rebuild("jobs") + rebuild("visits"));
    await w.office(`INSERT INTO jobs VALUES (${second}, 'bo')`);
    await w.office(`INSERT INTO visits VALUES ('of-bo', ${second})`);
    await assert.rejects(ann.sync(), { code: "CONFLICT", message: /update the app/ });
    await whole.execute("DELETE FROM jobs");
    assert.deepEqual(await rejections(whole), ["NOT_WRITABLE"]);
    assert.deepEqual(await w.office("SELECT tech FROM jobs ORDER BY 1"), [["ann"], ["bo"]]);
    await w.publish(`DROP TABLE visits; DROP TABLE jobs; ${rules}`);
    const fresh = await phoneOf(w, "ann");
    await assert.rejects(fresh.sync(), { code: "CONFLICT", message: /update the app/ });
  });
}

for (const seed of [1, 2, 3]) {
  test(`with seed ${seed}, each phone ends with its user's rows, and has seen no others`, async () => {
    let state = seed * 7919;
    const below = (/** @type {number} */ n) => (state = (state * 48271) % 2147483647) % n;
    const w = await workspace(SCHEMA);
    const phones = await Promise.all(["ann", "bo", "cy"].map((user) => phoneOf(w, user)));
    for (const phone of phones) await phone.sync();
    // Each id starts with its family. Rows stay in theirs, and nobody but the office has the family z.
    /** @param {() => string} tech */
    const statement = (tech, family = "a") => {
      const [level, id] = [below(3), () => `'${family}-${below(12)}'`];
      const [table, link] = [TABLES[level], ["tech", "job", "visit"][level]];
      const owner = level ? id() : `'${tech()}'`;
      return [
        `INSERT OR IGNORE INTO ${table} VALUES (${id()}, ${owner}, 'new')`,
        `INSERT OR IGNORE INTO ${table} VALUES (${id()}, ${owner}, 'new')`,
        `UPDATE ${table} SET ${link} = ${owner} WHERE id = ${id()}`,
        `UPDATE ${table} SET title = 't${below(1000)}' WHERE id >= ${id()}`,
        `UPDATE OR IGNORE ${table} SET id = ${id()} WHERE id = ${id()}`,
        `DELETE FROM ${table} WHERE id = ${id()} AND ${below(2)}`,
      ][below(6)];
    };
    const office = (/** @type {string} */ sql) =>
      w.office(sql).catch((error) => assert.match(error.message, /FOREIGN KEY/));
    const work = async () => {
      await office(statement(() => phones[below(3)].user));
      await office(statement(() => "office", "z"));
    };
    for (let round = 0; round < 60; round++) {
      const phone = phones[below(3)];
      for (let n = below(3); n > 0; n--) await phone.execute(statement(() => phone.user));
      await work();
      await Promise.all([rejections(phone), work().then(work)]);
      await rejections(phone);
      const jobs = `SELECT id FROM jobs WHERE tech = '${phone.user}'`;
      const visits = `SELECT id FROM visits WHERE job IN (${jobs})`;
      const own = [jobs, visits, `SELECT id FROM notes WHERE visit IN (${visits})`];
      for (const [level, table] of TABLES.entries())
        assert.deepEqual(
          await phone.rows(`SELECT * FROM ${table} ORDER BY id`),
          await w.office(`SELECT * FROM ${table} WHERE id IN (${own[level]}) ORDER BY id`),
        );
    }
    const pulled = phones.flatMap((phone) => phone.pulled.slice(1)).join();
    assert.doesNotMatch(pulled, /"z-/);
    assert.match(pulled, /"delete"/);
  });
}
