// Turso's clients edit, push and pull at once, through releases and kills of nodes, over links that lose and delay.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "@tursodatabase/sync";
import { manage } from "./cluster.js";
import { nodes, restart } from "./nodes.js";
import { WRITING_OFFLINE, eventually, newPath, openFile, workspace } from "./phones.js";

const { SEED } = process.env;
const SEEDS = SEED ? SEED.split(",").map(Number) : [1, 2, 3];
const EDITS = 60;
/** All that a call may fail with. */
const PASSING = /no signal|push again|is busy|UNAVAILABLE|NOT_YET/;
const PASSING_IN_A_KILL = new RegExp(`${PASSING.source}|OUTCOME_UNKNOWN`);

// Each edit writes a number of its own, and the log has it for each time that it was applied.
const SCHEMA = `
  CREATE TABLE jobs (id TEXT PRIMARY KEY, who INTEGER, edit INTEGER);
  CREATE TABLE visits (id TEXT, who INTEGER, edit INTEGER);
  CREATE TABLE log (id INTEGER PRIMARY KEY, who INTEGER, edit INTEGER);`;
const TABLES = ["jobs", "visits"];
const LOGGING = TABLES.flatMap((table) =>
  ["INSERT", "UPDATE"].map(
    (event) => `CREATE TRIGGER ${table}_${event} AFTER ${event} ON ${table}
      BEGIN INSERT INTO log (who, edit) VALUES (new.who, new.edit); END;`,
  ),
);

/** Gives whole numbers below its argument. */
function seeded(/** @type {number} */ state) {
  return (/** @type {number} */ limit) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * limit);
  };
}

/**
 * A proxy that loses requests and replies, delivers some requests much later, and slows replies.
 * @type {(t: import("node:test").TestContext, target: string, random: (limit: number) => number,
 *   mayBeDown: boolean) => Promise<{url: string, isPoor: boolean}>}
 */
