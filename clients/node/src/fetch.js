// A `fetch` for @libsql/client that needs no balancer.

import { Cluster } from "./cluster.js";
import { deliver } from "./deliver.js";

/** @import { Message, Reply } from "./message.js" */

/** What comes before `/db/`, the rest, and the database's name. */
const DATABASE_URL = /^(https?:\/\/[^/]+.*?)(\/db\/([^/?#]+)[^#]*)/;
/** HTTP/2 has no use for the first four, and edges have none for the last. */
const LEFT_OUT = ["connection", "host", "keep-alive", "transfer-encoding", "content-type"];

/**
 * @typedef {object} Route
 * @property {string} path
 * @property {string} database
 * @property {(message: Message) => Promise<Reply>} send
 */

/** @type {WeakMap<Function, (url: string) => Route | undefined>} Each `fetch`'s way to a URL. */
export const routes = new WeakMap();

/** @type {typeof import("./types/index.js").createFetch} */
export function createFetch({ edges = [], retryFor = 30_000 } = {}) {
  const seeds = edges.map((url) => new URL(url).href.replace(/\/+$/, ""));
  const named = new Cluster(seeds);
  // Any other URL may be another cluster's, so it learns its own edges.
  const clusters = new Map(seeds.map((url) => [url, named]));

  /** @type {(url: string) => Route | undefined} */
  const routeTo = (url) => {
    const [, root, path, database] = DATABASE_URL.exec(url) ?? [];
    if (!root) return undefined;
    const cluster = clusters.get(root) ?? new Cluster([root]);
    clusters.set(root, cluster);
    return { path, database, send: (message) => deliver(cluster, message, retryFor) };
  };

  /** @type {(...request: Parameters<import("./types/index.js").Fetch>) => Promise<Response>} */
  const send = async (input, init) => {
    const request = input instanceof Request && !init ? input : new Request(input, init);
    const route = routeTo(request.url);
    if (!route) return fetch(request);

    const { path, database } = route;
    const { method, signal } = request;
    const headers = Object.fromEntries(
      [...request.headers].filter(([it]) => !LEFT_OUT.includes(it)),
    );
    const message = { method, path, database, headers, body: await request.text(), signal };
    const reply = await route.send(message);
    return new Response(reply.body.length ? reply.body : null, reply);
  };
  routes.set(send, routeTo);
  return Object.assign(send, { close: () => clusters.forEach((cluster) => cluster.close()) });
}
