// One HTTP/2 connection, which carries the requests of all databases.
//
// Pings tell a stalled edge from a slow request. Time is counted in ticks of one timer, so a stall of
// this process is not taken for the edge's.

import { constants, sensitiveHeaders } from "node:http2";
import { notApplied, outcomeUnknown } from "./message.js";

/** @import { ClientHttp2Session, ClientHttp2Stream } from "node:http2" */
/** @import { Message, Patience, Reply } from "./message.js" */
/** @typedef {{patience: Patience, waited: number, signal?: AbortSignal, giveUp(): void}} Waiting */

const TICK_MS = 100;
const PING_AFTER_MS = 200;
/** After this much silence, new requests go elsewhere. */
const SILENT_MS = 700;
const DEAD_MS = 30_000;

export class Http2 {
  hasPings = true;
  #url;
  #prefix;
  #session;
  #streams;
  /** @type {Set<Waiting>} */
  #waiting = new Set();
  #silence = 0;
  #isPinging = false;
  /** @type {NodeJS.Timeout | undefined} It keeps the process running while a request is out. */
  #timer;

  /**
   * @param {string} url
   * @param {ClientHttp2Session} session
   */
  constructor(url, session) {
    this.#url = url;
    this.#prefix = new URL(url).pathname.replace(/\/$/, "");
    this.#session = session;
    this.#streams = session.remoteSettings.maxConcurrentStreams ?? Infinity;
    session.unref();
  }

  /** Node closes a session when its edge says that it is stopping. */
  get isOpen() {
    return !this.#session.closed && !this.#session.destroyed;
  }

  get isSilent() {
    return this.#silence >= SILENT_MS;
  }

  get isFull() {
    return this.#waiting.size >= this.#streams;
  }

  /**
   * @param {Message} message
   * @param {Patience} patience
   * @returns {Promise<Reply>}
   */
  send({ method, path, headers, body, signal }, patience) {
    const length = Buffer.byteLength(body);
    const head = {
      ":method": method,
      ":path": this.#prefix + path,
      ...headers,
      "content-length": length,
      // A key never repeats, and would push the token out of the table of headers.
      [sensitiveHeaders]: ["idempotency-key"],
    };
    const stream = this.#session.request(head, { endStream: length === 0 });
    if (length > 0) stream.end(body);
    return new Promise((resolve) => {
      const end = (/** @type {Reply} */ reply) => {
        this.#waiting.delete(waiting);
        if (this.#waiting.size === 0) this.#timer?.unref();
        resolve(reply);
      };
      const giveUp = () => {
        end(outcomeUnknown(`${this.#url} gave no reply in time`));
        stream.close(constants.NGHTTP2_CANCEL);
      };
      const waiting = { patience, waited: 0, signal, giveUp };
      this.#waiting.add(waiting);
      (this.#timer ??= setInterval(() => this.#tick(), TICK_MS)).ref();
      this.#read(stream, end);
    });
  }

  close() {
    this.#session.close();
  }

  /**
   * @param {ClientHttp2Stream} stream
   * @param {(reply: Reply) => void} end
   */
  #read(stream, end) {
    /** @type {Record<string, string>} */
    const headers = {};
    /** @type {Buffer[]} */
    const pieces = [];
    let status = 0;
    let isWhole = false;
    stream.on("response", (head) => {
      [status, this.#silence] = [Number(head[":status"]), 0];
      for (const name in head) if (name !== ":status") headers[name] = String(head[name]);
    });
    stream.on("data", (/** @type {Buffer} */ piece) => {
      pieces.push(piece);
      this.#silence = 0;
    });
    // After a GOAWAY, Node takes a reset of the connection for a plain end, and ends its streams so.
    stream.on("end", () => {
      const length = headers["content-length"];
      const received = pieces.reduce((bytes, piece) => bytes + piece.length, 0);
      isWhole = length === undefined ? !this.#session.destroyed : received === Number(length);
    });
    // A session that has run out of stream ids gives a new stream none.
    stream.on("error", () => stream.id === undefined && this.close());
    stream.on("close", () => {
      if (stream.id === undefined || stream.rstCode === constants.NGHTTP2_REFUSED_STREAM) {
        end(notApplied(`${this.#url} takes no more requests`));
      } else if (status && (isWhole || stream.endAfterHeaders) && !stream.rstCode) {
        end({ status, headers, body: Buffer.concat(pieces) });
      } else {
        end(outcomeUnknown(`the reply of ${this.#url} broke off`));
      }
    });
  }

  #tick() {
    if (this.#waiting.size === 0 && !this.#isPinging) {
      clearInterval(this.#timer);
      [this.#timer, this.#silence] = [undefined, 0];
      return;
    }
    this.#silence += TICK_MS;
    if (this.#silence >= PING_AFTER_MS && !this.#isPinging && !this.#session.destroyed)
      this.#ping();
    for (const waiting of this.#waiting) {
      const { silence, total } = waiting.patience;
      waiting.waited += TICK_MS;
      const isOverdue = this.#silence >= Math.min(silence, DEAD_MS) || waiting.waited >= total;
      if (isOverdue || waiting.signal?.aborted) waiting.giveUp();
    }
    if (this.#silence >= DEAD_MS) this.#session.destroy();
  }

  #ping() {
    this.#isPinging = true;
    // Node sends no ping on a session that is closing, so then there is no silence to go by.
    this.#session.ping(() => ([this.#isPinging, this.#silence] = [false, 0]));
  }
}
