// One URL that takes requests: its one connection, and how it has fared.

import { dialDirect, dialHttp } from "./dial.js";
import { Direct } from "./direct.js";
import { Http2 } from "./http2.js";
import { isOverloaded, notApplied } from "./message.js";
import { Standing } from "./standing.js";

/** @import { Http1 } from "./http1.js" */
/** @import { Message, Patience } from "./message.js" */

/** The gap between two dials doubles while they fail, unless a request has nowhere else to go. */
const LEAST_DIAL_GAP_MS = 200;
const MOST_DIAL_GAP_MS = 5000;
/** After a failure, others are preferred for as long as that failure took, within these. */
const LEAST_SHUN_MS = 1000;
const MOST_SHUN_MS = 15_000;
/** While HTTP serves in place of the direct protocol, the gap between two tries of that doubles. */
const LEAST_DIRECT_GAP_MS = 1000;
const MOST_DIRECT_GAP_MS = 300_000;

export class Edge {
  /** @type {string | undefined} */
  region;
  /** Whether it is known to be no balancer. */
  isOneNode = false;
  /** @type {Promise<void> | undefined} */
  dialling;
  dialledAt = -MOST_DIAL_GAP_MS;
  trouble = "it is silent";
  standing = new Standing();
  /** @type {Direct | Http1 | Http2 | undefined} */
  #connection;
  #dialGap = LEAST_DIAL_GAP_MS;
  #shunnedUntil = 0;
  #directGap = LEAST_DIRECT_GAP_MS;
  #directDueAt = 0;
  /** Some proxies hang up on a WebSocket, or never answer it. So the next dial is for HTTP. */
  #skipsDirect = false;
  /** Whether the last request failed, on a connection that a balancer has tied to one edge. */
  #isTiedToFailure = false;

  /** @param {string} url With no closing slash. */
  constructor(url) {
    this.url = url;
  }

  get isAnswering() {
    return this.#connection !== undefined && this.#connection.isOpen && !this.#connection.isSilent;
  }

  get isSound() {
    if (this.standing.isAside) return false;
    return !this.#connection?.isFull && performance.now() >= this.#shunnedUntil;
  }

  /** @param {{isUrgent: boolean}} need */
  mayDial({ isUrgent }) {
    const [gap, now] = [isUrgent ? LEAST_DIAL_GAP_MS : this.#dialGap, performance.now()];
    if (this.dialling || now < this.dialledAt + gap) return false;
    const connection = this.#connection;
    if (!connection?.isOpen) return true;
    if (!(connection instanceof Direct)) return now >= this.#directDueAt;
    // A balancer may give a new connection to a better edge.
    return !this.isOneNode && (connection.isSilent || this.#isTiedToFailure);
  }

  dial() {
    this.dialling = this.#connect();
  }

  /**
   * @param {Message} message
   * @param {Patience} patience
   */
  async send(message, patience) {
    if (!this.#connection?.isOpen) return notApplied(`${this.url} has closed its connection`);
    const [connection, start] = [this.#connection, performance.now()];
    const isRenamed = this.isOneNode && connection instanceof Http2;
    const reply = await connection.send(isRenamed ? withTokenRenamed(message) : message, patience);
    const hasFailed = reply.status > 500 && !isOverloaded(reply) && !message.signal?.aborted;
    if (connection === this.#connection) this.#isTiedToFailure = hasFailed;
    if (hasFailed) {
      if (reply.status === 504 && this.isOneNode) this.standing.setAside();
      const now = performance.now();
      this.#shunnedUntil = now + Math.min(Math.max(now - start, LEAST_SHUN_MS), MOST_SHUN_MS);
    }
    return reply;
  }

  async close() {
    await this.dialling;
    this.#connection?.close();
  }

  async #connect() {
    try {
      const [last, next] = [this.#connection, await this.#dialBest()];
      if (next !== last) last?.close();
      [this.#connection, this.#isTiedToFailure] = [next, false];
      [this.#dialGap, this.trouble] = [LEAST_DIAL_GAP_MS, "it is silent"];
    } catch (error) {
      this.#dialGap = Math.min((1.5 + Math.random()) * this.#dialGap, MOST_DIAL_GAP_MS);
      this.trouble = String(error);
    }
    [this.dialling, this.dialledAt] = [undefined, performance.now()];
  }

  async #dialBest() {
    const hasHttp = () => this.#connection?.isOpen && !(this.#connection instanceof Direct);
    if (this.#skipsDirect && !this.#connection?.isOpen) {
      this.#skipsDirect = false;
      return this.#putOffDirect(await dialHttp(this.url));
    }
    const direct = await dialDirect(this.url).catch((error) => {
      if (hasHttp()) return undefined;
      this.#skipsDirect = error.syscall !== "connect";
      throw error;
    });
    if (!direct) return this.#putOffDirect(hasHttp() ? this.#connection : await dialHttp(this.url));
    [this.#directGap, this.#skipsDirect] = [LEAST_DIRECT_GAP_MS, false];
    return direct;
  }

  /**
   * @template T
   * @param {T} http The connection that serves meanwhile.
   */
  #putOffDirect(http) {
    this.#directDueAt = performance.now() + this.#directGap;
    this.#directGap = Math.min(2 * this.#directGap, MOST_DIRECT_GAP_MS);
    return http;
  }
}

/**
 * Node sends `authorization` whole with every request. Under this name it is sent once on a connection.
 * @param {Message} message
 * @returns {Message}
 */
function withTokenRenamed(message) {
  const { authorization, ...headers } = message.headers;
  if (authorization) headers["tidewater-authorization"] = authorization;
  return { ...message, headers };
}
