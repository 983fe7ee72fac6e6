// Writes to several databases until standard input ends, and checks that each write is there once.
// With `stock`, nothing is sent again, so any failed request ends it. With `retrying`, it writes
// through the package.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { createDatabase } from "./cluster.js";
import { createFetch } from "./packed.js";

const isStock = process.argv[2] === "stock";
const fetch = isStock ? undefined : createFetch();
const INSERT = "INSERT INTO marks VALUES (?)";

let stopped = false;
process.stdin.on("end", () => (stopped = true)).resume();

/** @type {((db: import("@libsql/client").Client, n: number) => Promise<unknown>)[]} */
const ways = [
  (db, n) => db.execute(INSERT, [n]),
  (db, n) => db.batch([{ sql: INSERT, args: [n] }, "SELECT count(*) FROM marks"], "write"),
];
if (isStock) {
  ways.push(async (db, n) => {
    const transaction = await db.transaction("write");
    await transaction.execute({ sql: INSERT, args: [n] });
    await transaction.execute("SELECT count(*) FROM marks");
    await transaction.commit();
  });
}

const writers = [];
for (let count = 0; count < 9; count++) {
  const db = createClient({ ...(await createDatabase()), fetch });
  await db.execute("CREATE TABLE marks (n)");
  for (const [n, write] of ways.entries()) await write(db, n);
  writers.push(db);
}
// By now the balancer has HTTP/2 connections, on which it must not put a WebSocket.
const { url, authToken } = await createDatabase();
const sockets = writers.map(() => createClient({ url: url.replace("http", "ws"), authToken }));
await Promise.all(sockets.map((db) => db.execute("SELECT 1").finally(() => db.close())));
console.log("writing");

await Promise.all(
  writers.map(async (db) => {
    let written = ways.length;
    while (!stopped) await ways[written % ways.length](db, written++);
    // One write may last through a kill, but a rolling restart must hold no writer up.
    if (isStock) assert.ok(written >= 2 * ways.length);
    for (const write of ways) await write(db, written++);
    const { rows } = await db.execute("SELECT n FROM marks ORDER BY rowid");
    assert.deepEqual(
      rows.map((row) => row.n),
      [...Array(written).keys()],
    );
  }),
);
