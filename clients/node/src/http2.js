// One HTTP/2 connection, which carries the requests of all databases.

import { constants, sensitiveHeaders } from "node:http2";
import { asHttp, notApplied, outcomeUnknown } from "./message.js";
import { Watch } from "./watch.js";

/** @import { ClientHttp2Session, ClientHttp2Stream } from "node:http2" */
/** @import { Message, Patience, Reply } from "./message.js" */
/** @import { Waiting } from "./watch.js" */

/**
 * Node reads nothing from a session while one of its writes is unfinished, and would write a whole
 * burst at once. So larger bodies take turns, and leave no faster than the other end takes them.
 */
const SMALL_BODY_BYTES = 1024;
const PIECE_BYTES = 64 << 10;
const UPLOADS_AT_ONCE = 8;
/** After so many bytes, uploads wait for a ping's answer. It grows while those come within this time. */
const WINDOW_BYTES = { least: 128 << 10, most: 16 << 20 };
const PROMPT_PONG_MS = 300;

export class Http2 {
  #url;
  #prefix;
  #session;
  #streams;
  #watch = new Watch(
    () => this.#ping(),
    () => this.#session.destroy(),
  );
  #uploads = 0;
  #window = WINDOW_BYTES.least;
  #unconfirmed = 0;
  /** @type {Promise<void> | undefined} */
  #confirming;
  /** @type {Set<() => void>} Each starts a request that waits for its turn. */
  #queued = new Set();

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
    return this.#watch.isSilent;
  }

  get isFull() {
    return this.#watch.size >= this.#streams;
  }

  /**
   * @param {Message} message
   * @param {Patience} patience
   * @returns {Promise<Reply>}
   */
  send(message, patience) {
    const { method, path, headers, body, signal } = asHttp(message);
    const bytes = Buffer.from(body);
    const head = {
      ":method": method,
      ":path": this.#prefix + path,
      ...headers,
      "content-length": bytes.length,
      // A key never repeats, and would push the token out of the table of headers.
      [sensitiveHeaders]: ["idempotency-key"],
    };
    return new Promise((resolve, reject) => {
      /** @type {ClientHttp2Stream | undefined} */
      let stream;
      const end = (/** @type {Reply} */ reply) => {
        this.#watch.remove(waiting);
        resolve(reply);
      };
      /** Only the time since its upload last made headway counts as slow. */
      const noteHeadway = () => {
        if (patience.slow && !patience.isOneNode) waiting.slowAt = waiting.waited + patience.slow;
      };
      const start = () => {
        waiting.isQueued = false;
        noteHeadway();
        if (!this.isOpen) return end(notApplied(`${this.#url} takes no more requests`));
        try {
          stream = this.#session.request(head, { endStream: bytes.length === 0 });
        } catch (error) {
          this.#watch.remove(waiting);
          return reject(error);
        }
        this.#read(stream, end, patience.isOneNode);
        if (bytes.length > SMALL_BODY_BYTES) this.#upload(stream, bytes, noteHeadway);
        else if (bytes.length > 0) stream.end(bytes);
      };
      const giveUp = () => {
        const failure = this.#queued.delete(start) ? notApplied : outcomeUnknown;
        end(failure(`${this.#url} gave no reply in time`));
        stream?.close(constants.NGHTTP2_CANCEL);
      };
      const linger = () => {
        // An upload that is stuck would keep others from their turn.
        if (!stream?.writableFinished) return giveUp();
        const report = resolve;
        const late = { reply: new Promise((next) => (resolve = next)), cancel: giveUp };
        waiting.slowAt = undefined;
        report({ ...outcomeUnknown(`${this.#url} gave no reply in time`), late });
      };
      /** @type {Waiting} */
      const waiting = { patience, waited: 0, signal, isQueued: true, linger, giveUp };
      this.#watch.add(waiting);
      // A transaction that waited for its turn could pass the edge's limit on idling.
      const isUrgent = bytes.length <= SMALL_BODY_BYTES || message.isInTransaction;
      if (isUrgent || this.#uploads < UPLOADS_AT_ONCE) start();
      else this.#queued.add(start);
    });
  }

  close() {
    this.#session.close();
  }

  /**
   * @param {ClientHttp2Stream} stream
   * @param {Buffer} body
   * @param {() => void} noteHeadway
   */
  async #upload(stream, body, noteHeadway) {
    this.#uploads++;
    const closed = new Promise((resolve) => stream.once("close", resolve));
    for (let at = 0; at < body.length && !stream.closed; at += PIECE_BYTES) {
      const piece = body.subarray(at, at + PIECE_BYTES);
      const isLast = at + PIECE_BYTES >= body.length;
      const written = new Promise((done) =>
        isLast ? stream.end(piece, () => done(null)) : stream.write(piece, done),
      );
      await Promise.race([closed, written]);
      noteHeadway();
      this.#unconfirmed += piece.length;
      if (this.#unconfirmed >= this.#window)
        await (this.#confirming ??= this.#confirm().finally(() => (this.#confirming = undefined)));
    }
    this.#uploads--;
    for (const start of this.#queued) {
      if (this.#uploads >= UPLOADS_AT_ONCE) break;
      this.#queued.delete(start);
      start();
    }
  }

  /** Ends when the other end has read all that has been written. */
  async #confirm() {
    const [bytes, began] = [this.#unconfirmed, performance.now()];
    if (!this.#session.destroyed) await new Promise((resolve) => this.#session.ping(resolve));
    this.#watch.noteSignOfLife();
    this.#unconfirmed -= bytes;
    const fitting = this.#window * (performance.now() - began < PROMPT_PONG_MS ? 2 : 0.5);
    this.#window = Math.min(Math.max(fitting, WINDOW_BYTES.least), WINDOW_BYTES.most);
  }

  /**
   * @param {ClientHttp2Stream} stream
   * @param {(reply: Reply) => void} end
   * @param {boolean} [isOneNode] HAProxy also refuses a stream whose edge has died after taking it.
   */
  #read(stream, end, isOneNode) {
    /** @type {Record<string, string>} */
    const headers = {};
    /** @type {Buffer[]} */
    const pieces = [];
    let status = 0;
    let isWhole = false;
    stream.on("response", (head) => {
      status = Number(head[":status"]);
      this.#watch.noteSignOfLife();
      for (const name in head) if (name !== ":status") headers[name] = String(head[name]);
    });
    stream.on("data", (/** @type {Buffer} */ piece) => {
      pieces.push(piece);
      this.#watch.noteSignOfLife();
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
      const isRefused = isOneNode && stream.rstCode === constants.NGHTTP2_REFUSED_STREAM;
      if (stream.id === undefined || isRefused) {
        end(notApplied(`${this.#url} takes no more requests`));
      } else if (status && (isWhole || stream.endAfterHeaders) && !stream.rstCode) {
        end({ status, headers, body: Buffer.concat(pieces) });
      } else {
        end(outcomeUnknown(`the reply of ${this.#url} broke off`));
      }
    });
  }

  #ping() {
    if (this.#session.destroyed) return this.#watch.notePong();
    // Node sends no ping on a session that is closing, so then there is no silence to go by.
    this.#session.ping(() => this.#watch.notePong());
  }
}
