// A transaction stays whole through each client, and what would silently not be one is refused.

import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { INSERT, entries, holdOpen, testFailures, withEntries } from "./failures.js";
import { createFetch } from "./packed.js";

/** @import { Database, Open } from "./failures.js" */

/** @param {Database} db */
const overSocket = (db) => ({ ...db, url: db.url.replace("http", "ws") });
/** @param {Database} db */
const throughPackage = (db) => ({ ...db, fetch: createFetch() });

/**
 * @param {Database} db
 * @returns {Promise<Open>}
 */
async function libsql(db) {
  const client = createClient(db);
  const transaction = await client.transaction("write");
  return {
    run: (sql, args = []) => transaction.execute({ sql, args }),
    commit: () => transaction.commit(),
    close: () => client.close(),
  };
}

/** @type {Record<string, (db: Database) => Promise<Open>>} */
const CLIENTS = {
  "@libsql/client over HTTP": libsql,
  "@libsql/client through the package": (db) => libsql(throughPackage(db)),
  "@libsql/client over a WebSocket": (db) => libsql(overSocket(db)),
  async "@tursodatabase/serverless"(db) {
    const connection = connect(db);
    await connection.exec("BEGIN");
    return {
      run: (sql, args = []) => connection.run(sql, args),
      commit: () => connection.exec("COMMIT"),
      close: () => connection.close(),
    };
  },
};

describe("no part of a transaction commits", { concurrency: 4 }, () => {
  for (const [client, begin] of Object.entries(CLIENTS)) testFailures(client, begin);
  testFailures("Drizzle", (connection) => {
    const orm = drizzle({ connection });
    const statement = (/** @type {string} */ text, /** @type {string[]} */ args) => {
      const [before, after] = text.split("?");
      return args.length ? sql`${sql.raw(before)}${args[0]}${sql.raw(after)}` : sql.raw(text);
    };
    return holdOpen(
      (work) =>
        orm.transaction((tx) => work(async (text, args = []) => tx.run(statement(text, args)))),
      () => orm.$client.close(),
    );
  });
});

test("a row that is over the limit fails only its statement", async () => {
  for (const begin of Object.values(CLIENTS)) {
    const db = await withEntries();
    const { run, commit, close } = await begin(db);
    try {
      await run(INSERT, ["first"]);
      const large = "INSERT INTO entries VALUES (printf('%.*c', (8 << 20) - 2, 'x') || 'x')";
      await assert.rejects(run(large), { code: "SQLITE_TOOBIG" });
      await run(INSERT, ["second"]);
      await commit();
    } finally {
      await close();
    }
    assert.deepEqual(await entries(db), ["first", "second"]);
  }
});

test("a connection serves again once its lost transaction has been ended", async () => {
  const db = await withEntries();
  const connection = connect(db);
  for (const end of ["ROLLBACK", "COMMIT"]) {
    await connection.exec("BEGIN");
    await connection.run(INSERT, ["lost"]);
    await assert.rejects(connection.run(INSERT, ["\ud83d"]), { code: "BAD_REQUEST" });
    await assert.rejects(connection.exec("SELECT 1"), { code: "CONFLICT" });
    assert.equal(connection.inTransaction, true);
    if (end === "COMMIT") await assert.rejects(connection.exec(end), { code: "CONFLICT" });
    else await connection.exec(end);
    assert.equal(connection.inTransaction, false);
    await connection.run(INSERT, [`after ${end}`]);
  }
  assert.deepEqual(await entries(db), ["after ROLLBACK", "after COMMIT"]);
});

test("foreign keys are not said to be off for a session that ends at once", async () => {
  const db = await withEntries();
  for (const client of [createClient(db), createClient(overSocket(db))]) {
    try {
      await assert.rejects(client.execute("PRAGMA foreign_keys = OFF"), /foreign keys stay on/);
      await assert.rejects(client.executeMultiple("pragma FOREIGN_KEYS=0;\n"), /stay on/);
      await client.execute("PRAGMA foreign_keys = ON");
      await client.executeMultiple("PRAGMA foreign_keys = OFF; DELETE FROM entries");
      await client.migrate(["DELETE FROM entries"]);
    } finally {
      client.close();
    }
  }
  const lasting = connect(db);
  await lasting.exec("PRAGMA foreign_keys = OFF");
  assert.deepEqual(await (await lasting.prepare("PRAGMA foreign_keys")).pluck().all(), [0]);
});

test("nor is a transaction said to be open", async () => {
  const client = createClient(await withEntries());
  for (const sql of ["BEGIN", "begin immediate;", "/* mine */ SAVEPOINT a"]) {
    await assert.rejects(client.execute(sql), /no transaction is open/);
  }
  await client.executeMultiple("SAVEPOINT a; DELETE FROM entries; RELEASE a");
});

test("nor is a BEGIN, if the close of its stream is slow to follow", async () => {
  const db = await withEntries();
  const home = new URL(db.url);
  // It passes on one frame at a time, as the client's are short.
  const proxy = createServer((near) => {
    const far = createConnection(Number(home.port), home.hostname);
    let sent = Promise.resolve();
    let isOpen = false;
    near.on("data", (/** @type {Buffer} */ bytes) => {
      for (let rest = bytes; rest.length > 0; isOpen = true) {
        const short = rest[1] & 127;
        const length = short < 126 ? 6 + short : 8 + rest.readUInt16BE(2);
        const frame = rest.subarray(0, isOpen ? length : rest.length);
        sent = sent.then(() => sleep(30)).then(() => void far.write(frame));
        rest = rest.subarray(frame.length);
      }
    });
    far.pipe(near);
    for (const end of [near, far]) end.on("error", () => {});
    near.on("close", () => far.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const url = new URL(db.url);
  url.port = String(/** @type {import("node:net").AddressInfo} */ (proxy.address()).port);
  const client = createClient(overSocket({ ...db, url: url.href }));
  try {
    await client.execute("SELECT 1");
    for (const sql of ["BEGIN", "SAVEPOINT a", "BEGIN IMMEDIATE"]) {
      await assert.rejects(client.execute(sql), /no transaction is open/);
    }
  } finally {
    client.close();
    proxy.close();
  }
});

test("a burst of lone BEGINs is refused, and costs the socket's writes nothing", async (t) => {
  const client = createClient({ ...overSocket(await withEntries()), concurrency: 500 });
  t.after(() => client.close());
  await client.execute("DELETE FROM entries");
  for (let round = 0; round < 3; round++) {
    const pair = () => [
      client.execute(INSERT, ["kept"]),
      assert.rejects(client.execute("BEGIN"), /no transaction is open/),
    ];
    await Promise.all(Array.from({ length: 250 }, pair).flat());
  }
  assert.equal((await client.execute("SELECT * FROM entries")).rows.length, 750);
});
