// Runs the table of what may be repeated against both packages for JavaScript. It needs no cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import http2 from "node:http2";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";
import { Budget } from "../../../clients/node/src/budget.js";
import { APP } from "./offline/packed.js";
import { createFetch, createOwnClient, databaseUrl } from "./packed.js";

/** @import { TestContext } from "node:test" */

const { cases } = JSON.parse(readFileSync(new URL("../repeats.json", import.meta.url), "utf8"));
const { Home } = await import(`${APP}/node_modules/@tidewater/sync/dist/home.js`);
const execute = (/** @type {string} */ sql) => ({ type: "execute", stmt: { sql } });
const BODIES = {
  read: { requests: [execute("SELECT 1"), { type: "close" }] },
  step: { baton: "open", requests: [execute("DELETE FROM t")] },
  write: { requests: [execute("DELETE FROM t"), { type: "close" }] },
  commit: { baton: "open", requests: [execute("COMMIT"), { type: "close" }] },
};
const SOUND = '{"results":[]}';

/**
 * @param {TestContext} t
 * @param {typeof http | typeof http2} protocol
 * @param {(reply: any, place: number, path: string) => unknown} answer
 * @param {(reply: any) => unknown} [listEdges]
 */
async function serve(t, protocol, answer, listEdges) {
  /** @type {{key: unknown, body: string}[]} */
  const tries = [];
  /** @type {(request: any, reply: any) => Promise<unknown>} */
  const handle = async (request, reply) => {
    if (listEdges && request.url.endsWith("/edges")) return listEdges(reply);
    if (request.method !== "POST") return reply.writeHead(404).end();
    const body = await text(request);
    const count = tries.push({ key: request.headers["idempotency-key"], body });
    return answer(reply, count - 1, request.url);
  };
  const server = /** @type {typeof http} */ (protocol).createServer(handle);
  server.on("connection", (socket) => t.after(() => socket.destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { url: `http://127.0.0.1:${port}/db/a/`, tries };
}

/**
 * Gives the code of the error, or nothing.
 * @param {string} url
 * @param {keyof typeof BODIES} kind
 */
async function byFetch(url, kind, fetch = createFetch()) {
  const body = JSON.stringify(BODIES[kind]);
  const reply = await fetch(`${url}v2/pipeline`, { method: "POST", body });
  const said = await reply.text();
  return said === SOUND ? undefined : (/"code": ?"(\w+)"/.exec(said)?.[1] ?? "SERVER_ERROR");
}

/** @param {string} url */
function bySync(url) {
  const called = new Home({ url }).call("push", "{}", new AbortController().signal);
  // It keeps its outbox after `NETWORK`, as that says nothing of the outcome.
  return called.then(
    () => undefined,
    (/** @type {any} */ error) => (error.code === "NETWORK" ? "OUTCOME_UNKNOWN" : error.code),
  );
}

const KINDS = /** @type {(keyof typeof BODIES)[]} */ (Object.keys(BODIES));
for (const [name, protocol, send, kinds] of /** @type {const} */ ([
  ["@tidewater/fetch over HTTP/1.1", http, byFetch, KINDS],
  ["@tidewater/fetch over HTTP/2", http2, byFetch, KINDS],
  ["@tidewater/sync", http, bySync, ["write"]],
])) {
  describe(name, { concurrency: 8 }, () => {
    for (const row of cases) {
      for (const kind of kinds.filter((it) => row[it])) {
        // Node's own `fetch` sends any request again after a 421, as its standard demands.
        if (protocol === http && row.status === 421 && row[kind] !== "again") continue;
        test(`a ${kind} after ${row.reply}: ${row[kind]}`, { timeout: 80_000 }, async (t) => {
          const { url, tries } = await serve(t, protocol, (reply, place) => {
            if (place > 0) reply.end(SOUND);
            else if (row.fault === "hangs up") (reply.stream?.session ?? reply).destroy();
            else if (!row.fault) reply.writeHead(row.status).end(row.body);
          });
          const code = await send(url, kind);
          if (row[kind] === "again") {
            assert.deepEqual([code, tries[1]], [undefined, tries[0]]);
            if (send === byFetch) assert.equal(!!tries[0].key, ["write", "commit"].includes(kind));
            return;
          }
          assert.ok(code && tries.length === 1, `${code} after ${tries.length} tries`);
          if (row[kind] === "unknown") assert.equal(code, "OUTCOME_UNKNOWN");
          if (row[kind] === "refused") assert.equal(code, JSON.parse(row.body).code);
        });
      }
    }
  });
}

describe("behind a balancer", { concurrency: 2 }, () => {
  test("a stream that it refuses may have been applied", async (t) => {
    const { url } = await serve(t, http2, ({ stream }) =>
      stream.on("error", () => {}).close(http2.constants.NGHTTP2_REFUSED_STREAM),
    );
    assert.equal(await byFetch(url, "write", createFetch({ retryFor: 50 })), "OUTCOME_UNKNOWN");
  });

  for (const protocol of [http, http2]) {
    test("a slow try is still answered after the next has been sent", async (t) => {
      /** @type {any} */
      let first;
      const { url } = await serve(t, protocol, (reply) =>
        first ? first.end(SOUND) : (first = reply),
      );
      assert.equal(await byFetch(url, "write"), undefined);
    });
  }
});

test("one leader's answers don't pay for the repeats that another refuses", async (t) => {
  let isFull = false;
  const { url, tries } = await serve(t, http2, (reply, _, path) => {
    const isHot = path.startsWith("/db/a/");
    if (isHot && isFull) return reply.writeHead(503).end('{"code":"UNAVAILABLE"}');
    reply.writeHead(200, { "tidewater-leader": isHot ? "1" : "2" }).end(SOUND);
  });
  const [fetch, other] = [createFetch({ retryFor: 3000 }), url.replace("/a/", "/b/")];
  await Promise.all([byFetch(url, "write", fetch), byFetch(other, "read", fetch)]);
  isFull = true;
  const began = Date.now();
  let isOver = false;
  const hot = Promise.all(Array.from({ length: 1500 }, () => byFetch(url, "write", fetch)));
  const light = Array.from({ length: 20 }, async () => {
    while (!isOver) await byFetch(other, "read", fetch);
  });
  await hot;
  isOver = true;
  await Promise.all(light);
  const repeats = tries.filter((it) => it.key).length - 1501;
  assert.ok(repeats <= 1001 + (Date.now() - began) / 10, `${repeats} repeats`);
});

test("requests beyond an edge's bound may not start, unless they are of a transaction", () => {
  const budget = new Budget();
  let count = 0;
  while (count < 1e6 && budget.enter(false)) count++;
  assert.deepEqual([count, budget.enter(true)], [50_000, true]);
  budget.leave();
  budget.leave();
  assert.deepEqual([budget.enter(false), budget.enter(false)], [true, false]);
});

test("a name that isn't valid is put in no URL, and such a URL is refused", () => {
  assert.equal(databaseUrl("https://e1:7700/", "acme-2"), "https://e1:7700/db/acme-2/");
  const names = ["acme/../globex", "..", "", "acme/at/2027-01-05T14:03:00Z", "a\\..\\b", "v2", "Ä"];
  for (const name of names) {
    assert.throws(() => databaseUrl("https://e1:7700", name), RangeError);
    const url = `https://e1:7700/db/${encodeURIComponent(name)}/`;
    assert.throws(() => createOwnClient({ url }), { code: "URL_INVALID" }, url);
  }
  for (const path of ["acme/../globex", "acme/%2E%2e/globex", "acme/schema/1%2F..%2F..%2F..%2Fb"]) {
    const url = `https://e1:7700/db/${path}/`;
    assert.throws(() => createOwnClient({ url }), { code: "URL_INVALID" }, url);
    assert.throws(() => new Home({ url }), { code: "BAD_REQUEST" }, url);
  }
  createOwnClient({ url: "https://e1/sql/db/acme/at/2027-01-05T14%3A03%3A00.5Z/schema/7/" });
});

for (const isBound of [true, false]) {
  test(`a repeat ${isBound ? "never leaves its jurisdiction" : "may go to any region"}`, async (t) => {
    const far = await serve(t, http2, (reply) => reply.end(SOUND));
    const root = (/** @type {string} */ url) => url.replace("/db/a/", "");
    const list = { region: "eu", edges: [{ id: 2, region: "us", url: root(far.url) }] };
    let isListed = false;
    const near = await serve(
      t,
      http2,
      (reply) => {
        if (isListed) return reply.writeHead(503).end('{"code":"UNAVAILABLE"}');
        reply.writeHead(200, { "tidewater-leader": "2" }).end(SOUND);
      },
      (reply) => {
        isListed = true;
        reply.end(JSON.stringify({ ...list, jurisdictions: isBound ? [["eu"]] : [["ap"]] }));
      },
    );
    const fetch = createFetch({ retryFor: isBound ? 2000 : 30_000 });
    t.after(fetch.close);
    while (!isListed) await byFetch(near.url, "read", fetch);
    const code = await byFetch(near.url, "write", fetch);
    assert.deepEqual(
      [code, far.tries.length > 0],
      isBound ? ["UNAVAILABLE", false] : [undefined, true],
    );
  });
}
