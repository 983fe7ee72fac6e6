// The package in clients/node, as an app gets it: packed, and installed from the archive.

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";

const cwd = mkdtempSync(join(tmpdir(), "packed-"));
const npm = (/** @type {string[]} */ ...words) =>
  execFileSync("npm", [...words, "--offline", "--silent"], { cwd, encoding: "utf8" }).trim();
npm(
  "install",
  "--prefix",
  cwd,
  `./${npm("pack", join(import.meta.dirname, "../../../clients/node"))}`,
);

symlinkSync(
  join(import.meta.dirname, "../node_modules/@libsql"),
  join(cwd, "node_modules/@libsql"),
);

const { resolve } = createRequire(join(cwd, "app.js"));
/** @type {typeof import("../../../clients/node/src/types/index.js")} */
const index = await import(resolve("@tidewater/fetch"));
/** @type {typeof import("../../../clients/node/src/types/client.js")} */
const client = await import(resolve("@tidewater/fetch/client"));
rmSync(cwd, { recursive: true });

export const { createFetch, databaseUrl } = index;
export const { createClient: createOwnClient } = client;
