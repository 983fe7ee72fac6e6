// Runs the examples of docs/sync.md as they are written, with the package from its archive.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { closeBrowser, newPage } from "../browser.js";
import { APP, REPOSITORY } from "./packed.js";
import { ARCHIVE, SCHEMA } from "./turso-files.js";
import { workspace } from "./workspace.js";

/** @import { Workspace } from "./workspace.js" */

after(closeBrowser);

const run = promisify(execFile);
const manual = readFileSync(`${REPOSITORY}/docs/sync.md`, "utf8");
const JOBS = "SELECT title, state FROM jobs ORDER BY title";

/** @param {string} heading Gives the first block of code under it. */
function example(heading) {
  const code = /```\w+\n(.*?)```/s.exec(manual.split(`# ${heading}\n`)[1])?.[1];
  assert.ok(code, `the manual has no example under ${heading}`);
  return code;
}

/** @type {(code: string, home: Workspace) => string} */
const pointedAt = (code, home) => code.replace("http://127.0.0.1:7700/db/acme/", home.url);

/** @type {(home: Workspace, code: string) => Promise<string>} */
async function runInNode(home, code) {
  const cwd = `${APP}/${home.name}`;
  cpSync(`${APP}/package.json`, `${cwd}/package.json`);
  writeFileSync(`${cwd}/app.mjs`, pointedAt(code, home));
  const env = { ...process.env, TOKEN: home.authToken };
  return (await run(process.execPath, ["app.mjs"], { cwd, env })).stdout;
}

test("the examples for Node run one after the other", async () => {
  const home = await workspace(example("The schema"));
  const clash = `await db.execute("UPDATE jobs SET state = 'signed'");
    await fetch("${home.url}v1/execute", { method: "POST", headers: { authorization: "Bearer " + process.env.TOKEN },
      body: JSON.stringify({ stmt: { sql: "DELETE FROM jobs" } }) });`;
  const steps = [
    example("A first app"),
    clash,
    example("Rejected transactions"),
    example("Drizzle"),
  ];
  const stop = `setTimeout(() => db.close(), 200);`;
  const printed = await runInNode(home, [...steps, stop, example("Staying up to date")].join("\n"));
  assert.match(printed, /Fix the boiler.*ROW_MISSING.*signed/s);
  assert.deepEqual(await home.office(JOBS), [["Bleed the radiators", "open"]]);
});

test("the example of adopt() runs", async () => {
  const home = await workspace(SCHEMA + example("The schema"));
  const opening = example("A first app").split("await db.sync()")[0];
  const unpack = `(await import("node:child_process")).execSync("tar -xzf ${ARCHIVE} ./request-lost");`;
  const adoption = example("Moving from Turso's client").replace(
    "turso.db",
    "request-lost/local.db",
  );
  await runInNode(home, [opening, unpack, adoption].join("\n"));
  assert.deepEqual(await home.office("SELECT id FROM t"), [["n"]]);
});

test("in Chromium, an offline edit outlasts a reload and then reaches the home", async (t) => {
  const home = await workspace(example("The schema"));
  await home.office("INSERT INTO jobs(id, title) VALUES ('b', 'Boiler')");
  // A worker takes no import map, so this does a bundler's work.
  const worker = pointedAt(example("In a browser"), home)
    .replace('"@sqlite.org/sqlite-wasm"', '"/@sqlite.org/sqlite-wasm/dist/index.mjs"')
    .replace('"@tidewater/sync"', '"/@tidewater/sync/dist/index.js"')
    .replace('"@tidewater/sync/wasm"', '"/@tidewater/sync/dist/drivers/wasm.js"');
  const handler = `onmessage = ({ data: [method, ...args] }) =>
    db[method](...args).then((rows) => postMessage({ rows }), (error) => postMessage({ code: error.code }));
    postMessage({});`;
  const html = `<script>
    const worker = new Worker("/worker.js", { type: "module" });
    const next = () => new Promise((resolve, reject) => {
      worker.onmessage = ({ data }) => resolve(data);
      worker.onerror = (error) => reject(new Error(error.message));
    });
    const ready = next();
    window.call = (message) => ready.then(() => (worker.postMessage(message), next()));
  </script>`;
  const offline = `const online = fetch;
    globalThis.fetch = (url, init) => /sync\\/pu/.test(url) ? Promise.reject(new TypeError("offline")) : online(url, init);`;
  let isOffline = false;
  const server = createServer(({ url = "" }, reply) => {
    const type = url.endsWith(".wasm")
      ? "application/wasm"
      : url === "/"
        ? "text/html"
        : "text/javascript";
    const file = `${APP}/node_modules${url}`;
    const script = `const token = "${home.authToken}"; ${isOffline ? offline : ""}\n${worker}\n${handler}`;
    const known = { "/": html, "/worker.js": script }[url];
    reply
      .setHeader("content-type", type)
      .end(known ?? (existsSync(file) ? readFileSync(file) : ""));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());

  const page = await newPage();
  const call = (/** @type {string[]} */ ...message) =>
    page.evaluate(`call(${JSON.stringify(message)})`);
  const load = async (/** @type {boolean} */ offline) => {
    isOffline = offline;
    // Only one worker at a time can hold the files.
    const gone = page.workers().map((it) => it.waitForEvent("close"));
    await page.goto("about:blank");
    await Promise.all(gone);
    await page.goto(`http://127.0.0.1:${/** @type {any} */ (server.address()).port}/`);
  };
  await load(false);
  assert.deepEqual(await call("sync"), { rows: undefined });
  await load(true);
  await call("execute", "UPDATE jobs SET state = 'done'");
  assert.deepEqual(await call("sync"), { code: "NETWORK" });
  await load(false);
  assert.deepEqual(await call("execute", JOBS), { rows: [{ title: "Boiler", state: "done" }] });
  assert.deepEqual(await home.office(JOBS), [["Boiler", "open"]]);
  await call("sync");
  assert.deepEqual(await home.office(JOBS), [["Boiler", "done"]]);
});
