"""A pipelined load of 500 MB on a WebSocket, beside a transaction of the same socket."""

import subprocess
import sys

from harness import CHECKOUT, SKIPPED, cluster, finish
from stress_kit import SMALL_EDGES

APP = """
import { openWs } from "@libsql/hrana-client";
import { setTimeout as sleep } from "node:timers/promises";
const client = openWs(process.argv[1]), flags = process.argv[2], seen = {};
const note = (what, p) => p.then(() => "ok", (e) => "FAILED " + e.message).then((it) => seen[what + " " + it] = (seen[what + " " + it] ?? 0) + 1);
const [reader, loader, other] = [0, 1, 2].map(() => client.openStream());
if (!flags.includes("control")) await reader.run(process.argv[3]);
await reader.query("SELECT count(*) FROM t");
const [count, text] = flags.includes("small") ? [24000, "x"] : [500, "x".repeat(1e6)];
const all = [];
for (let n = 0; n < count; n++) {
  all.push(note("write", loader.run([flags.includes("small") ? "INSERT INTO t VALUES (length(?))" : "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) INSERT INTO t SELECT length(?) + count(*) FROM n", [text]])));
  if (n % (count / 20) == 0) {
    all.push(note("tx", reader.query("SELECT count(*) FROM t")), note("read", other.query("SELECT 1")));
    await sleep(20);
  }
}
await Promise.race([Promise.all(all), sleep(20000)]);
console.log(JSON.stringify(seen));
process.exit();
"""


def judge_load_beside(begin: str, *failures: str) -> None:
    """With --control there is no transaction. With --small the writes are tiny."""
    if not (CHECKOUT / "tests/clients/node_modules").exists():
        sys.exit(SKIPPED)
    with cluster("--lakes", 1, "--edge-threads", 2, *SMALL_EDGES) as c:
        c.create("acme")
        c.rows("acme", "CREATE TABLE t(a)")
        url = c.url.replace("http", "ws") + "/db/acme/"
        words = ["node", "--input-type=module", "-e", APP, url, str(sys.argv[1:]), begin]
        said = subprocess.check_output(words, cwd=CHECKOUT / "tests/clients", text=True, timeout=90)
        failed = [it for it in failures if it in said]
        finish(not failed, f"{failed}: {said.strip()}")
