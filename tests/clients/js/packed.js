// The package in clients/node, as an app gets it: packed, and installed from the archive.

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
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

/** @type {typeof import("../../../clients/node/src/types.js")} */
const installed = await import(createRequire(join(cwd, "app.js")).resolve("@tidewater/fetch"));
rmSync(cwd, { recursive: true });

export const { createFetch } = installed;
