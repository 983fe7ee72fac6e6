// libSQL's two kinds of replica behind one interface, and the databases that they sync with.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";
import { createDatabase, manage } from "./cluster.js";

/**
 * @typedef {{url: string, authToken: string}} Remote
 * @typedef {{sql: (sql: string) => Promise<any[][]>, sync: () => Promise<unknown>, close: () => unknown}} Phone
 */

const root = mkdtempSync(`${tmpdir()}/phones-`);
process.on("exit", () => rmSync(root, { recursive: true }));

export const newPath = () => `${mkdtempSync(`${root}/`)}/local.db`;

/** @type {(client: import("@libsql/client").Client) => Phone["sql"]} */
const sqlOf = (client) => async (sql) =>
  (await client.execute(sql)).rows.map((row) => Array.from(row));

/** @type {(remote: Remote, path?: string) => Promise<Phone>} */
const inPython = async ({ url, authToken }, path = newPath()) => {
  const command = ["python/phone.py", path, url, authToken];
  const child = spawn(".venv/bin/python", command, {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const replies = createInterface(child.stdout)[Symbol.asyncIterator]();
  const ask = async (/** @type {string | null} */ sql) => {
    child.stdin.write(`${JSON.stringify(sql)}\n`);
    const { rows, error } = JSON.parse((await replies.next()).value);
    if (error) throw new Error(error);
    return rows;
  };
  const ended = once(child, "exit");
  return {
    sql: ask,
    sync: () => ask(null),
    close: () => child.kill() && ended,
  };
};

/** @type {Record<string, (remote: Remote, path?: string) => Promise<Phone>>} */
const CLIENTS = {
  "@libsql/client": async ({ url, authToken }, path = newPath()) => {
    const db = createClient({ url: `file:${path}`, syncUrl: url, authToken });
    return { sql: sqlOf(db), sync: () => db.sync(), close: () => db.close() };
  },
  libsql: inPython,
};

export const ALL = Object.keys(CLIENTS);

/**
 * A client that has synced once.
 * @type {(t: import("node:test").TestContext, client: string, remote: Remote, path?: string) => Promise<Phone>}
 */
export async function phoneOf(t, client, remote, path) {
  const phone = await CLIENTS[client](remote, path);
  t.after(phone.close);
  await phone.sync();
  return phone;
}

/**
 * A database of a new, locked app, whose first version is `sql`.
 * @param {string} sql
 */
export async function workspace(sql) {
  const app = `app-${crypto.randomUUID()}`;
  let versions = 0;
  const publish = (/** @type {string} */ sql, options = {}) =>
    manage("PUT", `/v1/apps/${app}/versions/${++versions}`, {
      sql,
      ...options,
    });
  await publish(sql, { locked: true });
  await manage("PUT", `/v1/apps/${app}/python-libsql`, { allowed: true });
  const db = await createDatabase(app);
  const at = (/** @type {number} */ version) => {
    const remote = {
      url: `${db.url}schema/${version}/`,
      authToken: db.authToken,
    };
    return { ...remote, sql: sqlOf(createClient(remote)) };
  };
  return { ...db, app, publish, at, sql: sqlOf(createClient(db)) };
}

/** Each must have the home's rows, rowids and types. */
export async function assertEqual(
  /** @type {Phone} */ phone,
  /** @type {{sql: Phone["sql"]}} */ home,
  /** @type {string[]} */ ...tables
) {
  for (const table of tables) {
    const all = `SELECT rowid, * FROM ${table} ORDER BY 1`;
    assert.deepEqual(await phone.sql(all), await home.sql(all));
  }
  assert.deepEqual(await phone.sql("PRAGMA integrity_check"), [["ok"]]);
}

/** @type {(folder: string, text: string) => string[]} */
export function filesWith(folder, text) {
  const files = readdirSync(folder, { recursive: true, withFileTypes: true });
  const paths = files.filter((it) => it.isFile()).map((it) => `${it.parentPath}/${it.name}`);
  return paths.filter((path) => readFileSync(path).includes(text));
}

/** @type {<T>(work: () => Promise<T>) => Promise<T>} */
export async function eventually(work) {
  for (const deadline = Date.now() + 60_000; ; await sleep(200)) {
    try {
      return await work();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}
