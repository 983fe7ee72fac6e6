// Says what one try's reply proves, and whether its request may be sent again.
//
// Only an edge's own word means that a request was not applied: a proxy may give any status for one
// that it has passed on. The other packages have the same rule, and the table in
// `tests/clients/repeats.json` is run against all of them.

import { outcomeUnknown } from "./message.js";

/** @import { Kind } from "./kind.js" */
/** @import { Message, Reply } from "./message.js" */

/** The errors that may pass, by their statuses. */
const PASSING = new Map([
  [421, "NOT_HOME"],
  [425, "NOT_YET"],
  [429, "BUFFER_FULL"],
  [503, "UNAVAILABLE"],
  [504, "OUTCOME_UNKNOWN"],
]);
const TIMEOUTS = [408, 499];

/**
 * Turns a reply that is not an edge's own, or not whole, into an unknown outcome.
 * @param {Kind} kind
 * @param {Message} message
 * @param {Reply} reply
 * @returns {Reply}
 */
export function distrust(kind, message, reply) {
  const { status, body } = reply;
  if (status < 300 && (reply.isFramed || isWhole(message, reply))) return reply;
  const isLasting =
    status >= 300 && status < 500 && !PASSING.has(status) && !TIMEOUTS.includes(status);
  const code = parse(body.toString())?.code;
  const isOwn = isLasting ? /^[A-Z_]+$/.test(code) : code && code === PASSING.get(status);
  if (isOwn || (isLasting && kind === "harmless")) return reply;
  const unknown = outcomeUnknown(
    `a proxy answered ${status} (${body.toString().trim().slice(0, 200)})`,
  );
  return { ...unknown, isLasting };
}

/**
 * An edge reports a refusal that ends a transaction within a reply of status 200. So a status comes
 * only for a request that has left its transaction as it was.
 * @param {Kind} kind
 * @param {Reply} reply One that has been through `distrust`.
 */
export function mayRepeat(kind, { status, body, columns, isLasting }) {
  if (columns || isLasting) return false;
  if (status === 504) return isRepeatable(kind);
  return PASSING.has(status) || (kind === "whole" && body.includes('"code":"BUFFER_FULL"'));
}

/** @param {Kind} kind */
export function isRepeatable(kind) {
  return kind !== "first" && kind !== "within";
}

/**
 * Whether a reply speaks for the earlier tries too. A refusal may come before its key is looked up.
 * @param {Kind} kind
 * @param {Reply} reply
 */
export function settles(kind, { status, body, columns }) {
  if (columns) return true;
  if (status !== 200) return kind === "last" && status === 409;
  return !/"code":"(BUFFER_FULL|READ_ONLY|SCHEMA_LOCKED)"/.test(body.toString());
}

/**
 * An edge answers a POST with JSON, or with lines of it. A proxy may send a page of its own, or end a
 * reply early by closing.
 * @param {Message} message
 * @param {Reply} reply
 */
function isWhole({ method, path, run }, { headers, body }) {
  if (method !== "POST") return true;
  if (headers["tidewater-position"] && Number(headers["content-length"]) === body.length)
    return true;
  const text = body.toString().trimEnd();
  const last = parse(text.slice(text.lastIndexOf("\n") + 1)) ?? parse(text);
  return run || path.endsWith("/pipeline") ? Array.isArray(last?.results) : last instanceof Object;
}

/** @param {string} text */
function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}
