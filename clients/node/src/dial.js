// Opens a connection, and returns once the other end has spoken. A paused edge still accepts one.

import { once } from "node:events";
import http2 from "node:http2";
import net from "node:net";
import tls from "node:tls";
import { Direct } from "./direct.js";
import { Http1 } from "./http1.js";
import { Http2 } from "./http2.js";
import { upgrade } from "./websocket.js";

const DIAL_MS = 5000;
const DIRECT_PROTOCOL = "tidewater.1";
const WINDOW_BYTES = 16 << 20;
/** Node resets streams once a session holds more, and counts the bodies that wait to be sent. */
const SESSION_MEGABYTES = 4096;
/** How a server shows that it doesn't speak what it was asked to, with TLS and without. */
const SPEAKS_OTHERWISE = /^(ERR_SSL_TLSV1_ALERT_NO_APPLICATION_PROTOCOL|ERR_HTTP2_ERROR|HPE_\w+)$/;

/**
 * Nothing if the server answers, but lacks the direct protocol.
 * @param {string} url
 */
export function dialDirect(url) {
  return dial(url, "http/1.1", async (socket, signal) => {
    const isUpgraded = await upgrade(socket, new URL(`${url}/direct`), DIRECT_PROTOCOL, signal);
    return isUpgraded ? new Direct(url, socket, () => dialHttp(url)) : undefined;
  });
}

/** @param {string} url */
export async function dialHttp(url) {
  const connection = await dial(url, "h2", async (socket, signal) => {
    if (socket instanceof tls.TLSSocket && socket.alpnProtocol !== "h2") return undefined;
    return new Http2(url, await greet(new URL(url).origin, socket, signal));
  });
  return connection ?? new Http1(url);
}

/**
 * @template T
 * @param {string} url
 * @param {string} alpn
 * @param {(socket: net.Socket, signal: AbortSignal) => Promise<T | undefined>} speak
 */
async function dial(url, alpn, speak) {
  const { protocol, hostname, port } = new URL(url);
  const host = hostname.replace(/^\[|\]$/g, "");
  const servername = net.isIP(host) ? undefined : host;
  const socket =
    protocol === "https:"
      ? tls.connect({ host, port: Number(port || 443), servername, ALPNProtocols: [alpn] })
      : net.connect({ host, port: Number(port || 80) });
  const signal = AbortSignal.timeout(DIAL_MS);
  let connection;
  try {
    await once(socket, socket instanceof tls.TLSSocket ? "secureConnect" : "connect", { signal });
    connection = await speak(socket, signal);
  } catch (error) {
    if (signal.aborted) throw new Error(`no answer in ${DIAL_MS} ms`, { cause: error });
    if (!SPEAKS_OTHERWISE.test(/** @type {{code: string}} */ (error).code)) throw error;
  } finally {
    if (!connection) socket.destroy();
  }
  return connection;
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
