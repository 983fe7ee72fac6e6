// One URL that takes requests: its one connection, and how it has fared.

import { dial } from "./dial.js";
import { notApplied } from "./message.js";

/** @import { Message, Patience } from "./message.js" */

/** The gap between two dials doubles while they fail, unless a request has nowhere else to go. */
const LEAST_DIAL_GAP_MS = 200;
const MOST_DIAL_GAP_MS = 5000;
/** After a failure, others are preferred for as long as that failure took, within these. */
const LEAST_SHUN_MS = 1000;
const MOST_SHUN_MS = 15_000;

export class Edge {
  /** @type {string | undefined} */
  region;
  /** Whether it is known to be no balancer. */
  isOneNode = false;
  /** @type {Promise<void> | undefined} */
  dialling;
  dialledAt = -MOST_DIAL_GAP_MS;
  trouble = "it is silent";
  /** @type {Awaited<ReturnType<typeof dial>> | undefined} */
  #connection;
  #dialGap = LEAST_DIAL_GAP_MS;
  #shunnedUntil = 0;

  /** @param {string} url With no closing slash. */
  constructor(url) {
    this.url = url;
  }

  get isAnswering() {
    return this.#connection !== undefined && this.#connection.isOpen && !this.#connection.isSilent;
  }

  get isSound() {
    return !this.#connection?.isFull && performance.now() >= this.#shunnedUntil;
  }

  /** Whether it is one node, reached over HTTP/2. */
  get isDirect() {
    return this.isOneNode && this.#connection?.hasPings;
  }

  /** @param {{isUrgent: boolean}} need */
  mayDial({ isUrgent }) {
    const gap = isUrgent ? LEAST_DIAL_GAP_MS : this.#dialGap;
    return !this.dialling && !this.#connection?.isOpen && performance.now() >= this.dialledAt + gap;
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
    const start = performance.now();
    const reply = await this.#connection.send(
      this.isDirect ? withTokenRenamed(message) : message,
      patience,
    );
    if (reply.status > 500 && !message.signal?.aborted) {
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
      this.#connection = await dial(this.url);
      [this.#dialGap, this.trouble] = [LEAST_DIAL_GAP_MS, "it is silent"];
    } catch (error) {
      this.#dialGap = Math.min((1.5 + Math.random()) * this.#dialGap, MOST_DIAL_GAP_MS);
      this.trouble = String(error);
    }
    [this.dialling, this.dialledAt] = [undefined, performance.now()];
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
