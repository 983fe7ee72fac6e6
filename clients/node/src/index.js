// A `fetch` for @libsql/client that needs no balancer.

import { Cluster } from "./cluster.js";
import { deliver } from "./deliver.js";

/** What comes before `/db/`, the rest, and the database's name. */
const DATABASE_URL = /^(https?:\/\/[^/]+.*?)(\/db\/([^/?#]+)[^#]*)/;
/** HTTP/2 has no use for the first four, and edges have none for the last. */
const LEFT_OUT = ["connection", "host", "keep-alive", "transfer-encoding", "content-type"];

/** @type {typeof import("./types.js").createFetch} */
export function createFetch({ edges = [], retryFor = 30_000 } = {}) {
  const seeds = edges.map((url) => new URL(url).href.replace(/\/+$/, ""));
  const named = new Cluster(seeds);
  // Any other URL may be another cluster's, so it learns its own edges.
  const clusters = new Map(seeds.map((url) => [url, named]));

  /** @type {(...request: Parameters<import("./types.js").Fetch>) => Promise<Response>} */
  const send = async (input, init) => {
    const request = input instanceof Request && !init ? input : new Request(input, init);
    const [, root, path, database] = DATABASE_URL.exec(request.url) ?? [];
    if (!root) return fetch(request);
    const cluster = clusters.get(root) ?? new Cluster([root]);
    clusters.set(root, cluster);

    const { method, signal } = request;
    const headers = Object.fromEntries(
      [...request.headers].filter(([it]) => !LEFT_OUT.includes(it)),
    );
    const message = { method, path, database, headers, body: await request.text(), signal };
    const reply = await deliver(cluster, message, retryFor);
    return new Response(reply.body.length ? reply.body : null, reply);
  };
  return Object.assign(send, { close: () => clusters.forEach((cluster) => cluster.close()) });
}
