// An app server with one instance of the package in clients/node, which all its databases share.
// It makes the calls that arrive on its input, all at once, and keeps the ledgers busy beside them.

import { createRequire } from "node:module";
import { join } from "node:path";
import { createInterface } from "node:readline";
import * as libsql from "../../clients/node_modules/@libsql/client/lib-esm/http.js";
import { asTable, call, say } from "./calls.js";
import { useLedgers } from "./ledgers.js";
import { surge } from "./surge.js";

const RETRY_FOR_MS = 15_000;

const [folder, ...edges] = process.argv.slice(2);
const { resolve } = createRequire(join(folder, "package.json"));
const { createFetch } = await import(resolve("@tidewater/fetch"));
const fetch = createFetch({ edges, retryFor: RETRY_FOR_MS });

const makers = { fetch: libsql.createClient };
try {
  makers.client = (await import(resolve("@tidewater/fetch/client"))).createClient;
} catch (error) {
  // Earlier releases of the package have no client of their own.
  if (error.code !== "ERR_PACKAGE_PATH_NOT_EXPORTED") throw error;
}

/** A client of either kind. `choice` is any whole number. */
function open({ path, token }, choice, intMode) {
  const via = Object.keys(makers)[choice % Object.keys(makers).length];
  const url = `${edges[0]}/db/${path}`;
  return { via, client: makers[via]({ url, authToken: token, intMode, fetch }) };
}

async function run(order) {
  const { via, client } = open(order, order.choice, "number");
  const { results, ...outcome } = await call(client, order.statements, order);
  client.close();
  return { ...outcome, via, tables: results?.map(asTable) };
}

const stop = new AbortController();
const ORDERS = {
  run,
  ledgers: (order) => useLedgers(order, open, stop.signal),
  surge: (order) => surge(order, open),
  stop: async () => stop.abort(),
};

for await (const text of createInterface(process.stdin)) {
  const order = JSON.parse(text);
  ORDERS[order.do](order).then((answer) => say({ ...answer, id: order.id }));
}
process.exit();
