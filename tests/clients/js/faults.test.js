// The serverless driver drops its baton at any error in transport. Its transaction must stay whole.

import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { describe, test } from "node:test";
import { createDatabase, manage, now } from "./cluster.js";

const INSERT = "INSERT INTO entries VALUES (?)";
const FAULTS = ["a request is cut", "a reply is cut", "a proxy answers 502"];
const AFTER_FIRST_LINE = "a reply is cut after its first line";

/** @typedef {(host: string) => Record<string, string>} Added The headers that a proxy sets. */
const NODE = new URL(process.env.TIDEWATER_URL ?? "").host;
/** @type {Record<string, Added>} */
const PROXIES = {
  "a URL that the cluster knows": () => ({}),
  "a host that no node has": (host) => ({ host: NODE, "x-forwarded-host": host }),
  "a path that the proxy takes off": () => ({ "x-forwarded-prefix": "/sql" }),
};

/**
 * A connection to a new database through a proxy, whose next requests meet the `faults`.
 * @param {import("node:test").TestContext} t
 * @param {Added} [added]
 */
async function throughProxy(t, added = () => ({})) {
  const db = await createDatabase();
  const direct = createClient(db);
  await direct.execute("CREATE TABLE entries (what)");
  /** @type {string[]} */
  const faults = [];
  /** @type {(string | undefined)[]} The hosts that were sent the token. */
  const trusted = [];
  const prefix = added(NODE)["x-forwarded-prefix"] ?? "";
  const clock = { isMinuteLater: false };
  const proxy = createServer((asked, answer) => {
    if (asked.headers.authorization) trusted.push(asked.headers.host);
    if (!asked.url?.startsWith(prefix)) return answer.writeHead(404).end();
    const fault = faults.shift();
    if (fault === "a request is cut") return asked.socket.destroy();
    if (fault === "a proxy answers 502") return answer.writeHead(502).end();
    const options = {
      method: asked.method,
      headers: { ...asked.headers, ...added(asked.headers.host ?? "") },
    };
    if (options.headers["sec-fetch-mode"] === "") delete options.headers["sec-fetch-mode"];
    // In 0.5.0, the URL said when the driver forgot its transaction.
    const path = clock.isMinuteLater ? asked.url.replace(/(?<=\/in\/\w+-)\d+/, "1") : asked.url;
    const passed = request(new URL(path.slice(prefix.length), db.url), options, (reply) => {
      if (fault === AFTER_FIRST_LINE) {
        return reply.once("data", (/** @type {Buffer} */ data) =>
          answer.write(data.subarray(0, data.indexOf("\n") + 1), () => asked.socket.end()),
        );
      }
      if (fault) return reply.resume().on("end", () => asked.socket.destroy());
      // As nginx mends a redirect to its backend.
      const { location } = reply.headers;
      if (location) reply.headers.location = location.replace("//localhost:", "//127.0.0.1:");
      reply.pipe(answer.writeHead(reply.statusCode ?? 502, reply.headers));
    });
    asked.pipe(passed);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close().closeAllConnections());
  const url = new URL(db.url);
  url.port = String(/** @type {import("node:net").AddressInfo} */ (proxy.address()).port);
  url.pathname = prefix + url.pathname;
  const connection = connect({ ...db, url: url.href });
  const readers = {
    "in the past": async () => connect({ ...db, url: `${url.href}at/${await now()}/` }),
    "with a read-only token": async () => {
      const { token } = await manage("POST", "/v1/tokens", { db: db.name, read_only: true });
      return connect({ url: url.href, authToken: token });
    },
  };
  const entries = async () =>
    (await direct.execute("SELECT what FROM entries")).rows.map((row) => row.what);
  return { connection, readers, faults, clock, entries, trusted };
}

/** @param {Added} added */
function testFaults(added) {
  for (const fault of FAULTS) {
    for (const end of ["COMMIT", "ROLLBACK", "BEGIN"]) {
      test(`if ${fault}, and the app goes on to ${end}`, async (t) => {
        const { connection, faults, entries } = await throughProxy(t, added);
        await (end === "COMMIT" ? connection.run("BEGIN") : connection.exec("BEGIN"));
        await connection.run(INSERT, ["first"]);
        for (const what of ["second", "third"]) {
          faults.push(fault);
          await assert.rejects(connection.run(INSERT, [what]));
          const batch = connection.batch([{ sql: INSERT, args: [what] }], "write");
          await assert.rejects(batch, { code: "CONFLICT" });
          await assert.rejects(connection.run(INSERT, [what]), { code: "CONFLICT" });
        }
        if (end === "COMMIT") await assert.rejects(connection.exec(end), { code: "CONFLICT" });
        else await connection.exec(end);
        await connection.run(INSERT, ["afresh"]);
        if (end === "BEGIN") await connection.exec("COMMIT");

        // Outside a transaction, a fault costs only its own request.
        faults.push(fault);
        await assert.rejects(connection.exec("SELECT 1"));
        await connection.run(INSERT, ["alone"]);
        assert.deepEqual(await entries(), ["afresh", "alone"]);
      });
    }
  }
  test("a pragma outlasts errors, in a transaction too", async (t) => {
    const { connection, faults } = await throughProxy(t, added);
    const keys = async () => (await connection.get("PRAGMA foreign_keys")).foreign_keys;
    await connection.exec("PRAGMA foreign_keys = OFF");
    for (const fault of FAULTS) {
      faults.push(fault);
      await assert.rejects(connection.exec("SELECT 1"));
      assert.equal(await keys(), 0);
    }
    await connection.exec("BEGIN");
    faults.push(FAULTS[0]);
    await assert.rejects(connection.run(INSERT, ["lost"]));
    await connection.exec("ROLLBACK");
    await assert.rejects(connection.run(INSERT, ["\ud83d"]));
    assert.equal(await keys(), 0);
    await connection.pragma("foreign_keys = ON");
    faults.push(FAULTS[0]);
    await assert.rejects(connection.exec("SELECT 1"));
    assert.equal(await keys(), 1);
  });
  test("a reader's pragma and transaction outlast errors", async (t) => {
    const { connection, readers, faults } = await throughProxy(t, added);
    await connection.exec("INSERT INTO entries VALUES ('x'), ('X')");
    for (const [how, open] of Object.entries(readers)) {
      const reader = await open();
      const found = () => reader.all("SELECT what FROM entries WHERE what LIKE 'x'");
      await reader.exec("BEGIN");
      faults.push(FAULTS[2]);
      await assert.rejects(found());
      await assert.rejects(found(), { code: "CONFLICT" }, how);
      await reader.exec("ROLLBACK");

      await reader.exec("PRAGMA case_sensitive_like = ON");
      for (const fault of FAULTS) {
        faults.push(fault);
        await assert.rejects(found());
        assert.equal((await found()).length, 1, how);
      }
    }
  });
  for (const opening of ["BEGIN", "SAVEPOINT s", "SELECT 1; /* now */ begin immediate"]) {
    test(`if the request after ${opening} is cut`, async (t) => {
      const { connection, faults, entries } = await throughProxy(t, added);
      await (opening === "BEGIN" ? connection.batch([opening]) : connection.exec(opening));
      faults.push(FAULTS[0]);
      await assert.rejects(connection.run(INSERT, ["first"]));
      await assert.rejects(connection.run(INSERT, ["second"]), { code: "CONFLICT" });
      assert.deepEqual(await entries(), []);
    });
  }
}

for (const [name, added] of Object.entries(PROXIES)) {
  describe(`no part commits under ${name}`, { concurrency: 3 }, () => testFaults(added));
}

test("statements that were sent together fail together", async (t) => {
  const { connection, faults, entries } = await throughProxy(t);
  const all = connection.transaction(async () => {
    faults.push(FAULTS[0]);
    await Promise.all(["a", "b", "c"].map((what) => connection.run(INSERT, [what])));
  });
  await assert.rejects(all());
  assert.deepEqual(await entries(), []);
});

test("no time ends a forgotten transaction, and a batch is whole after its ROLLBACK", async (t) => {
  const { connection, faults, clock, entries } = await throughProxy(t);
  await connection.exec("BEGIN");
  faults.push(FAULTS[2]);
  await assert.rejects(connection.exec("ROLLBACK"));
  const failing = () => connection.batch([{ sql: INSERT, args: ["half"] }, "SELECT x"], "write");
  await assert.rejects(failing(), { code: "CONFLICT" });
  clock.isMinuteLater = true;
  await assert.rejects(failing(), { code: "CONFLICT" });
  await assert.rejects(connection.run(INSERT, ["the rest"]), { code: "CONFLICT" });
  await connection.exec("ROLLBACK");
  await assert.rejects(failing(), { code: "SQL_INPUT_ERROR" });
  await connection.run(INSERT, ["next"]);
  assert.deepEqual(await entries(), ["next"]);
});

test("a COMMIT whose reply is cut is not said to be rolled back", async (t) => {
  const { connection, faults, entries } = await throughProxy(t);
  await connection.exec("BEGIN");
  await connection.run(INSERT, ["kept"]);
  faults.push(FAULTS[1]);
  await assert.rejects(connection.exec("COMMIT"));
  const unrelated = connection.batch([{ sql: INSERT, args: ["unrelated"] }], "write");
  await assert.rejects(unrelated, { code: "CONFLICT", message: /was not run/ });
  await assert.rejects(connection.exec("ROLLBACK"), { code: "OUTCOME_UNKNOWN" });
  await connection.run(INSERT, ["next"]);
  assert.deepEqual(await entries(), ["kept", "next"]);
});

test("a write after a BEGIN that threw commits by itself", async (t) => {
  const { connection, faults, entries } = await throughProxy(t);
  faults.push(AFTER_FIRST_LINE);
  await assert.rejects(connection.run("BEGIN"));
  assert.equal(connection.inTransaction, false);
  await connection.run(INSERT, ["alone"]);
  assert.deepEqual(await entries(), ["alone"]);
});

test("text that is not UTF-8 is still a string", async (t) => {
  const sql = "SELECT CAST(x'61ff' AS TEXT) AS x";
  assert.equal((await (await throughProxy(t)).connection.get(sql)).x, "a\ufffd");
  assert.equal((await createClient(await createDatabase()).execute(sql)).rows[0].x, "a\ufffd");
});

/** @type {[string, Added, RegExp][]} */
const MISLEADING = [
  ["another scheme", () => ({ "x-forwarded-proto": "https" }), /fetch failed/],
  ["another host", (host) => ({ "x-forwarded-host": host.replace(/.*:/, "localhost:") }), /401/],
  ["no host", () => ({ "x-forwarded-host": "no host" }), /have the proxy pass Host on/],
];
for (const [name, added, message] of MISLEADING) {
  test(`if a proxy names ${name}, only a BEGIN or a pragma fails`, async (t) => {
    const { connection, entries, trusted } = await throughProxy(t, added);
    await assert.rejects(connection.exec("INSERT INTO entries VALUES (0); BEGIN"), { message });
    await assert.rejects(connection.exec("PRAGMA foreign_keys = OFF"), { message });
    await connection.exec("PRAGMA foreign_keys = 1; PRAGMA foreign_keys; PRAGMA page_size = 4096");
    await connection.run(INSERT, ["alone"]);
    await connection.batch([{ sql: INSERT, args: ["batch"] }], "write");
    await connection.exec("CREATE TRIGGER t AFTER DELETE ON entries BEGIN SELECT 1; END");
    const long = "x; BEGIN; a pragmatic fix".padEnd(70000);
    await connection.exec(`PRAGMA foreign_keys=ON; INSERT INTO entries VALUES ('${long}')`);
    await assert.rejects(connection.exec(`SELECT '${long}';; BEGIN`), { message });
    assert.deepEqual(await entries(), ["alone", "batch", long]);
    assert.equal(new Set(trusted).size, 1);
  });
}

test("a BEGIN in a batch holds if fetch doesn't name itself", async (t) => {
  const { connection, faults, entries } = await throughProxy(t, () => ({ "sec-fetch-mode": "" }));
  await connection.batch(["BEGIN"]);
  faults.push(FAULTS[0]);
  await assert.rejects(connection.run(INSERT, ["first"]));
  await assert.rejects(connection.run(INSERT, ["second"]), { code: "CONFLICT" });
  assert.deepEqual(await entries(), []);
});
