// libSQL's embedded replicas. Each call blocks the process, so it takes one order at a time.

import { createInterface } from "node:readline";
import { createClient } from "../../clients/node_modules/@libsql/client/lib-esm/node.js";
import { asTable, say } from "./calls.js";

const TABLES = "SELECT name FROM sqlite_schema WHERE type = 'table'";
const clients = new Map();

function close({ file }) {
  clients.get(file)?.close();
  clients.delete(file);
}

/** A write ends with a sync of its own. Either way, the local file is then read. */
async function sync({ file, url, token, write }) {
  if (!clients.has(file)) {
    clients.set(file, createClient({ url: `file:${file}`, syncUrl: url, authToken: token }));
  }
  const client = clients.get(file);
  await (write ? client.execute(write) : client.sync());
  const tables = {};
  for (const { name } of (await client.execute(TABLES)).rows) {
    if (/^(sqlite|tidewater)_/.test(name)) continue;
    tables[name] = asTable(await client.execute(`SELECT * FROM ${name}`));
  }
  return { tables };
}

for await (const text of createInterface(process.stdin)) {
  const order = JSON.parse(text);
  try {
    say({ ...(await { sync, close }[order.do](order)), id: order.id });
  } catch (error) {
    say({ id: order.id, message: error.message });
  }
}
process.exit();
