// One app server for `tidewater bench --package`, which sends each request through the real package.
//
// Its arguments are the edges' URLs. It reads a request from each line of its input, and writes its id, a
// status and a body on a line of its output. Values are in Hrana's JSON, which the benchmark already reads.

import { createInterface } from "node:readline";
import { createFetch, createOwnClient } from "./packed.js";

/** @typedef {{type: string, value?: any}} Cell */
/** @typedef {[id: number, path: string, statements: [string, Cell[]][]]} Request */

const edges = process.argv.slice(2);
// In a benchmark, a failure must show.
const fetch = createFetch({ edges, retryFor: 0 });
/** @type {Map<string, ReturnType<typeof createOwnClient>>} */
const clients = new Map();

/** @param {string} path */
function clientOf(path) {
  const [url, authToken] = [edges[0] + path, process.env.TIDEWATER_TOKEN];
  const client =
    clients.get(path) ??
    createOwnClient({ url, authToken, fetch, intMode: "bigint", concurrency: 0 });
  clients.set(path, client);
  return client;
}

/** @param {Cell} cell */
const fromCell = ({ type, value = null }) => (type === "integer" ? BigInt(value) : value);

/** @param {unknown} value */
function toCell(value) {
  if (typeof value === "bigint") return { type: "integer", value: String(value) };
  if (value === null) return { type: "null" };
  return { type: typeof value === "number" ? "float" : "text", value };
}

/** @param {Request} request */
async function answer([id, path, statements]) {
  const all = statements.map(([sql, cells]) => ({ sql, args: cells.map(fromCell) }));
  try {
    const client = clientOf(path);
    const sets = all.length > 1 ? await client.batch(all, "write") : [await client.execute(all[0])];
    const results = sets.map(({ rows, rowsAffected }) => {
      const cells = rows.map((row) => Array.from(row, toCell));
      const result = { rows: cells, affected_row_count: rowsAffected };
      return { type: "ok", response: { type: "execute", result } };
    });
    return `${id} 200 ${JSON.stringify({ baton: null, results })}\n`;
  } catch (error) {
    return `${id} 502 ${JSON.stringify(String(error))}\n`;
  }
}

process.stdout.write("ready\n");
createInterface({ input: process.stdin })
  .on("line", async (line) => process.stdout.write(await answer(JSON.parse(line))))
  .on("close", () => process.exit());
