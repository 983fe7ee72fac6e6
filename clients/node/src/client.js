// A client with the interface of `@libsql/client`, whose `execute` and `batch` need no JSON.
//
// It is that package's own client with those two replaced. Transactions, scripts and whatever else
// is not plain go through its code, over the same connections.

import { createClient as createStockClient } from "@libsql/client/http";
import { createFetch, routes } from "./fetch.js";
import { resultsOf } from "./results.js";
import { Run } from "./run.js";

/** @import { Client } from "@libsql/client" */

/** @type {ReturnType<typeof createFetch> | undefined} For clients that name no `fetch`. */
let sharedFetch;

/** @type {typeof import("./types/client.js").createClient} */
export function createClient(config) {
  if (typeof config !== "object") return createStockClient(config);
  const { url, authToken, intMode = "number", fetch = (sharedFetch ??= createFetch()) } = config;
  const client = /** @type {Client & {limit<T>(work: () => Promise<T>): Promise<T>}} */ (
    createStockClient({ ...config, fetch })
  );
  const isPlain = /^https?:[^?#@]*\/$/.test(url) && !config.remoteEncryptionKey;
  const route = isPlain ? routes.get(fetch)?.(new URL(url).href) : undefined;
  if (!route) return client;

  const { path, database, send } = route;
  /** @param {Run} run */
  const perform = (run) =>
    client.limit(async () => {
      /** @type {Record<string, string>} */
      const headers = authToken ? { authorization: `Bearer ${authToken}` } : {};
      const reply = await send({ method: "POST", path, database, headers, body: "", run });
      return resultsOf(reply, run, intMode);
    });
  /** @type {any} */
  const stock = { execute: client.execute.bind(client), batch: client.batch.bind(client) };
  client.execute = async (/** @type {any} */ statement, /** @type {any} */ args = undefined) => {
    const given = typeof statement === "string" ? [statement, args] : statement;
    const run = client.closed ? undefined : Run.of([given]);
    return run ? (await perform(run))[0] : stock.execute(statement, args);
  };
  client.batch = async (statements, mode = "deferred") => {
    const run = client.closed ? undefined : Run.of(statements, mode);
    return run ? perform(run) : stock.batch(statements, mode);
  };
  return client;
}
