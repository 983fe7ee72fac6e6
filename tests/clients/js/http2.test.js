// A node's HTTP/2, as Node's own client meets it.

import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createDatabase } from "./cluster.js";

const { TIDEWATER_URL: origin = "", TIDEWATER_TOKEN: adminToken } = process.env;
const asAdmin = { authorization: `Bearer ${adminToken}` };

/** @param {http2.ClientHttp2Stream} stream */
async function replyTo(stream) {
  const [headers] = await once(stream, "response");
  return { status: headers[":status"], headers, body: await text(stream) };
}

/**
 * @param {import("node:test").TestContext} t
 * @param {http2.Settings} [settings]
 */
async function connect(t, settings = {}) {
  const { name, authToken } = await createDatabase();
  const session = http2.connect(origin, { settings, maxSessionMemory: 500 });
  t.after(() => session.destroy());
  await once(session, "remoteSettings");
  const authorization = `Bearer ${authToken}`;
  const open = (headers = {}) =>
    session.request({
      ":method": "POST",
      ":path": `/db/${name}/v1/execute`,
      authorization,
      ...headers,
    });
  /** @type {(sql: string, ...texts: string[]) => http2.ClientHttp2Stream} */
  const start = (sql, ...texts) => {
    const args = texts.map((value) => ({ type: "text", value }));
    return open().end(JSON.stringify({ stmt: { sql, args } }));
  };
  /** @type {(sql: string, ...texts: string[]) => Promise<string>} */
  const value = async (sql, ...texts) => {
    const { status, body } = await replyTo(start(sql, ...texts));
    assert.equal(status, 200, body);
    return JSON.parse(body).result.rows[0]?.[0].value;
  };
  return { session, name, authorization, open, start, value };
}

/** @param {(bytes: number) => boolean} isReached */
async function untilMemory(isReached) {
  for (;;) {
    const metrics = await (await fetch(`${origin}/metrics`, { headers: asAdmin })).text();
    const [, bytes] = /^tidewater_query_memory_bytes (\d+)/m.exec(metrics) ?? assert.fail(metrics);
    if (isReached(Number(bytes))) return;
    await sleep(100);
  }
}

test("each of more requests than a connection takes at once gets its own reply", async (t) => {
  const { value } = await connect(t);
  const texts = Array.from({ length: 3000 }, (_, n) => `${n}.`.repeat(1 + (n % 700)));
  assert.deepEqual(await Promise.all(texts.map((it) => value("SELECT ?", it))), texts);
});

test("a large request and its reply are whole, and one too large is refused alone", async (t) => {
  const { start, value } = await connect(t);
  const large = "é0123456789".repeat(500_000);
  const [echo, refusal] = await Promise.all([
    value("SELECT ?", large),
    replyTo(start("SELECT ?", "x".repeat(33 << 20))),
  ]);
  assert.ok(echo === large);
  assert.equal(JSON.parse(refusal.body).code, "TOO_LARGE");
  assert.equal(await value("SELECT 'after'"), "after");
});

test("a body may follow its headers, and one that is called off never runs", async (t) => {
  const { open, value } = await connect(t);
  await value("CREATE TABLE t (n)");
  const insert = JSON.stringify({ stmt: { sql: "INSERT INTO t VALUES (1)" } });
  const [late, cut] = [open({ expect: "100-continue" }), open({ expect: "100-continue" })];
  await Promise.all([once(late, "continue"), once(cut, "continue")]);
  await new Promise((written) => cut.on("error", () => {}).write(insert, written));
  cut.destroy(new Error("called off"));
  assert.equal((await replyTo(late.end(insert))).status, 200);
  assert.equal(await value("SELECT count(*) FROM t"), "1");
});

test("tokens are checked on each stream, and other routes work", async (t) => {
  const { session, name, authorization, open, start } = await connect(t);
  const get = (path = "", headers = {}) => replyTo(session.request({ ":path": path, ...headers }));
  const { headers } = await replyTo(start("SELECT 1"));
  assert.equal((await replyTo(open({ authorization: "Bearer no" }).end("{}"))).status, 401);
  assert.equal((await get(`/db/${name}/edges`)).status, 401);
  assert.equal(
    (await get(`/db/${name}/v2`, { "tidewater-authorization": "Bearer no" })).status,
    401,
  );
  assert.equal(
    (await get(`/db/${name}/v2`, { "tidewater-authorization": authorization })).status,
    200,
  );
  assert.equal((await get("/db/another/edges", { authorization })).status, 403);
  const { edges } = JSON.parse((await get(`/db/${name}/edges`, { authorization })).body);
  assert.ok(edges.some((/** @type {any} */ edge) => `${edge.id}` === headers["tidewater-leader"]));

  assert.equal((await get("/v1/lake", { authorization })).status, 403);
  assert.ok("lag_seconds" in JSON.parse((await get("/v1/lake", asAdmin)).body));
  const [whole, head] = [await get("/health"), await get("/health", { ":method": "HEAD" })];
  assert.deepEqual([head.body, Number(head.headers["content-length"])], ["", whole.body.length]);
});

test(
  "small replies that lie unread count against the node's memory",
  { timeout: 60_000 },
  async (t) => {
    const { session, start } = await connect(t, { initialWindowSize: 0 });
    const streams = Array.from({ length: 1000 }, () => start("SELECT hex(zeroblob(10000))"));
    await Promise.all(streams.map((stream) => once(stream, "response")));
    await untilMemory((bytes) => bytes > 19_000_000);
    session.settings({ initialWindowSize: 65_535 });
    for (const body of await Promise.all(streams.map(text))) {
      assert.equal(JSON.parse(body).result.rows[0][0].value.length, 20_000);
    }
    await untilMemory((bytes) => bytes < 1_000_000);
  },
);
