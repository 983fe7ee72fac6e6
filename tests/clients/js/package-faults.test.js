// Writes through @tidewater/fetch while edges fail. TIDEWATER_DIR is the cluster's folder.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { test } from "node:test";
import { createDatabase, manage, regions } from "./cluster.js";
import { INSERT } from "./failures.js";
import { nodes, restart, until } from "./nodes.js";
import { createFetch, createOwnClient } from "./packed.js";

/** @import { Client } from "@libsql/client" */
/** @import { Node } from "./nodes.js" */

const [near] = await regions();
await manage("PUT", "/v1/apps/marks/versions/1", { sql: "CREATE TABLE entries (what)" });
const { token: authToken } = await manage("POST", "/v1/tokens", { app: "marks" });

let transactionsLost = 0;

/** @type {((db: Client, n: number) => Promise<unknown>)[]} */
const WAYS = [
  (db, n) => db.execute(INSERT, [n]),
  (db, n) => db.batch([{ sql: INSERT, args: [n] }, "SELECT count(*) FROM entries"], "write"),
  // A transaction ends with its leader. It is run again whenever it is said not to have committed.
  async function transact(db, n) {
    const transaction = await db.transaction("write");
    let isCommitting = false;
    try {
      await transaction.execute("SELECT count(*) FROM entries");
      await transaction.execute({ sql: INSERT, args: [n] });
      isCommitting = true;
      await transaction.commit();
    } catch (/** @type {any} */ error) {
      transaction.close();
      if (isCommitting && error.code !== "CONFLICT") throw error;
      transactionsLost++;
      await transact(db, n);
    }
  },
];

/**
 * @param {string} what
 * @param {(leader: Node, untilAllGoOn: () => Promise<void>) => Promise<unknown>} fault
 */
function testFault(what, fault) {
  test(`no request fails and no write is doubled when ${what}`, { timeout: 120_000 }, async (t) => {
    const edges = (await nodes()).filter((node) => node.region === near);
    const fetch = createFetch({ edges: edges.map((edge) => edge.url) });
    const databases = await Promise.all(Array.from({ length: 9 }, () => createDatabase("marks")));
    const written = databases.map(() => 0);
    let isOver = false;
    t.after(() => (isOver = true));
    const writers = databases.map(async ({ url }, place) => {
      const db = (place % 2 ? createOwnClient : createClient)({ url, authToken, fetch });
      for (; !isOver; written[place]++) await WAYS[place % WAYS.length](db, written[place]);
      const { rows } = await db.execute("SELECT what FROM entries ORDER BY rowid");
      assert.deepEqual(
        rows.map((row) => row.what),
        [...Array(written[place]).keys()],
      );
    });
    const untilAllGoOn = () => {
      const before = [...written];
      return until(() => isOver || written.every((count, place) => count > before[place] + 5));
    };
    const disturb = async () => {
      await untilAllGoOn();
      const { leader } = await manage("GET", `/v1/databases/${databases[0].name}`);
      await fault(edges.find((edge) => edge.name === leader) ?? assert.fail(leader), untilAllGoOn);
      await untilAllGoOn();
      isOver = true;
    };
    await Promise.all([...writers, disturb()]);
  });
}

for (const [what, signal] of Object.entries({ stopped: "SIGTERM", killed: "SIGKILL" })) {
  testFault(`a leader is ${what}`, async (leader, untilAllGoOn) => {
    transactionsLost = 0;
    process.kill(leader.pid, signal);
    await untilAllGoOn();
    await restart(leader);
    if (signal === "SIGTERM") assert.equal(transactionsLost, 0);
  });
}

testFault("a leader stalls", async (leader, untilAllGoOn) => {
  process.kill(leader.pid, "SIGSTOP");
  await untilAllGoOn().finally(() => process.kill(leader.pid, "SIGCONT"));
});

testFault("its region is evacuated and then lost", async (_, untilAllGoOn) => {
  await manage("POST", `/v1/regions/${near}/evacuate`, {});
  await untilAllGoOn();
  for (const { region, pid } of await nodes()) if (region === near) process.kill(pid, "SIGKILL");
});
