"""The browser example of docs/sync.md, as it is printed, in headless Chromium's tabs on localhost."""

from __future__ import annotations

import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from harness import CHECKOUT, SKIPPED, Cluster

MODULES = CHECKOUT / "tests/clients/node_modules"
PRELUDE = r"""
import { chromium } from "playwright-core";
import { createServer } from "node:http";
import { once } from "node:events";
import { readFileSync, existsSync } from "node:fs";
const given = JSON.parse(readFileSync("given.json", "utf8"));
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
const html = `<script>
  const waiting = new Map(); let n = 0, worker;
  window.ready = new Promise(function start(resolve) {
    worker = new Worker("/worker.js", { type: "module" });
    worker.onmessage = ({ data }) => (data.id ? waiting.get(data.id)(data) : resolve("open"));
    // With ?wait, a tab that finds the file taken starts its worker again.
    worker.onerror = (error) => (location.search == "?wait" ? (worker.terminate(), start(resolve)) : resolve("failed: " + error.message));
  });
  window.run = (code) => new Promise((resolve) => { waiting.set(++n, resolve); worker.postMessage({ id: n, code }); });
</script>`;
const server = createServer(({ url }, reply) => {
  const path = url.split("?")[0];
  const type = path.endsWith(".wasm") ? "application/wasm" : /\.m?js$/.test(path) ? "text/javascript" : "text/html";
  const body = { "/": html, "/other": "<p>another page", "/worker.js": given.worker }[path];
  reply.setHeader("content-type", type).end(body ?? (existsSync("." + path) ? readFileSync("." + path) : ""));
});
await once(server.listen(0, "127.0.0.1"), "listening");
const site = `http://127.0.0.1:${server.address().port}/`;
const launch = (more = []) => chromium.launchPersistentContext("profile", { executablePath: given.chromium, args: [
  "--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic", "--no-first-run",
  "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", ...more] });
let browser = await launch();
/** "open", or why the worker could not open the file. */
const opened = (page) => page.evaluate("ready");
const load = async (page) => (await page.goto(site), opened(page));
/** Evaluates an expression in the worker, where `db` is the synced database. */
const run = async (page, code) => {
  const { value, error } = await page.evaluate((code) => run(code), code);
  return error ? { error } : value;
};
const result = await (async () => { SCENARIO })().finally(() => browser.close());
console.log(JSON.stringify(result));
process.exit(0);
"""
HANDLER = """
onmessage = ({ data: { id, code } }) => (async () => eval(code))().then(
  (value) => postMessage({ id, value }), (error) => postMessage({ id, error: `${error.code ?? error.name}: ${error.message}` }));
postMessage({});
"""


def in_chromium(c: Cluster, path: str, scenario: str, **given: Any) -> Any:
    """Runs a scenario in JavaScript, and gives what it returns. The cluster needs `--auth`."""
    if not shutil.which("chromium") or not (MODULES / "playwright-core").exists():
        print("this needs chromium and `tests/clients/install js`")
        sys.exit(SKIPPED)
    manual = (CHECKOUT / "docs/sync.md").read_text().split("### In a browser")[1]
    example = re.findall(r"```js\n(.*?)```", manual, re.S)[0]
    for old, new in [
        ('"@sqlite.org/sqlite-wasm"', '"/node_modules/@sqlite.org/sqlite-wasm/dist/index.mjs"'),
        ('"@tidewater/sync"', '"/dist/index.js"'),
        ('"@tidewater/sync/wasm"', '"/dist/drivers/wasm.js"'),
        ("http://127.0.0.1:7700/db/acme/schema/1/", f"{c.url}/db/{path}/"),
    ]:
        example = example.replace(old, new)
    token = c.manage("POST", "tokens", {"db": path.split("/")[0]})["token"]
    worker = f"const token = {json.dumps(token)};\n{example}\n{HANDLER}"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        folder, source = Path(scratch), CHECKOUT / "clients/sync"
        shutil.copytree(source / "src", folder / "src")
        for name in "package.json", "tsconfig.json":
            shutil.copy(source / name, folder)
        (folder / "node_modules").symlink_to(MODULES.resolve())
        subprocess.run([MODULES / ".bin/tsc"], cwd=folder, check=True)
        given |= {
            "worker": worker,
            "chromium": shutil.which("chromium"),
            "url": c.url,
            "token": token,
        }
        (folder / "given.json").write_text(json.dumps(given))
        (folder / "scenario.js").write_text(PRELUDE.replace("SCENARIO", scenario))
        done = subprocess.run(
            ["node", "scenario.js"],
            cwd=folder,
            stdout=subprocess.PIPE,
            text=True,
            check=True,
            timeout=600,
        )
        return json.loads(done.stdout.splitlines()[-1])
