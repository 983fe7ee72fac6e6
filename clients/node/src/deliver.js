// Sends one request until its outcome is known, and never so that it could apply twice.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { kindOf } from "./kind.js";
import { Lingering } from "./lingering.js";
import { isOverloaded, notApplied, outcomeUnknown } from "./message.js";
import { distrust, isRepeatable, mayRepeat, settles } from "./verdict.js";
import { SILENT_MS } from "./watch.js";

/** @import { Budget } from "./budget.js" */
/** @import { Cluster } from "./cluster.js" */
/** @import { Edge } from "./edge.js" */
/** @import { Kind } from "./kind.js" */
/** @import { Message, Patience, Reply } from "./message.js" */

const FIRST_SILENCE_MS = 1500;
const LONGEST_SILENCE_MS = 12_000;
/** A balancer answers pings for an edge that has stalled, so there only time tells. */
const FIRST_TRY_BY_BALANCER_MS = 5000;
/** Longer than an edge works on any request. */
const LONGEST_TRY_MS = 120_000;
/** Longer than any transaction lasts. */
const LONGEST_STEP_MS = 65_000;
/** A request may wait so long for its turn on a connection, even if `retryFor` is less. */
const LEAST_QUEUE_MS = 5000;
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
  let edge = await cluster.pick(message, undefined, deadline);
  const first = cluster.budgetOf(message.database, edge);
  if (!first.enter(message.isInTransaction))
    return notApplied("too many of this process's requests are waiting for one edge");

  let mayBeApplied = false;
  /** @type {Budget | undefined} That which has paid for this try. */
  let payer;
  /** @type {Lingering | undefined} */
  let lingering;
  try {
    for (let tries = 0; ; tries++) {
      /** @type {Promise<Reply> | Reply} */
      const sent = edge
        ? cluster.send(
            edge,
            lingering?.guard(message) ?? message,
            patience(kind, cluster, edge, tries, lingering?.count ?? 0, deadline),
          )
        : notApplied(cluster.whyUnreachable());
      let reply = await (lingering ? Promise.race([lingering.answer, sent]) : sent);
      if (reply.late) (lingering ??= new Lingering(kind, message)).add(reply.late);
      reply = distrust(kind, message, reply);
      message.signal?.throwIfAborted();

      mayBeApplied ||= reply.status === 504 && kind !== "harmless";
      const isFinal = !mayRepeat(kind, reply);
      const budget = cluster.budgetOf(message.database, edge);
      if (isFinal) budget.noteAnswer(payer);
      const step = isOverloaded(reply) ? tries + STEPS_FOR_AN_OVERLOAD : tries;
      const goesOn = !isFinal && (await waitToRepeat(budget, step, deadline, message.signal));
      reply = lingering?.answered ?? reply;
      if (!goesOn || lingering?.answered) {
        const hidesDoubt = mayBeApplied && reply.status !== 504 && !settles(kind, reply);
        return hidesDoubt
          ? outcomeUnknown(`one try had no reply, and the last got ${reply.body}`)
          : reply;
      }
      payer = budget;
      edge = await cluster.pick(message, isOverloaded(reply) ? undefined : edge, deadline);
    }
  } finally {
    first.leave();
    lingering?.cancel();
  }
}

/**
 * Says whether there may be another try. Each step's pause is twice the last, and step 0 has none.
 * @param {Budget} budget
 * @param {number} firstStep
 * @param {number} deadline
 * @param {AbortSignal | undefined} signal
 */
async function waitToRepeat(budget, firstStep, deadline, signal) {
  for (let step = firstStep; performance.now() < deadline; step++) {
    if (step > 0) await sleep(Math.min(10 * 2 ** step, LONGEST_PAUSE_MS) * (0.5 + Math.random()));
    signal?.throwIfAborted();
    if (budget.takeRepeat()) return true;
  }
  return false;
}

/**
 * It grows with each try, so that a slow link or a slow request gets through in the end.
 * @param {Kind} kind
 * @param {Cluster} cluster
 * @param {Edge} edge
 * @param {number} tries
 * @param {number} slowTries
 * @param {number} deadline
 * @returns {Patience}
 */
function patience(kind, cluster, edge, tries, slowTries, deadline) {
  const queue = Math.max(deadline - performance.now(), LEAST_QUEUE_MS);
  const { isOneNode } = edge;
  if (!isRepeatable(kind))
    return { silence: LONGEST_SILENCE_MS, queue, total: LONGEST_STEP_MS, isOneNode };
  const isHasty = tries === 0 && kind !== "last" && cluster.hasOtherThan(edge);
  return {
    silence: isHasty ? SILENT_MS : Math.min(FIRST_SILENCE_MS * 2 ** tries, LONGEST_SILENCE_MS),
    queue,
    total: LONGEST_TRY_MS,
    slow: FIRST_TRY_BY_BALANCER_MS * 3 ** slowTries,
    isOneNode,
  };
}
