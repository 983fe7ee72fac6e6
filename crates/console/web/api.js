// Calls to the cluster's public interface, with the user's token.

import { isRecord, isSnapshot, isTime, zone } from "./format.js";
import { ask } from "./node.js";
import { fromHrana, parseExactly } from "./values.js";

/** @import {Value} from "./values.js" */
/** @typedef {Record<string, string | number | null | undefined>} Params */
/** @typedef {{columns: string[], rows: Value[][]}} Result */

const TOKEN = "tidewater.token";
/** History takes a second or two to be complete up to the present. */
const NOT_YET = { tries: 20, gapMs: 500 };
const REPLY_MIB = 64;

export class Refusal extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error */
export function isSignedOut(error) {
  return error instanceof Refusal && error.code === "UNAUTHORIZED";
}

export const token = {
  get: () => localStorage.getItem(TOKEN),
  set: (/** @type {string} */ value) => localStorage.setItem(TOKEN, value),
  forget: () => localStorage.removeItem(TOKEN),
  /** @param {() => void} then Runs when another tab signs out. */
  onForgotten: (then) =>
    addEventListener("storage", ({ key, newValue }) => key === TOKEN && !newValue && then()),
};

/**
 * What the token says that it is for. That only picks what to show: the cluster does the checking.
 * @returns {{kind?: string, app?: string}}
 */
export function scope() {
  try {
    const claims = token.get()?.split(".")[1] ?? "";
    return JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))).scope ?? {};
  } catch {
    return {};
  }
}

/**
 * @param {string} path
 * @param {Params} params Empty ones are left out.
 */
export function withParams(path, params = {}) {
  const given = Object.entries(params).filter(([, value]) => (value ?? "") !== "");
  const query = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
  return given.length ? `${path}?${query.toString().replaceAll("%3A", ":")}` : path;
}

/**
 * @param {string} path
 * @param {{method?: string, body?: object, signal?: AbortSignal}} request
 */
export async function send(path, { method, body, signal } = {}) {
  const headers = new Headers(token.get() ? { authorization: `Bearer ${token.get()}` } : {});
  for (let tries = 1; ; tries++) {
    const reply = await ask(path, { method, headers, body: JSON.stringify(body), signal });
    if (reply.ok) return reply;
    const foreign = { code: "", message: `the server answered ${reply.status}` };
    const refusal = new Refusal(await reply.json().catch(() => foreign));
    if (refusal.code !== "NOT_YET" || tries === NOT_YET.tries) throw refusal;
    await new Promise((resolve) => setTimeout(resolve, NOT_YET.gapMs));
  }
}

/** @param {Response} reply */
async function read(reply) {
  const reader = /** @type {ReadableStream} */ (reply.body).getReader();
  const pieces = [];
  const more = () =>
    reader.read().catch((cause) => {
      throw new Error("the connection broke in the middle of the reply: try again", { cause });
    });
  for (let bytes = 0, next = await more(); !next.done; next = await more()) {
    pieces.push(next.value);
    if ((bytes += next.value.length) > REPLY_MIB << 20) {
      await reader.cancel();
      throw new Error(`the result is over ${REPLY_MIB} MiB: narrow it, or use the command line`);
    }
  }
  return parseExactly(await new Blob(pieces).text());
}

/**
 * @param {string} path
 * @param {Params} [params]
 * @param {AbortSignal} [signal]
 */
export async function get(path, params, signal) {
  return read(await send(withParams(path, params), { signal }));
}

/**
 * @param {string} path
 * @param {object} body
 * @param {AbortSignal} [signal]
 */
export async function post(path, body, signal) {
  return read(await send(path, { method: "POST", body, signal }));
}

/** @param {string} path */
export async function remove(path) {
  return read(await send(path, { method: "DELETE" }));
}

/**
 * @param {string} db
 * @param {string} route
 */
export function historyPath(db, route) {
  return `/v1/history/${encodeURIComponent(db)}/${route}`;
}

/**
 * Runs a statement on a database as it was.
 * @param {{name: string, at: string}} past
 * @param {string} sql
 * @param {string[]} texts Its arguments.
 * @returns {Promise<Result>}
 */
export async function sqlAt({ name, at }, sql, ...texts) {
  const stmt = { sql, args: texts.map((value) => ({ type: "text", value })) };
  const path = `/db/${encodeURIComponent(name)}/at/${encodeURIComponent(at)}/v1/execute`;
  /** @type {{result: {cols: {name: string}[], rows: any[][]}}} */
  const { result } = await post(path, { stmt });
  const rows = result.rows.map((row) => row.map(fromHrana));
  return { columns: result.cols.map((column) => column.name), rows };
}

/**
 * Turns "tuesday 14:03" into an instant. A snapshot id or a record stays as it is.
 * @param {string} text
 * @returns {Promise<string>}
 */
export async function resolveMoment(text) {
  return (await get("/console/moment", { text, zone: zone.get() })).moment;
}

/**
 * A link may give its moment in words, such as "yesterday".
 * @param {string} at
 */
export async function linkedMoment(at) {
  return [isRecord, isSnapshot, isTime].some((is) => is(at)) ? at : resolveMoment(at);
}
