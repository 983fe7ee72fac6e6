// A database of a new app, with the office that writes to it and the phones that sync with it.

import { createClient } from "@libsql/client/http";
import assert from "node:assert/strict";
import { mkdtempSync } from "node:fs";
import { createFetch } from "../../../../clients/node/src/index.js";
import { createDatabase, manage } from "../cluster.js";
import { DRIVER, DRIVERS } from "./drivers.js";
import { APP, open } from "./packed.js";

/**
 * @import { Driver, Options, SyncedDatabase } from "../../../../clients/sync/src/index.js"
 * @typedef {SyncedDatabase & {path: string, raw: Driver, rows: (sql: string) => Promise<any[][]>}} Phone
 * @typedef {Partial<Options> & {path?: string, version?: number, library?: string, open?: typeof open}} PhoneOptions
 * @typedef {Awaited<ReturnType<typeof workspace>>} Workspace
 */

/** It repeats the office's requests safely, so that they outlast moves and kills. */
const patientFetch = createFetch({ retryFor: 60_000 });

export const newPath = () => `${mkdtempSync(`${APP}/file-`)}/local.db`;

/** @type {(value: unknown) => unknown} */
function plain(value) {
  if (value instanceof ArrayBuffer || value instanceof Uint8Array) return new Uint8Array(value);
  return typeof value === "bigint" && Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

/** @type {(url: string, token: string, options?: PhoneOptions) => Promise<Phone>} */
export async function openPhone(url, token, options = {}) {
  const { path = newPath(), library = DRIVER } = options;
  const raw = DRIVERS[library](path);
  const db = await (options.open ?? open)({
    driver: raw,
    url,
    token,
    retryForMs: 60_000,
    ...options,
  });
  const rows = async (/** @type {string} */ sql) =>
    (await db.executeRaw(sql)).rows.map((row) => row.map(plain));
  return Object.assign(db, { path, raw, rows });
}

/** @param {{url: string, authToken: string}} db */
export function officeOf({ url, authToken }) {
  const client = createClient({ url, authToken, intMode: "bigint", fetch: patientFetch });
  /** @type {(sql: string) => Promise<any[][]>} */
  return async (sql) => (await client.execute(sql)).rows.map((row) => Array.from(row, plain));
}

/** @param {string} schema The app's first version. */
export async function workspace(schema) {
  const app = `app-${crypto.randomUUID()}`;
  let versions = 0;
  /** @type {(sql: string, options?: object) => Promise<unknown>} */
  const publish = (sql, options) =>
    manage("PUT", `/v1/apps/${app}/versions/${++versions}`, { sql, ...options });
  await publish(schema);
  const db = await createDatabase(app);
  const urlOf = (version = 1) => `${db.url}schema/${version}/`;
  /** @type {(options?: PhoneOptions) => Promise<Phone>} */
  const phone = (options = {}) => openPhone(urlOf(options.version), db.authToken, options);
  return {
    ...db,
    app,
    publish,
    urlOf,
    /** Runs a statement at the home, under the newest version unless one is named. */
    office: (/** @type {string} */ sql, version = versions) =>
      officeOf({ ...db, url: urlOf(version) })(sql),
    phone,
    /** @type {(options?: PhoneOptions) => Promise<Phone>} */
    async syncedPhone(options) {
      const opened = await phone(options);
      await opened.sync();
      return opened;
    },
  };
}

/** @type {(phone: Phone) => Promise<string>} */
export async function backUp(phone) {
  const path = newPath();
  await phone.raw.exec(`VACUUM INTO '${path}'`);
  return path;
}

/** @type {(work: Promise<unknown>, code: string) => Promise<void>} */
export const failsWith = (work, code) => assert.rejects(work, { name: "SyncError", code });
