// Drizzle, with both of drizzle-kit's ways to change a schema.

import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { describe, test } from "node:test";
import { createDatabase, now, runTool } from "./cluster.js";
import * as first from "./drizzle/schema-1.js";
import * as second from "./drizzle/schema-2.js";
import { createFetch, createOwnClient } from "./packed.js";

const ways = { migrate: [["generate"], ["migrate"]], push: [["push"]] };

test("queries, batches and transactions go through the package", async (t) => {
  const fetch = t.mock.fn(createFetch());
  const db = drizzle({ connection: { ...(await createDatabase()), fetch } });
  await db.run(sql`CREATE TABLE customers (id INTEGER PRIMARY KEY, name TEXT)`);
  await db.batch([db.insert(first.customers).values({ name: "Ada" })]);
  await db.transaction((tx) => tx.insert(first.customers).values({ name: "Bo" }));
  const names = await db.select({ name: first.customers.name }).from(first.customers);
  assert.deepEqual(names, [{ name: "Ada" }, { name: "Bo" }]);
  assert.equal(fetch.mock.callCount(), 5);
});

test("they go through the package's client too", async () => {
  const db = drizzle({ client: createOwnClient(await createDatabase()) });
  await db.run(sql`CREATE TABLE customers (id INTEGER PRIMARY KEY, name TEXT)`);
  await db.batch([db.insert(first.customers).values({ name: "Ada" })]);
  await db.transaction((tx) => tx.insert(first.customers).values({ name: "Bo" }));
  await assert.rejects(
    db.insert(first.customers).values({ id: 1, name: "Cy" }),
    (/** @type {any} */ error) => error.cause.code === "SQLITE_CONSTRAINT",
  );
  const names = await db.select({ name: first.customers.name }).from(first.customers);
  assert.deepEqual(names, [{ name: "Ada" }, { name: "Bo" }]);
  assert.deepEqual(await db.get(sql`SELECT count(*) AS n FROM customers`), { n: 2 });
});

describe("drizzle-kit", { concurrency: true }, () => {
  for (const [way, commands] of Object.entries(ways)) {
    test(`${way} makes a schema and then changes it`, async (t) => {
      const connection = await createDatabase();
      const folder = await mkdtemp(join(tmpdir(), "drizzle-"));
      t.after(() => rm(folder, { recursive: true }));
      const release = async (/** @type {string} */ SCHEMA) => {
        const OUT = relative(join(import.meta.dirname, "drizzle"), folder);
        const variables = { SCHEMA, OUT, DB_URL: connection.url, DB_TOKEN: connection.authToken };
        for (const command of commands) {
          // It exits with 0 after some failures.
          assert.doesNotMatch(
            await runTool("drizzle", ["drizzle-kit", ...command], variables),
            /Error/,
          );
        }
      };

      await release("schema-1.js");
      await drizzle({ connection }).transaction(async (tx) => {
        const [{ id }] = await tx.insert(first.customers).values({ name: "Ada" }).returning();
        await tx.insert(first.jobs).values({ customer: id, hours: "unknown" });
      });
      const past = drizzle({
        connection: { ...connection, url: `${connection.url}at/${await now()}/` },
      });

      await release("schema-2.js");
      const db = drizzle({ connection });
      await db.update(second.jobs).set({ hours: 3 }).where(eq(second.jobs.id, 1));
      await assert.rejects(
        db.insert(second.customers).values({ name: "" }),
        (/** @type {any} */ error) => (error.cause ?? error).code === "SQLITE_CONSTRAINT",
      );
      const job = { id: 1, customer: 1, hours: 3, urgent: true };
      assert.deepEqual(await db.select().from(second.jobs), [job]);
      assert.deepEqual(await past.select().from(first.jobs), [
        { id: 1, customer: 1, hours: "unknown" },
      ]);
    });
  }
});
