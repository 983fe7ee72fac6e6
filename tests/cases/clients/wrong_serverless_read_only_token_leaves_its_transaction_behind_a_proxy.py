"""With a read-only token behind a proxy, one 502 silently ends the serverless driver's transaction, which then sees two states."""

# T3; apps.md: "After such an error its statements fail with CONFLICT", and where the host is in no node's `url`, the server
# "tries that with a redirect before a BEGIN". gateway/src/database/http.rs:89 (may_write) leaves that redirect out for a
# read-only token, so its URL is never sure, and steer() gives no mark. The control's token may write.

import os
import subprocess
import sys
from pathlib import Path

import harness
from harness import SKIPPED, cluster, finish

FOLDER = Path(os.environ.get("NODE_CLIENTS", Path(harness.__file__).parents[1] / "clients"))
APP = """
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@libsql/client";
import http from "node:http";
import { once } from "node:events";
const [origin, token, admin] = process.argv.slice(1);
let fails = false;
const proxy = http.createServer((asked, reply) => {
  if (fails) return (fails = false), reply.writeHead(502).end();
  const options = { method: asked.method, headers: { ...asked.headers, "x-forwarded-prefix": "/sql" } };
  asked.pipe(http.request(origin + asked.url.slice(4), options, (it) => it.pipe(reply.writeHead(it.statusCode, it.headers))));
}).listen(0, "127.0.0.1");
await once(proxy, "listening");
const db = connect({ url: `http://127.0.0.1:${proxy.address().port}/sql/db/bank/`, authToken: token });
const other = createClient({ url: `${origin}/db/bank/`, authToken: admin });
const once_ = (id) => db.get("SELECT balance FROM accounts WHERE id = ?", [id]);
const balance = async (id) => (await once_(id).catch(() => once_(id))).balance;
await db.exec("BEGIN TRANSACTION READONLY");
const first = await balance(1);
await other.execute("UPDATE accounts SET balance = balance + iif(id = 1, -30, 30)");
fails = true;
console.log(await balance(2).then((second) => `total ${first + second}`, (error) => error.code));
process.exit(0);
"""
if not (FOLDER / "node_modules/@tursodatabase/serverless").exists():
    sys.exit(SKIPPED)

with cluster("--lakes", 1, "--auth") as c:
    c.create("bank")
    c.rows("bank", "CREATE TABLE accounts AS SELECT 1 AS id, 50 AS balance UNION SELECT 2, 50")
    token = c.manage("POST", "tokens", {"db": "bank", "read_only": "--control" not in sys.argv})
    words = ["node", "--input-type=module", "-e", APP, c.url, token["token"], str(c.token)]
    said = subprocess.run(words, cwd=FOLDER, capture_output=True, text=True, timeout=40)
    got = said.stdout.strip()
    finish(
        got in ("total 100", "CONFLICT"), f"expected total 100 or CONFLICT, got {got}{said.stderr}"
    )
