// Prisma Client over its libSQL adapter, on an app whose schema is published as a migration.

import { PrismaLibSql } from "@prisma/adapter-libsql";
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { describe, test } from "node:test";
import { createDatabase, manage, now, runTool } from "./cluster.js";
import { holdOpen, testFailures } from "./failures.js";
import { createFetch, createOwnClient } from "./packed.js";

// Generating a client never runs the schema engine. Naming one stops Prisma from downloading it.
const offline = { PRISMA_SCHEMA_ENGINE_BINARY: process.execPath, CHECKPOINT_DISABLE: "1" };
await runTool("prisma", ["prisma", "generate", "--schema", "schema.prisma"], offline);
const { PrismaClient } = createRequire(import.meta.url)("@prisma/client");

/** @param {Function} [fetch] */
async function useIt(fetch, Adapter = PrismaLibSql) {
  const app = `app-${randomUUID()}`;
  const sql = await readFile(new URL("prisma/migration.sql", import.meta.url), "utf8");
  await manage("PUT", `/v1/apps/${app}/versions/1`, { sql });
  const { url, authToken } = await createDatabase(app);
  const open = (path = "") =>
    new PrismaClient({ adapter: new Adapter({ url: url + path, authToken, fetch }) });
  const prisma = open();

  const job = { due: new Date("2027-01-05T14:03:00Z"), photo: Uint8Array.from([1, 2]) };
  await prisma.customer.create({ data: { name: "Ada", jobs: { create: [job] } } });
  const ada = { id: 1, name: "Ada", jobs: [{ id: 1, customerId: 1, done: false, ...job }] };
  assert.deepEqual(await prisma.customer.findMany({ include: { jobs: true } }), [ada]);
  const past = open(`at/${await now()}/`);

  const duplicate = async (/** @type {any} */ tx) => {
    await tx.job.updateMany({ data: { done: true } });
    await tx.customer.create({ data: { name: "Ada" } });
  };
  const isStock = Adapter === PrismaLibSql;
  const error = isStock ? /SQLITE_CONSTRAINT: UNIQUE constraint/ : { code: "P2002" };
  await assert.rejects(prisma.$transaction(duplicate), error);
  if (!isStock) {
    await assert.rejects(prisma.customer.create({ data: { name: "Ada" } }), { code: "P2002" });
    await assert.rejects(prisma.job.create({ data: { ...job, customerId: 9 } }), { code: "P2003" });
    const unnamed = prisma.$executeRawUnsafe(`UPDATE "Customer" SET name = NULL`);
    await assert.rejects(unnamed, (/** @type {any} */ it) =>
      JSON.stringify(it.meta).includes("NullConstraintViolation"),
    );
  }
  assert.equal(await prisma.job.count({ where: { done: false } }), 1);

  await prisma.customer.delete({ where: { name: "Ada" } });
  assert.equal(await prisma.job.count(), 0);
  assert.deepEqual(await past.customer.findMany({ include: { jobs: true } }), [ada]);
}

test("nested writes, transactions, errors and the past", () => useIt());

test("the same through the package", async (t) => {
  const fetch = t.mock.fn(createFetch());
  await useIt(fetch);
  assert.ok(fetch.mock.callCount() > 10);
});

test("the same through the package's client", () =>
  useIt(
    createFetch(),
    class extends PrismaLibSql {
      createClient = createOwnClient;
    },
  ));

describe("no part of a transaction commits", { concurrency: 2 }, () => {
  testFailures("Prisma", ({ url, authToken }) => {
    const prisma = new PrismaClient({ adapter: new PrismaLibSql({ url, authToken }) });
    // Prisma's own time limits are not to end it first.
    const patience = { maxWait: 60000, timeout: 60000 };
    return holdOpen(
      (work) =>
        prisma.$transaction(
          (/** @type {any} */ tx) =>
            work(async (sql, args = []) => tx.$executeRawUnsafe(sql, ...args)),
          patience,
        ),
      () => prisma.$disconnect(),
    );
  });
});
