// The nodes of the cluster under test. TIDEWATER_DIR is its folder, and TIDEWATER its program.

import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** @typedef {{name: string, role: string, region: string, url: string, pid: number}} Node */

const { TIDEWATER: program = "", TIDEWATER_DIR: folder = "" } = process.env;

/** @returns {Promise<Node[]>} */
export async function nodes() {
  return JSON.parse(await readFile(`${folder}/cluster.json`, "utf8")).nodes;
}

/** @param {() => unknown} isSo */
export async function until(isSo) {
  while (!(await isSo())) await sleep(50);
}

/** @param {Node} node */
export async function restart({ name, url }) {
  await until(async () => !(await nodes()).find((node) => node.name === name)?.pid);
  await promisify(execFile)(program, ["dev", "start", name, "--dir", folder]);
  await until(async () => (await fetch(`${url}/ready?cluster`).catch(() => null))?.ok);
}
