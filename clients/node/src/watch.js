// Keeps the time for one connection's requests.
//
// Pings tell a stalled edge from a slow request. Time is counted in ticks of one timer, so a stall of
// this process is not taken for the edge's.

/** @import { Patience } from "./message.js" */
/**
 * @typedef {object} Waiting
 * @property {Patience} patience
 * @property {number} waited
 * @property {AbortSignal} [signal]
 * @property {boolean} [isQueued]
 * @property {number} [slowAt] When `waited` reaches this, `linger` is called.
 * @property {() => void} [linger]
 * @property {() => void} giveUp
 */

const TICK_MS = 100;
const PING_AFTER_MS = 200;
/** After this much silence, new requests go elsewhere. */
export const SILENT_MS = 700;
const DEAD_MS = 30_000;

export class Watch {
  #ping;
  #destroy;
  /** @type {Set<Waiting>} */
  #waiting = new Set();
  #silence = 0;
  #isPinging = false;
  /** @type {NodeJS.Timeout | undefined} It keeps the process running while a request is out. */
  #timer;

  /**
   * @param {() => void} ping Its answer, or the connection's end, must lead to `notePong`.
   * @param {() => void} destroy
   */
  constructor(ping, destroy) {
    this.#ping = ping;
    this.#destroy = destroy;
  }

  get isSilent() {
    return this.#silence >= SILENT_MS;
  }

  get size() {
    return this.#waiting.size;
  }

  /** @param {Waiting} waiting */
  add(waiting) {
    this.#waiting.add(waiting);
    (this.#timer ??= setInterval(() => this.#tick(), TICK_MS)).ref();
  }

  /** @param {Waiting} waiting */
  remove(waiting) {
    this.#waiting.delete(waiting);
    if (this.#waiting.size === 0) this.#timer?.unref();
  }

  noteSignOfLife() {
    this.#silence = 0;
  }

  notePong() {
    [this.#isPinging, this.#silence] = [false, 0];
  }

  #tick() {
    if (this.#waiting.size === 0 && !this.#isPinging) {
      clearInterval(this.#timer);
      [this.#timer, this.#silence] = [undefined, 0];
      return;
    }
    this.#silence += TICK_MS;
    if (this.#silence >= PING_AFTER_MS && !this.#isPinging) {
      this.#isPinging = true;
      this.#ping();
    }
    for (const waiting of this.#waiting) {
      const { silence, total, queue = total } = waiting.patience;
      waiting.waited += TICK_MS;
      const limit = waiting.isQueued ? Math.min(queue, total) : total;
      const isOverdue = this.#silence >= Math.min(silence, DEAD_MS) || waiting.waited >= limit;
      if (isOverdue || waiting.signal?.aborted) waiting.giveUp();
      else if (waiting.waited >= (waiting.slowAt ?? Infinity)) waiting.linger?.();
    }
    if (this.#silence >= DEAD_MS) this.#destroy();
  }
}
