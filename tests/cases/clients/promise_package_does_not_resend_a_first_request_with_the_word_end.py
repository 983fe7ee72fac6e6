"""@tidewater/fetch doesn't resend a transaction's first request if that is a batch, and an argument has the word "end"."""

# CL1; apps.md: "the first request of an interactive transaction" is sent again "after a lost reply". clients/node/src/kind.js:onlyBegins
# searches the whole body for COMMIT, END or ROLLBACK, so users' text and every CASE ... END count. The control's text lacks the word.

import subprocess
import sys

from harness import CHECKOUT, SKIPPED, cluster, finish

APP = """
import { createClient } from "@libsql/client";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { createFetch } from "../../clients/node/src/index.js";
const [edge, note] = process.argv.slice(1);
let requests = 0;
const proxy = createServer(async (request, response) => {
  const body = await text(request);
  const reply = await fetch(edge + request.url, { method: "POST", body });
  if (body.includes("BEGIN") && requests++ === 0) request.socket.destroy();
  else response.writeHead(reply.status).end(await reply.text());
}).listen(0, "127.0.0.1");
await once(proxy, "listening");
const url = `http://127.0.0.1:${proxy.address().port}/db/acme/`;
const tx = await createClient({ url, fetch: createFetch() }).transaction("write");
const insert = { sql: "INSERT INTO t VALUES (?)", args: [note] };
const done = tx.batch([insert, insert]).then(() => tx.commit());
console.log(await done.then(() => "committed", (error) => error.message));
process.exit();
"""

if not (CHECKOUT / "tests/clients/node_modules").exists():
    sys.exit(SKIPPED)
with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(a)")
    note = "call at the " + ("start" if "--control" in sys.argv else "end") + " of May"
    words = ["node", "--input-type=module", "-e", APP, c.url, note]
    said: str = subprocess.check_output(
        words, cwd=CHECKOUT / "tests/clients", text=True, timeout=90
    ).strip()
    finish(said == "committed", said)
