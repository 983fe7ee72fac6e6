// The manual's live board, in a page of another origin, with the browser's own EventSource.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { createClient } from "@libsql/client";
import { closeBrowser, newPage, workspaceOf } from "./browser.js";
import { manage, regions } from "./cluster.js";

after(closeBrowser);

const { TIDEWATER: program = "", TIDEWATER_DIR: dir = "" } = process.env;
const manual = readFileSync(new URL("../../../docs/live.md", import.meta.url), "utf8");
const example = /```js\n(.*?)```/s.exec(manual)?.[1];

/** @type {(t: import("node:test").TestContext, script: string) => Promise<string>} */
async function serve(t, script) {
  const server = createServer((_, reply) => {
    reply.setHeader("content-type", "text/html").end(`<p></p><script>${script}</script>`);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${/** @type {any} */ (server.address()).port}/`;
}

test("the live board follows writes, a kill, a move and a rename, until its token is revoked", async (t) => {
  const db = await workspaceOf("CREATE TABLE jobs (id INTEGER PRIMARY KEY, state TEXT)");
  const writer = createClient({ ...db, url: `${db.url}schema/1/` });
  await writer.execute("INSERT INTO jobs VALUES (1, 'open'), (2, 'open')");
  const { token, id } = await manage("POST", "/v1/tokens", { db: db.name, read_only: true });
  const far = (await regions())[1];
  /** @type {{name: string, region: string, url: string, pid: number}[]} */
  const nodes = JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8")).nodes;
  const edge = nodes.filter((node) => node.region === far)[2];

  const page = await newPage();
  const draw = `(jobs) => document.querySelector("p").textContent = [...jobs].join(" ")`;
  const start = `liveBoard("${edge.url}/db/${db.name}/schema/1/", "${token}", ${draw})`;
  await page.goto(await serve(t, `${example}\n${start}`));
  const shows = (/** @type {string} */ text) => page.getByText(text, { exact: true }).waitFor();
  await shows("1,open 2,open");
  let loads = 0;
  page.on("load", () => loads++);

  // It has had no event yet, and still resumes from where it began.
  process.kill(edge.pid, "SIGKILL");
  await writer.execute("UPDATE jobs SET state = 'done' WHERE id = 1");
  await page.waitForEvent("requestfailed");
  execFileSync(program, ["dev", "start", edge.name, "--dir", dir]);
  await shows("1,done 2,open");

  await writer.batch(["DELETE FROM jobs WHERE id = 2", "INSERT INTO jobs VALUES (3, 'new')"]);
  await shows("1,done 3,new");
  await manage("POST", `/v1/databases/${db.name}/move`, { region: far });
  await db.publish("ALTER TABLE jobs RENAME COLUMN state TO stage");
  await db.client.execute("UPDATE jobs SET stage = 'late' WHERE id = 3");
  await shows("1,done 3,late");
  assert.equal(loads, 0);

  await Promise.all([page.waitForEvent("load"), manage("POST", "/v1/tokens/revoke", { id })]);
  await page.close();
});
