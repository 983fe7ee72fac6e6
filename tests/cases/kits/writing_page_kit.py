"""A page in headless Chromium that writes with the stock `@libsql/client/web`, and never repeats a call."""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from harness import CHECKOUT, SKIPPED
from operator_kit import Site

MODULES = CHECKOUT / "tests/clients/node_modules"
SCRIPT = """
import { chromium } from "playwright-core";
import { createServer } from "node:http";
import { once } from "node:events";
const [executablePath, url, authToken, ...more] = process.argv.slice(2);
const server = createServer((_, reply) => reply.setHeader("content-type", "text/html").end("<p>"));
await once(server.listen(0, "127.0.0.1"), "listening");
const browser = await chromium.launch({ executablePath, args: ["--disable-background-networking", "--disable-component-update",
  "--disable-sync", "--disable-quic", "--no-first-run", "--no-proxy-server", "--ignore-certificate-errors",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", ...more] });
const page = await browser.newPage();
await page.goto(`http://127.0.0.1:${server.address().port}/`);
await page.addScriptTag({ path: "bundle.js" });
const outcomes = page.evaluate(async (options) => {
  const [db, outcomes] = [createClient(options), {}];
  let next = 0;
  await Promise.all(Array.from({ length: 20 }, async () => {
    while (!window.isOver) {
      const note = `order ${next++}`;
      outcomes[note] = await db.execute({ sql: "INSERT INTO jobs(note) VALUES (?)", args: [note] }).then(
        () => "ok", (error) => new Promise((wake) => setTimeout(wake, 100, error.message)));
    }
  }));
  return outcomes;
}, { url, authToken });
console.log("writing");
await once(process.stdin.resume(), "end");
await page.evaluate("window.isOver = true");
const text = JSON.stringify(await outcomes);
await browser.close();
process.stdout.write(text, () => process.exit(0));
"""


def doubled(s: Site) -> list[str]:
    return [
        note for (note,) in s.rows("acme", "SELECT note FROM jobs GROUP BY 1 HAVING count(*) > 1")
    ]


@contextmanager
def writing_page(s: Site, port: int) -> Iterator[dict[str, str]]:
    """Each call inserts a new note. After the block, the result has what the page was told of each."""
    if not shutil.which("chromium") or not (MODULES / "playwright-core").exists():
        print("this needs chromium and `tests/clients/install js`")
        sys.exit(SKIPPED)
    folder = s.folder / "page"
    folder.mkdir()
    (folder / "node_modules").symlink_to(MODULES.resolve())
    (folder / "entry.js").write_text(
        'import { createClient } from "@libsql/client/web"; globalThis.createClient = createClient;'
    )
    subprocess.run(
        [
            MODULES / ".bin/esbuild",
            "entry.js",
            "--bundle",
            "--outfile=bundle.js",
            "--log-level=error",
        ],
        cwd=folder,
        check=True,
    )
    (folder / "run.mjs").write_text(SCRIPT)
    token = s.manage("POST", "tokens", {"db": "acme"})["token"]
    log = [f"--log-net-log={os.environ['NET_LOG']}"] if "NET_LOG" in os.environ else []
    words = [
        "node",
        "run.mjs",
        str(shutil.which("chromium")),
        f"https://127.0.0.1:{port}/db/acme/",
        token,
        *log,
    ]
    process = subprocess.Popen(
        words, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    outcomes: dict[str, str] = {}
    try:
        assert process.stdout and process.stdout.readline() == "writing\n"
        yield outcomes
    finally:
        outcomes |= json.loads(process.communicate(timeout=90)[0])
