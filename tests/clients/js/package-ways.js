// The ways in which the package reaches an edge, and a tap on its sockets that sees them all.

import { createClient } from "@libsql/client";
import { AsyncLocalStorage } from "node:async_hooks";
import http2 from "node:http2";
import net from "node:net";
import { createOwnClient } from "./packed.js";

/** @import { TestContext } from "node:test" */
/** @typedef {{name: string, createClient: typeof createClient, form: string}} Way */

/** @type {Way[]} */
export const WAYS = [
  { name: "as a fetch", createClient, form: "POST" },
  { name: "as a client", createClient: createOwnClient, form: "RUN" },
  { name: "as a fetch over HTTP/2", createClient, form: "HTTP/2" },
  { name: "as a client over HTTP/2", createClient: createOwnClient, form: "HTTP/2" },
];

/**
 * Notes the package's connections and posts, and breaks the connection of the next `cuts` replies.
 * For a way over HTTP/2, it has the edges answer as if they lacked the direct protocol.
 * @param {TestContext} t
 * @param {Way} way
 */
export function watch(t, way) {
  /** @type {{dials: string[], posts: {origin: string, key: unknown, form: string}[], cuts: number}} */
  const seen = { dials: [], posts: [], cuts: 0 };
  const isCut = () => seen.cuts > 0 && seen.cuts-- > 0;
  // An earlier test's clients may still be dialling.
  const thisTest = new AsyncLocalStorage();
  thisTest.enterWith(true);

  const [dialHttp2, dial] = [http2.connect, net.connect];
  t.mock.method(http2, "connect", (/** @type {string} */ origin, /** @type {any} */ options) => {
    if (!thisTest.getStore()) return dialHttp2(origin, options);
    if (way.form === "HTTP/2") seen.dials.push(origin);
    const session = dialHttp2(origin, options);
    const request = session.request.bind(session);
    session.request = (/** @type {any} */ headers, options) => {
      const stream = request(headers, options);
      if (headers[":method"] !== "POST") return stream;
      seen.posts.push({ origin, key: headers["idempotency-key"], form: "HTTP/2" });
      return isCut() ? stream.on("response", () => session.destroy(new Error("cut"))) : stream;
    };
    return session;
  });

  t.mock.method(net, "connect", (/** @type {any} */ to) => {
    /** @type {any} */
    const socket = dial(to);
    if (!thisTest.getStore()) return socket;
    const [origin, write, emit] = [`http://${to.host}:${to.port}`, socket.write, socket.emit];
    let isDirect = false;
    socket.write = (/** @type {any} */ bytes, /** @type {unknown[]} */ ...rest) => {
      if (typeof bytes === "string" && bytes.startsWith("GET /direct ")) {
        if (way.form === "HTTP/2") bytes = bytes.replace("/direct", "/absent");
        else isDirect = seen.dials.push(origin) > 0;
      }
      for (const post of isDirect && Buffer.isBuffer(bytes) ? requestsIn(bytes) : []) {
        seen.posts.push({ origin, ...post });
        if (!isCut()) continue;
        socket.emit = (/** @type {string} */ event, /** @type {any} */ what) =>
          event === "data" ? socket.destroy() : emit.call(socket, event, what);
      }
      return write.call(socket, bytes, ...rest);
    };
    return socket;
  });
  return seen;
}

/** @param {Buffer} message One that a client has masked. */
function* requestsIn(message) {
  if (message[0] !== 0x82) return;
  const start = { 126: 8, 127: 14 }[message[1] & 0x7f] ?? 6;
  const unmask = (/** @type {number} */ byte, /** @type {number} */ at) =>
    byte ^ message[start - 4 + (at % 4)];
  const frames = Buffer.from(message.subarray(start).map(unmask));
  for (let at = 0; at < frames.length; at += 4 + frames.readUInt32LE(at)) {
    const form = { 3: "POST", 4: "RUN" }[frames[at + 4]];
    if (form) yield { form, key: frames.toString("utf8", at + 12, at + 12 + frames[at + 11]) };
  }
}
