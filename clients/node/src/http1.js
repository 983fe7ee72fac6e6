// In place of a connection, for a proxy or a version of Tidewater that has no HTTP/2.

import { asHttp, notApplied, outcomeUnknown } from "./message.js";

/** @import { Message, Patience, Reply } from "./message.js" */

/** After this long the URL is dialled again, in case it has gained HTTP/2. */
const LASTS_MS = 60_000;
/** An upload shows no progress here, so it is slow only after the time that it needs at this rate. */
const USUAL_BYTES_PER_MS = 1000;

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
  send(message, { total, slow }) {
    const [request, limit] = [asHttp(message), new AbortController()];
    const cancel = () => limit.abort();
    const timers = [setTimeout(cancel, total)];
    const reply = this.#fetch(request, limit.signal).finally(() => timers.forEach(clearTimeout));
    if (slow === undefined) return reply;
    return new Promise((resolve) => {
      const late = { reply, cancel };
      const linger = () =>
        resolve({ ...outcomeUnknown(`${this.#url} gave no reply in time`), late });
      timers.push(setTimeout(linger, slow + request.body.length / USUAL_BYTES_PER_MS));
      reply.then(resolve);
    });
  }

  close() {
    this.#openUntil = 0;
  }

  /**
   * @param {Message} request
   * @param {AbortSignal} limit
   * @returns {Promise<Reply>}
   */
  async #fetch({ method, path, headers, body, signal: wish }, limit) {
    const signal = wish ? AbortSignal.any([wish, limit]) : limit;
    try {
      const reply = await fetch(this.#url + path, { method, headers, body: body || null, signal });
      const whole = Buffer.from(await reply.arrayBuffer());
      return { status: reply.status, headers: Object.fromEntries(reply.headers), body: whole };
    } catch (error) {
      const cause = /** @type {{cause?: {code?: string}}} */ (error).cause;
      const failure = cause?.code === "ECONNREFUSED" ? notApplied : outcomeUnknown;
      return failure(`${this.#url} gave no reply (${cause ?? error})`);
    }
  }
}
