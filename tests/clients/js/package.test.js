// What @tidewater/fetch sends, and where, on a cluster whose nodes stay up.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import net from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createDatabase, manage, regions } from "./cluster.js";
import { INSERT, entries, withEntries } from "./failures.js";
import { createFetch, createOwnClient } from "./packed.js";
import { WAYS, watch } from "./package-ways.js";

/** @import { TestContext } from "node:test" */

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

for (const way of WAYS) {
  test(
    `${way.name}, it finds the leader with a database's token, and follows a move`,
    { timeout: 60_000 },
    async (t) => {
      const [seen, db] = [watch(t, way), await createDatabase()];
      const client = way.createClient({ ...db, fetch: createFetch(), concurrency: 500 });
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
      assert.ok(seen.posts.every((post) => !post.key && post.form === way.form));
    },
  );

  test(`${way.name}, a write or a commit whose replies are lost is applied once`, async (t) => {
    const [seen, db] = [watch(t, way), await withEntries()];
    const client = way.createClient({ ...db, fetch: createFetch() });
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

  test(`${way.name}, a statement within a transaction is never sent twice`, async (t) => {
    const [seen, db] = [watch(t, way), await withEntries()];
    const transaction = await way
      .createClient({ ...db, fetch: createFetch() })
      .transaction("write");
    await transaction.execute({ sql: INSERT, args: ["a"] });
    seen.cuts = 1;
    await assert.rejects(transaction.execute({ sql: INSERT, args: ["b"] }), {
      code: "OUTCOME_UNKNOWN",
    });
    await assert.rejects(transaction.commit());
    assert.deepEqual(await entries(db), []);
  });
}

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

test("it falls back to HTTP where a proxy hangs up on WebSockets", async (t) => {
  const db = await withEntries();
  const proxy = net.createServer((client) =>
    client.once("data", (first) => {
      if (first.includes("/direct")) return client.destroy();
      const edge = net.connect(Number(new URL(db.url).port), "127.0.0.1");
      edge.write(first);
      pipeline(client, edge, client, () => {});
    }),
  );
  const [url, fetch] = [`${await listen(t, proxy)}/db/${db.name}/`, createFetch()];
  t.after(fetch.close);
  await createOwnClient({ ...db, url, fetch }).execute(INSERT, ["a"]);
  assert.deepEqual(await entries(db), ["a"]);
});

test("repeats of refused requests are held to a budget, and all get through afterwards", async (t) => {
  const [REQUESTS, REFUSING_MS] = [2000, 3000];
  let [refused, began] = [0, 0];
  const server = http2.createServer((_, reply) => {
    began ||= Date.now();
    if (Date.now() - began >= REFUSING_MS) return void reply.end("{}");
    refused++;
    reply.writeHead(503).end('{"code":"UNAVAILABLE"}');
  });
  const [url, fetch] = [`${await listen(t, server)}/db/a/v1/execute`, createFetch()];
  t.after(fetch.close);
  const send = async () => (await fetch(url, { method: "POST", body: "{}" })).status;
  const statuses = await Promise.all(Array.from({ length: REQUESTS }, send));
  assert.deepEqual(new Set(statuses), new Set([200]));
  assert.ok(refused <= REQUESTS + 1000 + REFUSING_MS / 10 + 1, `${refused} were refused`);
});

test("a request that an overloaded home has refused waits before it is sent again", async (t) => {
  /** @type {number[]} */
  const posts = [];
  const server = http2.createServer((_, reply) => {
    if (posts.push(performance.now()) > 1) return void reply.end("{}");
    reply.writeHead(503).end('{"overloaded":true,"code":"UNAVAILABLE"}');
  });
  const [url, fetch] = [`${await listen(t, server)}/db/a/v1/execute`, createFetch()];
  t.after(fetch.close);
  assert.equal((await fetch(url, { method: "POST", body: "{}" })).status, 200);
  assert.ok(posts.length === 2 && posts[1] - posts[0] > 70, String(posts));
});

test("a transaction goes on while more writes wait for it than a connection carries", async () => {
  const [db, fetch] = [await withEntries(), createFetch()];
  const client = createOwnClient({ ...db, fetch, concurrency: 2000 });
  const transaction = await client.transaction("write");
  await transaction.execute({ sql: INSERT, args: ["first"] });
  const others = Array.from({ length: 1100 }, () => client.execute(INSERT, ["other"]));
  await sleep(200);
  await transaction.commit();
  await Promise.all(others);
  assert.deepEqual(await entries(db), ["first", ...Array(1100).fill("other")]);
});
