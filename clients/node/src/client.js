// A client with the interface of `@libsql/client`, whose `execute` and `batch` need no JSON.
//
// It is that package's own client with those two replaced. Transactions, scripts and whatever else
// is not plain go through its code, over the same connections.

import { createClient as createStockClient, LibsqlError } from "@libsql/client/http";
import { faultOfUrl } from "./address.js";
import { addRawCodes } from "./constraints.js";
import { createFetch, routes } from "./fetch.js";
import { resultsOf } from "./results.js";
import { Run } from "./run.js";

/** @import { Client, Config } from "@libsql/client" */
/** @import { Route } from "./fetch.js" */

/** @type {ReturnType<typeof createFetch> | undefined} For clients that name no `fetch`. */
let sharedFetch;

/** @type {typeof import("./types/client.js").createClient} */
export function createClient(config) {
  if (typeof config !== "object") return createStockClient(config);
  const fetch = config.fetch ?? (sharedFetch ??= createFetch());
  const client = createStockClient({ ...config, fetch });
  const fault = faultOfUrl(config.url);
  if (fault) throw new LibsqlError(fault, "URL_INVALID");

  const isPlain = /^https?:[^?#@]*\/$/.test(config.url) && !config.remoteEncryptionKey;
  const route = isPlain ? routes.get(fetch)?.(new URL(config.url).href) : undefined;
  if (route) sendPlainCallsBy(route, /** @type {any} */ (client), config);
  const transaction = client.transaction.bind(client);
  client.transaction = async (/** @type {any} */ mode = undefined) =>
    addRawCodes(await transaction(mode));
  return addRawCodes(client);
}

/**
 * @param {Route} route
 * @param {Client & {limit<T>(work: () => Promise<T>): Promise<T>}} client
 * @param {Config} config
 */
function sendPlainCallsBy({ path, database, send }, client, { authToken, intMode = "number" }) {
  /**
   * Nothing if the client is closed by the time of its turn, so that its own code says so.
   * @param {Run | undefined} run
   */
  const perform = (run) =>
    run &&
    client.limit(async () => {
      if (client.closed) return undefined;
      /** @type {Record<string, string>} */
      const headers = authToken ? { authorization: `Bearer ${authToken}` } : {};
      const reply = await send({ method: "POST", path, database, headers, body: "", run });
      return resultsOf(reply, run, intMode);
    });
  /** @type {any} */
  const stock = { execute: client.execute.bind(client), batch: client.batch.bind(client) };
  client.execute = async (/** @type {any} */ statement, /** @type {any} */ args = undefined) => {
    const performed = perform(
      Run.of([typeof statement === "string" ? [statement, args] : statement]),
    );
    return (performed && (await performed))?.[0] ?? stock.execute(statement, args);
  };
  client.batch = async (statements, mode = "deferred") => {
    const performed = perform(Run.of(statements, mode));
    return (performed && (await performed)) ?? stock.batch(statements, mode);
  };
}
