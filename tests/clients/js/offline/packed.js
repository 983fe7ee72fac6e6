// The package in clients/sync, as an app gets it: packed, and installed outside the checkout.

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";

export const REPOSITORY = join(import.meta.dirname, "../../../..");

/** An app's folder, with the package and the libraries that it runs on. */
export const APP = mkdtempSync(join(tmpdir(), "offline-"));
process.on("exit", () => rmSync(APP, { recursive: true }));

const archive = execFileSync(`${REPOSITORY}/clients/sync/pack`, [APP], { encoding: "utf8" }).trim();
execFileSync("npm", ["install", "--prefix", APP, "--offline", "--silent", archive]);
for (const name of ["better-sqlite3", "drizzle-orm", "@sqlite.org"]) {
  symlinkSync(`${REPOSITORY}/tests/clients/node_modules/${name}`, `${APP}/node_modules/${name}`);
}

const load = (path = "") => import(createRequire(`${APP}/`).resolve(`@tidewater/sync${path}`));

/** @type {typeof import("../../../../clients/sync/src/index.js")} */
export const { open } = await load();
/** @type {typeof import("../../../../clients/sync/src/drizzle.js")} */
export const { drizzle } = await load("/drizzle");
/** @type {typeof import("../../../../clients/sync/src/drivers/better-sqlite3.js")} */
export const { betterSqlite3 } = await load("/better-sqlite3");
/** @type {typeof import("../../../../clients/sync/src/drivers/node-sqlite.js")} */
export const { nodeSqlite } = await load("/node-sqlite");
/** @type {typeof import("../../../../clients/sync/src/drivers/wasm.js")} */
export const { wasm } = await load("/wasm");
/** @type {typeof import("../../../../clients/sync/src/drivers/expo-sqlite.js")} */
export const { expoSqlite } = await load("/expo-sqlite");
/** @type {typeof import("../../../../clients/sync/src/drivers/op-sqlite.js")} */
export const { opSqlite } = await load("/op-sqlite");
