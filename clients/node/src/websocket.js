// As much of a WebSocket client (RFC 6455) as the direct protocol needs. Node 20 has none.

import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { Arrivals } from "./bytes.js";

/** @import { Socket } from "node:net" */

const KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const [CONTINUATION, BINARY, CLOSE, PING, PONG] = [0, 2, 8, 9, 10];
const NORMAL_CLOSURE = Buffer.from([0x03, 0xe8]);

/**
 * Asks for the upgrade, and says whether it was given.
 * @param {Socket} socket
 * @param {URL} url
 * @param {string} protocol
 * @param {AbortSignal} signal
 */
export async function upgrade(socket, url, protocol, signal) {
  const key = randomBytes(16).toString("base64");
  const headers = {
    host: url.host,
    connection: "Upgrade",
    upgrade: "websocket",
    "sec-websocket-version": "13",
    "sec-websocket-key": key,
    "sec-websocket-protocol": protocol,
  };
  const request = http.request({ createConnection: () => socket, path: url.pathname, headers });
  request.on("error", () => {}).end();
  const answers = ["upgrade", "response"].map((event) => once(request, event, { signal }));
  const [answer, , early] = await Promise.race(answers);
  const accept = createHash("sha1").update(key).update(KEY_SUFFIX).digest("base64");
  if (early?.length) socket.unshift(early);
  return (
    answer.statusCode === 101 &&
    answer.headers["sec-websocket-accept"] === accept &&
    answer.headers["sec-websocket-protocol"] === protocol
  );
}

/**
 * @typedef {object} Listener
 * @property {() => void} bytesCame Any bytes, even part of a message.
 * @property {(payload: Buffer<ArrayBuffer>) => void} data A message, or a fragment of one.
 * @property {() => void} pong
 * @property {(cause: string) => void} ended
 */

export class WebSocket {
  #socket;
  #listener;
  #input = new Arrivals();
  #cause = "it hung up";

  /**
   * @param {Socket} socket One that has been upgraded.
   * @param {Listener} listener
   */
  constructor(socket, listener) {
    this.#socket = socket;
    this.#listener = listener;
    socket.on("error", (error) => (this.#cause = error.message));
    socket.on("end", () => this.destroy());
    socket.on("close", () => listener.ended(this.#cause));
    socket.on("data", (/** @type {Buffer<ArrayBuffer>} */ piece) => {
      listener.bytesCame();
      this.#input.add(piece);
      try {
        while (this.#takeFrame());
      } catch (error) {
        socket.destroy(/** @type {Error} */ (error));
      }
    });
    socket.setNoDelay().unref();
  }

  get isOpen() {
    return this.#socket.writable;
  }

  /** @param {Buffer} message */
  send(message) {
    this.#write(BINARY, message);
  }

  ping() {
    this.#write(PING, Buffer.alloc(0));
  }

  close() {
    this.#write(CLOSE, NORMAL_CLOSURE);
    this.#socket.end();
  }

  destroy() {
    this.#socket.destroy();
  }

  /**
   * @param {number} kind
   * @param {Buffer} payload
   */
  #write(kind, payload) {
    if (!this.isOpen) return;
    const { length } = payload;
    const [lengthCode, start] = length < 126 ? [length, 6] : length < 65536 ? [126, 8] : [127, 14];
    const [frame, mask] = [Buffer.allocUnsafe(start + length), randomBytes(4)];
    frame.set([0x80 | kind, 0x80 | lengthCode]);
    if (lengthCode === 126) frame.writeUInt16BE(length, 2);
    if (lengthCode === 127) frame.writeBigUInt64BE(BigInt(length), 2);
    frame.set(mask, start - 4);
    for (let at = 0; at < length; at++) frame[start + at] = payload[at] ^ mask[at & 3];
    this.#socket.write(frame);
  }

  /** Says whether a whole frame was there. */
  #takeFrame() {
    const input = this.#input;
    if (input.length < 2) return false;
    const [first, lengthCode] = input.peek(2);
    if (lengthCode >= 0x80) throw new Error("it sent a masked frame");
    const start = lengthCode < 126 ? 2 : lengthCode === 126 ? 4 : 10;
    if (input.length < start) return false;
    const head = input.peek(start);
    const length =
      start === 2 ? lengthCode : start === 4 ? head.readUInt16BE(2) : head.readUIntBE(4, 6);
    if (input.length < start + length) return false;
    const [kind, payload] = [first & 0x0f, input.take(start + length).subarray(start)];
    if (kind === BINARY || kind === CONTINUATION) this.#listener.data(payload);
    else if (kind === PING) this.#write(PONG, payload);
    else if (kind === PONG) this.#listener.pong();
    else if (kind === CLOSE) throw new Error(payload.toString("utf8", 2) || "it closed");
    else throw new Error("it sent a frame that is not binary");
    return true;
  }
}
