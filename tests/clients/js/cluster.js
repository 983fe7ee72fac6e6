// The cluster under test, given by TIDEWATER_URL and an admin's TIDEWATER_TOKEN.

import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const { TIDEWATER_URL: url, TIDEWATER_TOKEN: adminToken } = process.env;

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function manage(method, path, body) {
  const headers = { authorization: `Bearer ${adminToken}`, "content-type": "application/json" };
  const reply = await fetch(`${url}${path}`, { method, headers, body: JSON.stringify(body) });
  if (!reply.ok) throw new Error(`${method} ${path}: ${await reply.text()}`);
  return reply.json();
}

/** @returns {Promise<string[]>} The first is that of the node that clients connect to. */
export async function regions() {
  const { nodes } = await manage("GET", "/v1/cluster");
  /** @type {{role: string, region: string, url: string}[]} */
  const edges = nodes.filter((/** @type {any} */ node) => node.role === "edge");
  const near = edges.filter((node) => node.url === url);
  return [...new Set([...near, ...edges].map((node) => node.region))];
}

/**
 * A new database, with a token of its own.
 * @param {string} [app]
 */
export async function createDatabase(app) {
  const name = `db-${randomUUID()}`;
  await manage("PUT", `/v1/databases/${name}`, { region: (await regions())[0], app });
  /** @type {{token: string}} */
  const { token } = await manage("POST", "/v1/tokens", { db: name });
  return { name, url: `${url}/db/${name}/`, authToken: token };
}

/** A moment after every write so far, and before any that follows. */
export async function now() {
  await sleep(5);
  const moment = new Date().toISOString();
  await sleep(5);
  return moment;
}

/**
 * Runs an installed command in a folder beside this file, and returns what it printed.
 * @param {string} folder
 * @param {string[]} command
 * @param {Record<string, string>} variables
 */
export async function runTool(folder, [tool, ...args], variables) {
  const path = (/** @type {string} */ to) => fileURLToPath(new URL(to, import.meta.url));
  const options = { cwd: path(folder), env: { ...process.env, ...variables } };
  const done = await promisify(execFile)(path(`../node_modules/.bin/${tool}`), args, options);
  return done.stdout + done.stderr;
}
