// The serverless driver drops its baton at any error in transport. Its transaction must stay whole.

import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { describe, test } from "node:test";
import { createDatabase } from "./cluster.js";

const INSERT = "INSERT INTO entries VALUES (?)";
const FAULTS = ["a request is cut", "a reply is cut", "a proxy answers 502"];

/**
 * A connection to a new database through a proxy, whose next requests meet the `faults`.
 * @param {import("node:test").TestContext} t
 * @param {Record<string, string>} [added] The headers that the proxy adds.
 */
async function throughProxy(t, added = {}) {
  const db = await createDatabase();
  const direct = createClient(db);
  await direct.execute("CREATE TABLE entries (what)");
  /** @type {string[]} */
  const faults = [];
  const clock = { isMinuteLater: false };
  const proxy = createServer((asked, answer) => {
    const fault = faults.shift();
    if (fault === "a request is cut") return asked.socket.destroy();
    if (fault === "a proxy answers 502") return answer.writeHead(502).end();
    const options = {
      method: asked.method,
      headers: { ...asked.headers, ...added },
    };
    // The URL says when the driver forgot its transaction.
    const path = clock.isMinuteLater ? asked.url?.replace(/(?<=\/in\/\w+-)\d+/, "1") : asked.url;
    const passed = request(new URL(path ?? "", db.url), options, (reply) => {
      if (fault) return reply.resume().on("end", () => asked.socket.destroy());
      reply.pipe(answer.writeHead(reply.statusCode ?? 502, reply.headers));
    });
    asked.pipe(passed);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close().closeAllConnections());
  const url = new URL(db.url);
  url.port = String(/** @type {import("node:net").AddressInfo} */ (proxy.address()).port);
  const connection = connect({ ...db, url: url.href });
  const entries = async () =>
    (await direct.execute("SELECT what FROM entries")).rows.map((row) => row.what);
  return { connection, faults, clock, entries };
}

describe("no part of a transaction commits", { concurrency: 3 }, () => {
  for (const fault of FAULTS) {
    for (const end of ["COMMIT", "ROLLBACK", "BEGIN"]) {
      test(`if ${fault}, and the app goes on to ${end}`, async (t) => {
        const { connection, faults, entries } = await throughProxy(t);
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
});

test("statements that were sent together fail together", async (t) => {
  const { connection, faults, entries } = await throughProxy(t);
  const all = connection.transaction(async () => {
    faults.push(FAULTS[0]);
    await Promise.all(["a", "b", "c"].map((what) => connection.run(INSERT, [what])));
  });
  await assert.rejects(all());
  assert.deepEqual(await entries(), []);
});

test("a batch is whole once a transaction that nobody ended has run out", async (t) => {
  const { connection, faults, clock, entries } = await throughProxy(t);
  await connection.exec("BEGIN");
  faults.push(FAULTS[2]);
  await assert.rejects(connection.exec("ROLLBACK"));
  const failing = () => connection.batch([{ sql: INSERT, args: ["half"] }, "SELECT x"], "write");
  await assert.rejects(failing(), { code: "CONFLICT" });
  clock.isMinuteLater = true;
  await assert.rejects(failing(), { code: "CONFLICT" });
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

test("expected to fail: a transaction stays whole under a URL that no node has", async (t) => {
  const added = { "x-forwarded-host": "db.example" };
  const { connection, faults, entries } = await throughProxy(t, added);
  await connection.exec("BEGIN");
  faults.push(FAULTS[0]);
  await assert.rejects(connection.run(INSERT, ["first"]));
  await connection.run(INSERT, ["second"]).catch(() => {});
  assert.deepEqual(await entries(), ["second"], "the bug is gone: remove this mark");
});