async function linkTo(t, target, random, mayBeDown) {
  const link = { url: "", isPoor: false };
  /** @type {(() => Promise<unknown>)[]} */
  const late = [];
  const server = createServer(async (request, response) => {
    const body = new Uint8Array(await buffer(request));
    const send = async () => {
      const headers = { authorization: request.headers.authorization ?? "" };
      const reply = await fetch(new URL(request.url ?? "", target), {
        method: "POST",
        headers,
        body,
      });
      return {
        status: reply.status,
        bytes: Buffer.from(await reply.arrayBuffer()),
      };
    };
    const deliver = () => (mayBeDown ? send().catch(() => undefined) : send());
    if (random(3) === 0) await late.shift()?.();
    const fate = link.isPoor
      ? ["lost", "late", "unanswered", "slow", "slow"][random(14)]
      : undefined;
    if (fate === "late") late.push(deliver);
    const reply = fate === "lost" || fate === "late" ? undefined : await deliver();
    if (fate === "slow") await sleep(random(150));
    if (!reply || fate === "unanswered") response.writeHead(400).end("no signal");
    else response.writeHead(reply.status).end(reply.bytes);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  server.keepAliveTimeout = 0;
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  link.url = `http://127.0.0.1:${port}${new URL(target).pathname}`;
  return link;
}

/** @type {typeof openFile} */
async function inSmallBatches(t, _, remote) {
  const db = await connect({
    path: newPath(),
    ...remote,
    pushOperationsThreshold: 2,
  });
  t.after(() => db.close());
  const [push, pull] = [() => db.push(), () => db.pull()];
  const sql = async (/** @type {string} */ sql) => (await db.prepare(sql)).raw(true).all();
  return {
    sql,
    push,
    pull,
    sync: () => push().then(pull),
    close: () => db.close(),
  };
}

/**
 * Kills the home's leader and then each lake node, while phones work, and publishes a release after each
 * restart. It gives a function that each phone calls before each edit.
 * @type {(db: {name: string}, release: () => Promise<unknown>, random: (limit: number) => number) =>
 *   (edit: number) => Promise<unknown>}
 */
function killing(db, release, random) {
  /** @type {Promise<import("./nodes.js").Node>[]} */
  const kills = [];
  /** @type {Promise<unknown>[]} */
  const restarts = [];
  const kill = async (/** @type {number} */ round) => {
    const { leader } = await eventually(() => manage("GET", `/v1/databases/${db.name}`));
    const all = await nodes();
    const victims = [
      all.find((it) => it.name === leader),
      ...all.filter((it) => it.role === "lake"),
    ];
    const victim = victims[round] ?? assert.fail(leader);
    await sleep(random(30));
    process.kill(victim.pid, "SIGKILL");
    return victim;
  };
  return async (edit) => {
    const round = Math.floor(edit / 20);
    if (edit % 20 === 8) kills[round] ??= kill(round);
    if (edit % 20 === 15) await (restarts[round] ??= kills[round].then(restart).then(release));
  };
}

/** @type {(seed: number, killsNodes: boolean) => void} */
function testSeed(seed, killsNodes) {
  test(`with SEED=${seed}`, async (t) => {
    const db = await workspace(SCHEMA + LOGGING.join(""));
    const home = db.at(1);
    const releases = ["ADD COLUMN due TEXT", "RENAME edit TO revision", "RENAME TO tasks"];
    const release = () => db.publish(`ALTER TABLE jobs ${releases.shift()}`);
    // The catalog may still be electing a leader, and the same version can be published twice.
    const releasePatiently = () => {
      const sql = `ALTER TABLE jobs ${releases.shift()}`;
      const path = `/v1/apps/${db.app}/versions/${4 - releases.length}`;
      return eventually(() => manage("PUT", path, { sql }));
    };
    const disturb = killsNodes ? killing(db, releasePatiently, seeded(seed)) : undefined;
    const passing = killsNodes ? PASSING_IN_A_KILL : PASSING;

    const begin = async (/** @type {string} */ client, /** @type {number} */ who) => {
      const random = seeded(seed * 7919 + who * 104729);
      const link = await linkTo(t, home.url, seeded(random(2 ** 31)), killsNodes);
      const open = client ? openFile : inSmallBatches;
      const phone = await open(t, client, {
        url: link.url,
        authToken: db.authToken,
      });
      await phone.pull();
      return { random, link, phone };
    };

    /** @type {(begun: Awaited<ReturnType<typeof begin>>, who: number) => Promise<void>} */
    const work = async ({ random, link, phone }, who) => {
      const attempt = (/** @type {() => Promise<unknown>} */ call) =>
        call().catch((error) => assert.match(String(error), passing));
      /** @type {Map<string, number>[]} */
      const tables = TABLES.map(() => new Map());
      /** @type {Promise<unknown> | undefined} */
      let pulling;
      const written = [];
      const deadline = Date.now() + 300_000;
      link.isPoor = true;
      for (let edit = 1; edit <= EDITS; edit++) {
        await disturb?.(edit);
        const place = random(3) >> 1;
        const [table, rows, fresh] = [TABLES[place], tables[place], `${who}-${edit}`];
        const old = [...rows.keys()][random(rows.size)];
        const values = (/** @type {string} */ id) =>
          `INTO ${table} VALUES ('${id}', ${who}, ${edit})`;
        // Until its next push, a file may have both a keyless row that it has pushed, and its replay.
        const isOld = `rowid = (SELECT max(rowid) FROM ${table} WHERE id = '${old}' AND edit = ${rows.get(old)})`;
        const edits = [
          [`INSERT ${values(fresh)}`, fresh],
          [`UPDATE ${table} SET edit = ${edit} WHERE ${isOld}`, old],
          [`UPDATE ${table} SET id = '${fresh}', edit = ${edit} WHERE ${isOld}`, fresh, old],
          [`DELETE FROM ${table} WHERE ${isOld}`, "", old],
          [`REPLACE ${values(old)}`, old],
          [`INSERT ${values(old)} ON CONFLICT (id) DO UPDATE SET edit = ${edit}`, old],
        ];
        const [sql, kept, gone] = edits[old ? random(table === "jobs" ? 6 : 4) : 0];
        // The client refuses a statement while a pull writes its pages.
        const isLocked = (/** @type {Error} */ error) => assert.match(error.message, /is locked/);
        while (!(await phone.sql(sql).catch(isLocked))) {
          assert.ok(Date.now() < deadline, "the file stays locked");
          await sleep(5);
        }
        rows.delete(gone);
        if (kept) rows.set(kept, edit);
        if (kept) written.push([edit]);
        if (random(2)) pulling ??= attempt(phone.pull).then(() => (pulling = undefined));
        if (random(2)) await attempt(phone.push);
        if (!killsNodes && who === 0 && edit % 17 === 0) await release();
      }
      await pulling;
      link.isPoor = false;
      await eventually(phone.sync);
      assert.deepEqual(
        await home.sql(`SELECT edit FROM log WHERE who = ${who} ORDER BY id`),
        written,
      );
      for (const [place, rows] of tables.entries()) {
        const all = `SELECT id, edit FROM ${TABLES[place]} WHERE who = ${who} ORDER BY edit`;
        const expected = [...rows].sort((one, other) => one[1] - other[1]);
        for (const it of [home, phone]) assert.deepEqual(await it.sql(all), expected);
      }
    };
    const phones = [...WRITING_OFFLINE, ""].map(begin);
    if (killsNodes) await Promise.all(phones);
    const ends = await Promise.allSettled(phones.map(async (it, who) => work(await it, who)));
    for (const end of ends) if (end.status === "rejected") throw end.reason;
  });
}

describe("each write reaches the home once, and in order", { concurrency: 3 }, () => {
  for (const seed of SEEDS) testSeed(seed, false);
});

describe("so it does while nodes are killed and restarted", () => {
  for (const seed of SEED ? SEEDS : [4]) testSeed(seed, true);
});
