// One connection of the direct protocol, which carries the requests of all databases.

import { Arrivals, Reader } from "./bytes.js";
import { Frames, fitsInFrame } from "./frames.js";
import { notApplied, outcomeUnknown } from "./message.js";
import { Watch } from "./watch.js";
import { WebSocket } from "./websocket.js";

/** @import { Socket } from "node:net" */
/** @import { Http1 } from "./http1.js" */
/** @import { Http2 } from "./http2.js" */
/** @import { Columns, Message, Patience, Reply } from "./message.js" */
/**
 * @typedef {object} Call
 * @property {(reply: Reply) => void} end
 * @property {Omit<Reply, "body">} [head]
 * @property {Buffer<ArrayBuffer>[]} pieces
 */

const [REPLY, MORE, COLUMNS, CLOSING] = [1, 2, 3, 4];
const [MORE_FOLLOWS, IS_ROWS, HAS_BROKEN_OFF] = [1, 2, 4];
/** An edge that has 1,024 stops reading. The rest are for open transactions, which others may wait for. */
const CALLS_AT_ONCE = 900;
const NO_LEADER = 0xffffffff;
/** A connection ends before its ids repeat, as a request that was given up may still be answered. */
const LAST_ID = 2 ** 31 - 1;

export class Direct {
  #url;
  #socket;
  #dialHttp;
  #watch = new Watch(
    () => this.#socket.ping(),
    () => this.#socket.destroy(),
  );
  #frames = new Frames();
  #isFlushDue = false;
  #input = new Arrivals();
  /** @type {Map<number, Call>} */
  #calls = new Map();
  /** @type {Set<() => void>} Each starts a request that waits for its turn. */
  #queued = new Set();
  #lastId = 0;
  #lastSentId = 0;
  /** @type {Columns[]} */
  #columns = [];
  /** Whether a reply has that list. It is copied before a slot that the reply may use is replaced. */
  #areColumnsLent = false;
  #isClosing = false;
  /** @type {Http1 | Http2 | undefined} For the requests that don't fit in a frame. */
  #http;
  /** @type {Promise<Http1 | Http2> | undefined} */
  #diallingHttp;

  /**
   * @param {string} url
   * @param {Socket} socket One that has been upgraded.
   * @param {() => Promise<Http1 | Http2>} dialHttp
   */
  constructor(url, socket, dialHttp) {
    this.#url = url;
    this.#dialHttp = dialHttp;
    this.#socket = new WebSocket(socket, {
      bytesCame: () => this.#watch.noteSignOfLife(),
      data: (payload) => this.#take(payload),
      pong: () => this.#watch.notePong(),
      ended: (cause) => this.#end(cause),
    });
  }

  get isOpen() {
    return !this.#isClosing && this.#socket.isOpen;
  }

  get isSilent() {
    return this.#watch.isSilent;
  }

  get isFull() {
    return this.#calls.size >= CALLS_AT_ONCE;
  }

  /**
   * @param {Message} message
   * @param {Patience} patience
   * @returns {Promise<Reply>}
   */
  send(message, patience) {
    if (!fitsInFrame(message)) return this.#sendByHttp(message, patience);
    return new Promise((resolve) => {
      let id = 0;
      const end = (/** @type {Reply} */ reply) => {
        this.#watch.remove(waiting);
        resolve(reply);
        if (this.#calls.delete(id)) this.#goOn();
      };
      const start = () => {
        this.#queued.delete(start);
        waiting.isQueued = false;
        if (!this.isOpen) return end(notApplied(`${this.#url} takes no more requests`));
        id = ++this.#lastId;
        this.#isClosing = id === LAST_ID;
        this.#calls.set(id, { end, pieces: [] });
        this.#frames.request(id, message);
        this.#flushSoon();
      };
      const giveUp = () => {
        if (id) this.#frames.cancel(id);
        this.#flush();
        const failure = this.#queued.delete(start) ? notApplied : outcomeUnknown;
        end(failure(`${this.#url} gave no reply in time`));
      };
      const waiting = { patience, waited: 0, signal: message.signal, isQueued: true, giveUp };
      this.#watch.add(waiting);
      if (this.isFull && !message.isInTransaction) this.#queued.add(start);
      else start();
    });
  }

  /** It closes once its requests have ended. */
  close() {
    this.#isClosing = true;
    this.#http?.close();
    this.#goOn();
  }

  #goOn() {
    for (const start of this.#queued) {
      if (this.isFull && this.isOpen) break;
      start();
    }
    if (this.#isClosing && this.#calls.size === 0) this.#socket.close();
  }

  /**
   * @param {Message} message
   * @param {Patience} patience
   */
  async #sendByHttp(message, patience) {
    let http = this.#http;
    if (!http?.isOpen) {
      try {
        this.#diallingHttp ??= this.#dialHttp().finally(() => (this.#diallingHttp = undefined));
        http = this.#http = await this.#diallingHttp;
      } catch (error) {
        return notApplied(`${this.#url} takes no new connection (${error})`);
      }
    }
    return http.send(message, patience).finally(() => this.#isClosing && http.close());
  }

  /** What is sent in one turn of the event loop leaves together. */
  #flushSoon() {
    if (this.#frames.isFull) this.#flush();
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    setImmediate(() => {
      this.#isFlushDue = false;
      this.#flush();
    });
  }

  #flush() {
    const message = this.#frames.take();
    if (message.length === 0 || !this.#socket.isOpen) return;
    this.#lastSentId = this.#lastId;
    this.#socket.send(message);
  }

  /** @param {Buffer<ArrayBuffer>} payload */
  #take(payload) {
    const input = this.#input;
    input.add(payload);
    while (input.length >= 4) {
      const bytes = 4 + input.peek(4).readUInt32LE();
      if (input.length < bytes) return;
      const frame = new Reader(input.take(bytes).subarray(4));
      const kind = frame.uint(1);
      if (kind === REPLY || kind === MORE) this.#takeReply(frame, kind === REPLY);
      else if (kind === COLUMNS) this.#takeColumns(frame);
      else if (kind === CLOSING) this.close();
    }
  }

  /**
   * @param {Reader} frame
   * @param {boolean} isFirst
   */
  #takeReply(frame, isFirst) {
    const [call, flags] = [this.#calls.get(frame.uint(4)), frame.uint(1)];
    if (!call) return;
    if (isFirst) {
      const [status, leader] = [frame.uint(2), frame.uint(4), frame.uint(1)];
      const position = frame.text(frame.uint(1));
      /** @type {Record<string, string>} */
      const headers = { "content-type": "application/json" };
      if (leader !== NO_LEADER) headers["tidewater-leader"] = String(leader);
      if (position) headers["tidewater-position"] = position;
      const columns = flags & IS_ROWS ? this.#columns : undefined;
      call.head = { status, headers, columns, isFramed: true };
      this.#areColumnsLent = true;
    }
    if (!call.head) throw new Error("it sent the rest of a reply that had not begun");
    if (flags & HAS_BROKEN_OFF)
      return call.end(outcomeUnknown(`the reply of ${this.#url} broke off`));
    call.pieces.push(frame.bytes(frame.left));
    if (flags & MORE_FOLLOWS) return;
    const body = call.pieces.length === 1 ? call.pieces[0] : Buffer.concat(call.pieces);
    call.end({ ...call.head, body });
  }

  /** @param {Reader} frame */
  #takeColumns(frame) {
    const slot = frame.uint(2);
    if (this.#areColumnsLent && this.#columns[slot])
      [this.#columns, this.#areColumnsLent] = [this.#columns.slice(), false];
    this.#columns[slot] = JSON.parse(frame.text(frame.left));
  }

  /** @param {string} cause */
  #end(cause) {
    this.#watch.notePong();
    this.close();
    for (const [id, call] of this.#calls) {
      const failure = id > this.#lastSentId ? notApplied : outcomeUnknown;
      call.end(failure(`the connection to ${this.#url} ended (${cause})`));
    }
  }
}
