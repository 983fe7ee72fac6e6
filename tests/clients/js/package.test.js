// What @tidewater/fetch sends, and where, on a cluster whose nodes stay up.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import net from "node:net";
import { test } from "node:test";
import { createDatabase, manage, regions } from "./cluster.js";
import { INSERT, entries, withEntries } from "./failures.js";
import { createFetch } from "./packed.js";

/** @import { TestContext } from "node:test" */

/**
 * Notes the package's dials and posts, and breaks the connection of the next `cuts` replies.
 * @param {TestContext} t
 */
function watch(t) {
  /** @type {{dials: string[], posts: {origin: string, key: unknown}[], cuts: number}} */
  const seen = { dials: [], posts: [], cuts: 0 };
  const { connect } = http2;
  t.mock.method(http2, "connect", (/** @type {string} */ origin, /** @type {any} */ options) => {
    seen.dials.push(origin);
    const session = connect(origin, options);
    const request = session.request.bind(session);
    session.request = (/** @type {any} */ headers, options) => {
      const stream = request(headers, options);
      if (headers[":method"] !== "POST") return stream;
      seen.posts.push({ origin, key: headers["idempotency-key"] });
      if (seen.cuts === 0) return stream;
      seen.cuts--;
      return stream.on("response", () => session.destroy(new Error("cut")));
    };
    return session;
  });
  return seen;
}

/**
 * @param {TestContext} t
 * @param {net.Server} server
 */
async function listen(t, server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `http://127.0.0.1:${/** @type {net.AddressInfo} */ (server.address()).port}`;
}

/**
 * @param {string} origin
 * @param {import("./failures.js").Database} db
 */
async function leads(origin, { name, authToken }) {
  const headers = { authorization: `Bearer ${authToken}`, "tidewater-forward": "never" };
  const body = JSON.stringify({ stmt: { sql: "SELECT 1" } });
  return (await fetch(`${origin}/db/${name}/v1/execute`, { method: "POST", headers, body })).ok;
}

test(
  "it finds the leader with a database's token, and follows a move",
  { timeout: 60_000 },
  async (t) => {
    const [seen, db] = [watch(t), await createDatabase()];
    const client = createClient({ ...db, fetch: createFetch(), concurrency: 500 });
    for (const region of await regions()) {
      await manage("POST", `/v1/databases/${db.name}/move`, { region });
      let origins;
      do {
        seen.posts.length = 0;
        await Promise.all(Array.from({ length: 500 }, () => client.execute("SELECT 1")));
        origins = [...new Set(seen.posts.map((post) => post.origin))];
      } while (origins.length > 1 || !(await leads(origins[0], db)));
    }
    assert.deepEqual(seen.dials, [...new Set(seen.dials)]);
    assert.ok(seen.posts.every((post) => !post.key));
  },
);

test("a write or a commit whose replies are lost is applied once", async (t) => {
  const [seen, db] = [watch(t), await withEntries()];
  const client = createClient({ ...db, fetch: createFetch() });
  const losingTwo = async (/** @type {() => Promise<unknown>} */ send) => {
    [seen.cuts, seen.posts.length] = [2, 0];
    await send();
    assert.deepEqual(
      seen.posts.map((post) => post.key),
      Array(3).fill(seen.posts[0].key),
    );
  };
  await losingTwo(() => client.execute(INSERT, ["a"]));
  await losingTwo(() => client.batch([{ sql: INSERT, args: ["b"] }], "write"));
  await losingTwo(() => client.executeMultiple("SELECT 1; INSERT INTO entries VALUES ('c')"));
  await losingTwo(() =>
    client.execute("WITH n AS (SELECT 'd') INSERT INTO entries SELECT * FROM n"),
  );
  const transaction = await client.transaction("deferred");
  await losingTwo(() => transaction.execute("SELECT 1"));
  await transaction.execute({ sql: INSERT, args: ["e"] });
  await losingTwo(() => transaction.commit());
  assert.deepEqual(await entries(db), [..."abcde"]);
});

