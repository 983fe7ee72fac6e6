// Sends one request until its outcome is known, and never so that it could apply twice.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { kindOf } from "./kind.js";
import { isOverloaded, notApplied, outcomeUnknown } from "./message.js";
import { SILENT_MS } from "./watch.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { Edge } from "./edge.js" */
/** @import { Kind } from "./kind.js" */
/** @import { Message, Patience, Reply } from "./message.js" */

/** The errors by which an edge says that it has not applied a request, and their statuses. */
const NOT_APPLIED = new Map([
  [421, "NOT_HOME"],
  [425, "NOT_YET"],
  [429, "BUFFER_FULL"],
  [503, "UNAVAILABLE"],
]);
const FIRST_SILENCE_MS = 1500;
/** A balancer answers pings for an edge that has stalled, so there only time tells. */
const FIRST_TRY_BY_BALANCER_MS = 5000;
/** Longer than an edge works on any request. */
const LONGEST_TRY_MS = 120_000;
const LONGEST_PAUSE_MS = 1000;
/** A request that an overloaded home has refused first pauses as if it had failed so many more times. */
const STEPS_FOR_AN_OVERLOAD = 4;

/**
 * @param {Cluster} cluster
 * @param {Message} message
 * @param {number} retryFor
 * @returns {Promise<Reply>}
 */
export async function deliver(cluster, message, retryFor) {
  const kind = kindOf(message);
  if (kind === "whole" || kind === "last") message.headers["idempotency-key"] ??= randomUUID();
  message.isInTransaction = kind === "within" || kind === "last";
  const deadline = performance.now() + retryFor;
  let mayBeApplied = false;
  let edge;
  for (let tries = 0; ; tries++) {
    edge = await cluster.pick(message, edge, deadline);
    const reply = edge
      ? distrust(await cluster.send(edge, message, patience(kind, cluster, edge, tries)))
      : notApplied(cluster.whyUnreachable());
    message.signal?.throwIfAborted();
    const isUnknown = reply.status === 504;
    const mayRepeat = isUnknown ? isRepeatable(kind) : isPassingRefusal(kind, reply);
    if (!mayRepeat) cluster.retries.noteAnswer(tries > 0);
    if (isOverloaded(reply)) edge = undefined;
    const step = isOverloaded(reply) ? tries + STEPS_FOR_AN_OVERLOAD : tries;
    if (!mayRepeat || !(await waitToRepeat(cluster, step, deadline, message.signal))) {
      const hidesDoubt = mayBeApplied && !isUnknown && !settles(kind, reply);
      return hidesDoubt
        ? outcomeUnknown(`one try had no reply, and the last got ${reply.body}`)
        : reply;
    }
    mayBeApplied ||= isUnknown && kind !== "harmless";
  }
}

/**
 * Says whether there may be another try. Each step's pause is twice the last, and step 0 has none.
 * @param {Cluster} cluster
 * @param {number} firstStep
 * @param {number} deadline
 * @param {AbortSignal | undefined} signal
 */
async function waitToRepeat(cluster, firstStep, deadline, signal) {
  for (let step = firstStep; performance.now() < deadline; step++) {
    if (step > 0) await sleep(Math.min(10 * 2 ** step, LONGEST_PAUSE_MS) * (0.5 + Math.random()));
    signal?.throwIfAborted();
    if (cluster.retries.take()) return true;
  }
  return false;
}

/**
 * A balancer may give any failure for a request that it has passed on. Envoy says 503 when it loses
 * the reply. So a failure leaves the outcome unknown, unless it has an edge's own code.
 * @param {Reply} reply
 * @returns {Reply}
 */
function distrust(reply) {
  const { status, body } = reply;
  if (status < 500 && !NOT_APPLIED.has(status)) return reply;
  const ownCode = status === 504 ? "OUTCOME_UNKNOWN" : NOT_APPLIED.get(status);
  if (ownCode && codeIn(body) === ownCode) return reply;
  return outcomeUnknown(`a proxy answered ${status} (${body.toString().trim().slice(0, 200)})`);
}

/**
 * @param {Buffer} body
 * @returns {unknown}
 */
function codeIn(body) {
  try {
    return JSON.parse(body.toString()).code;
  } catch {
    return undefined;
  }
}

/** @param {Kind} kind */
function isRepeatable(kind) {
  return kind !== "first" && kind !== "within";
}

/**
 * An edge reports a refusal that ends a transaction within a reply of status 200. So a status comes
 * only for a request that has left its transaction as it was.
 * @param {Kind} kind
 * @param {Reply} reply
 */
function isPassingRefusal(kind, { status, body, columns }) {
  if (columns) return false;
  return NOT_APPLIED.has(status) || (kind === "whole" && body.includes('"code":"BUFFER_FULL"'));
}

/**
 * Whether a reply speaks for the earlier tries too. A refusal may come before its key is looked up.
 * @param {Kind} kind
 * @param {Reply} reply
 */
function settles(kind, { status, body, columns }) {
  if (columns) return true;
  if (status !== 200) return kind === "last" && status === 409;
  return !/"code":"(BUFFER_FULL|READ_ONLY|SCHEMA_LOCKED)"/.test(body.toString());
}

/**
 * It grows with each try, so that a slow link or a slow request gets through in the end.
 * @param {Kind} kind
 * @param {Cluster} cluster
 * @param {Edge} edge
 * @param {number} tries
 * @returns {Patience}
 */
function patience(kind, cluster, edge, tries) {
  if (!isRepeatable(kind)) return { silence: Infinity, total: LONGEST_TRY_MS };
  const isHasty = tries === 0 && kind !== "last";
  const total = isHasty && !edge.hasOwnPings ? FIRST_TRY_BY_BALANCER_MS : LONGEST_TRY_MS;
  if (isHasty && cluster.hasOtherThan(edge)) return { silence: SILENT_MS, total };
  return { silence: FIRST_SILENCE_MS * Math.min(2 ** tries, 8), total };
}
