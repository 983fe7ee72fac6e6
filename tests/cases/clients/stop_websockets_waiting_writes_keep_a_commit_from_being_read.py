"""On a WebSocket, large writes that wait for a transaction keep its COMMIT from being read, so it is rolled back as idle."""

# L10, E2: a transaction has 5 s between requests, and this one commits after 1 s. 19 writes of 2 MB, within the client's default
# concurrency, wait for its lock. hrana/src/socket/mod.rs:is_full then stops reading the socket at 32 MiB, with the COMMIT behind them.
# The database's writers stall until the 5 s are up. The control does the same over HTTP.

import subprocess
import sys

from harness import CHECKOUT, SKIPPED, cluster, finish

APP = """
import { createClient } from "@libsql/client";
import { setTimeout as sleep } from "node:timers/promises";
const db = createClient({ url: process.argv[1] });
const tx = await db.transaction("write");
await tx.execute("INSERT INTO t VALUES (1)");
const write = () => db.execute("INSERT INTO t VALUES (length(?))", ["x".repeat(2e6)]);
const writes = Promise.allSettled(Array.from({ length: 19 }, write));
await sleep(1000);
console.log(await tx.commit().then(() => "committed", (error) => error.message));
await writes;
process.exit();
"""

if not (CHECKOUT / "tests/clients/node_modules").exists():
    sys.exit(SKIPPED)
with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(a)")
    url = c.url if "--control" in sys.argv else c.url.replace("http", "ws")
    words = ["node", "--input-type=module", "-e", APP, f"{url}/db/acme/"]
    said: str = subprocess.check_output(
        words, cwd=CHECKOUT / "tests/clients", text=True, timeout=90
    ).strip()
    finish(said == "committed", said)
