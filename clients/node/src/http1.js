// In place of a connection, for a proxy or a version of Tidewater that has no HTTP/2.

import { asHttp, notApplied, outcomeUnknown } from "./message.js";

/** @import { Message, Patience, Reply } from "./message.js" */

/** After this long the URL is dialled again, in case it has gained HTTP/2. */
const LASTS_MS = 60_000;

export class Http1 {
  isSilent = false;
  isFull = false;
  #url;
  #openUntil = performance.now() + LASTS_MS;

  /** @param {string} url */
  constructor(url) {
    this.#url = url;
  }

  get isOpen() {
    return performance.now() < this.#openUntil;
  }

  /**
   * @param {Message} message
   * @param {Patience} patience
   * @returns {Promise<Reply>}
   */
  async send(message, { total }) {
    const { method, path, headers, body, signal: wish } = asHttp(message);
    const limit = new AbortController();
    const timer = setTimeout(() => limit.abort(), total);
    const signal = wish ? AbortSignal.any([wish, limit.signal]) : limit.signal;
    try {
      const reply = await fetch(this.#url + path, { method, headers, body: body || null, signal });
      const whole = Buffer.from(await reply.arrayBuffer());
      return { status: reply.status, headers: Object.fromEntries(reply.headers), body: whole };
    } catch (error) {
      const cause = /** @type {{cause?: {code?: string}}} */ (error).cause;
      const failure = cause?.code === "ECONNREFUSED" ? notApplied : outcomeUnknown;
      return failure(`${this.#url} gave no reply (${cause ?? error})`);
    } finally {
      clearTimeout(timer);
    }
  }

  close() {
    this.#openUntil = 0;
  }
}