test("a statement within a transaction is never sent twice", async (t) => {
  const [seen, db] = [watch(t), await withEntries()];
  const transaction = await createClient({ ...db, fetch: createFetch() }).transaction("write");
  await transaction.execute({ sql: INSERT, args: ["a"] });
  seen.cuts = 1;
  await assert.rejects(transaction.execute({ sql: INSERT, args: ["b"] }), {
    code: "OUTCOME_UNKNOWN",
  });
  await assert.rejects(transaction.commit());
  assert.deepEqual(await entries(db), []);
});

test("a proxy's failure is never taken to mean that a request was not applied", async (t) => {
  let [status, posts] = [0, 0];
  const server = http2.createServer((request, reply) => {
    posts += Number(request.method === "POST");
    reply.writeHead(request.method === "POST" ? status : 404).end("upstream connect error");
  });
  const [url, fetch] = [`${await listen(t, server)}/db/a/`, createFetch({ retryFor: 50 })];
  t.after(fetch.close);
  const write = { type: "execute", stmt: { sql: "INSERT INTO entries VALUES (1)" } };
  const send = async (/** @type {object[]} */ requests) => {
    const body = JSON.stringify({ requests });
    return (await fetch(`${url}v2/pipeline`, { method: "POST", body })).text();
  };
  for (status of [421, 425, 429, 500, 502, 503, 504]) {
    posts = 0;
    // A write on a stream that stays open has no key, so it must not be sent again.
    assert.match(await send([write]), /OUTCOME_UNKNOWN/);
    assert.equal(posts, 1, `after ${status}`);
    assert.match(await send([write, { type: "close" }]), /OUTCOME_UNKNOWN/);
  }
});

test("a refusal after a lost reply leaves the outcome unknown", async (t) => {
  const statuses = [503, 401, 504, 401];
  const server = http2.createServer((_, reply) =>
    reply.writeHead(statuses.shift() ?? 500).end('{"code":"UNAVAILABLE"}'),
  );
  const [url, fetch] = [`${await listen(t, server)}/db/a/v1/execute`, createFetch()];
  t.after(fetch.close);
  assert.equal((await fetch(url, { method: "POST", body: "{}" })).status, 401);
  assert.match(await (await fetch(url, { method: "POST", body: "{}" })).text(), /OUTCOME_UNKNOWN/);
});

test("many requests to an edge that hangs up share its few dials, and are not applied", async (t) => {
  let dials = 0;
  const url = await listen(
    t,
    net.createServer((socket) => (dials++, socket.destroy())),
  );
  const fetch = createFetch({ retryFor: 1000 });
  const [client, start] = [
    createClient({ url: `${url}/db/a/`, fetch, concurrency: 300 }),
    Date.now(),
  ];
  const refused = () => assert.rejects(client.execute(INSERT, [1]), { code: "UNAVAILABLE" });
  await Promise.all(Array.from({ length: 300 }, refused));
  assert.ok(dials >= 1 && dials <= 1 + (Date.now() - start) / 200, `${dials} dials`);
});

test("it works through a proxy that has no HTTP/2 and takes a path off", async (t) => {
  const db = await withEntries();
  const proxy = http.createServer((asked, answer) => {
    const { method, headers, url = "" } = asked;
    const pass = (/** @type {http.IncomingMessage} */ reply) =>
      reply.pipe(answer.writeHead(reply.statusCode ?? 502, { connection: "close" }));
    asked.pipe(http.request(new URL(url.slice("/sql".length), db.url), { method, headers }, pass));
  });
  const url = `${await listen(t, proxy)}/sql/db/${db.name}/`;
  await createClient({ ...db, url, fetch: createFetch() }).execute(INSERT, ["a"]);
  assert.deepEqual(await entries(db), ["a"]);
});
