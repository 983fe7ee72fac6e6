"""At a past moment, one 502 still silently undoes the serverless driver's pragmas, and LIKE then finds other rows."""

# T5; apps.md: "The driver's pragmas outlast such errors in the same way." gateway/src/database/http.rs:114 steers no
# client whose URL names a moment. The control reads the home.

import os
import subprocess
import sys
from pathlib import Path

import harness
from harness import SKIPPED, cluster, finish, now

FOLDER = Path(os.environ.get("NODE_CLIENTS", Path(harness.__file__).parents[1] / "clients"))
APP = """
import { connect } from "@tursodatabase/serverless";
import http from "node:http";
import { once } from "node:events";
let fails = false;
const proxy = http.createServer((asked, reply) => {
  if (fails) return reply.writeHead(502).end();
  const options = { method: asked.method, headers: asked.headers };
  asked.pipe(http.request(process.argv[1] + asked.url, options, (it) => it.pipe(reply.writeHead(it.statusCode, it.headers))));
}).listen(0, "127.0.0.1");
await once(proxy, "listening");
const db = connect({ url: `http://127.0.0.1:${proxy.address().port}/db/${process.argv[2]}/` });
const count = () => db.get("SELECT count(*) AS n FROM t WHERE a LIKE 'x'").then((it) => it.n, () => "error");
await db.exec("PRAGMA case_sensitive_like = ON");
const got = [];
for (fails of [false, true, false]) got.push(await count());
console.log(got.join());
process.exit(0);
"""
if not (FOLDER / "node_modules/@tursodatabase/serverless").exists():
    sys.exit(SKIPPED)

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t AS SELECT 'x' AS a UNION SELECT 'X'")
    path = "acme" if "--control" in sys.argv else f"acme/at/{now()}"
    c.rows(path, "SELECT 1")
    words = ["node", "--input-type=module", "-e", APP, c.url, path]
    said = subprocess.run(words, cwd=FOLDER, capture_output=True, text=True, timeout=40)
    finish(
        said.stdout.strip() == "1,error,1", f"expected 1,error,1, got {said.stdout}{said.stderr}"
    )
