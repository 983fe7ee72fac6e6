// Opens a connection, and returns once the other end has spoken. A paused edge still accepts one.

import { once } from "node:events";
import http2 from "node:http2";
import net from "node:net";
import tls from "node:tls";
import { Http1 } from "./http1.js";
import { Http2 } from "./http2.js";

const DIAL_MS = 5000;
const WINDOW_BYTES = 16 << 20;
/** Node resets streams once a session holds more, and counts the bodies that wait to be sent. */
const SESSION_MEGABYTES = 4096;
/** How a server shows that it has no HTTP/2, with TLS and without. */
const HAS_NO_HTTP2 = ["ERR_SSL_TLSV1_ALERT_NO_APPLICATION_PROTOCOL", "ERR_HTTP2_ERROR"];

/** @param {string} url */
export async function dial(url) {
  const { protocol, hostname, port, origin } = new URL(url);
  const host = hostname.replace(/^\[|\]$/g, "");
  const servername = net.isIP(host) ? undefined : host;
  const socket =
    protocol === "https:"
      ? tls.connect({
          host,
          port: Number(port || 443),
          servername,
          ALPNProtocols: ["h2"],
        })
      : net.connect({ host, port: Number(port || 80) });
  const signal = AbortSignal.timeout(DIAL_MS);
  try {
    await once(socket, socket instanceof tls.TLSSocket ? "secureConnect" : "connect", { signal });
    if (!(socket instanceof tls.TLSSocket) || socket.alpnProtocol === "h2") {
      return new Http2(url, await greet(origin, socket, signal));
    }
  } catch (error) {
    if (!HAS_NO_HTTP2.includes(/** @type {{code: string}} */ (error).code)) {
      socket.destroy();
      throw signal.aborted ? new Error(`no answer in ${DIAL_MS} ms`) : error;
    }
  }
  socket.destroy();
  return new Http1(url);
}

/**
 * @param {string} origin
 * @param {net.Socket} socket
 * @param {AbortSignal} signal
 */
async function greet(origin, socket, signal) {
  const session = http2.connect(origin, {
    createConnection: () => socket,
    maxSessionMemory: SESSION_MEGABYTES,
    settings: { enablePush: false, initialWindowSize: WINDOW_BYTES },
  });
  // Each of its streams reports the error too.
  session.on("error", () => {});
  const hangUp = once(session, "close").then(() => Promise.reject(new Error("it hung up")));
  await Promise.race([once(session, "remoteSettings", { signal }), hangUp]);
  session.setLocalWindowSize(WINDOW_BYTES);
  return session;
}
