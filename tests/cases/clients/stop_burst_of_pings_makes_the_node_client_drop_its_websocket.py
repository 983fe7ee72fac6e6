"""Many `PRAGMA foreign_keys = ON` or lone BEGINs at once end the WebSocket of @libsql/client, with all its writes in flight."""

# T5, E1. gateway/src/database/websocket/mod.rs:208 sends a ping for each such statement, even one that only reads the pragma
# or turns it on. Node's `ws` terminates a connection that has over 60 pongs pending. The client's `concurrency`
# must be raised from its 20. Writes that were applied then fail with code 1006. The control sends SELECT 1.

import os
import subprocess
import sys
from pathlib import Path

import harness
from harness import SKIPPED, cluster, finish

FOLDER = Path(os.environ.get("NODE_CLIENTS", Path(harness.__file__).parents[1] / "clients"))
APP = """
import { createClient } from "@libsql/client";
const db = createClient({ url: process.argv[1], concurrency: 500 });
await db.execute("SELECT 1");
const calls = Array.from({ length: 500 }, (_, i) => db.execute(i % 2 ? process.argv[2] : "INSERT INTO t VALUES (1)"));
const failed = (await Promise.allSettled(calls)).filter((it, i) => i % 2 == 0 && it.reason);
console.log(failed.length, failed[0]?.reason.message ?? "");
process.exit(0);
"""
if not (FOLDER / "node_modules/@libsql/client").exists():
    sys.exit(SKIPPED)

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(a)")
    other = "SELECT 1" if "--control" in sys.argv else "PRAGMA foreign_keys = ON"
    words = [
        "node",
        "--input-type=module",
        "-e",
        APP,
        f"{c.url.replace('http', 'ws')}/db/acme/",
        other,
    ]
    for _ in range(3):
        c.rows("acme", "DELETE FROM t")
        said = subprocess.run(
            words, cwd=FOLDER, capture_output=True, text=True, timeout=40, check=True
        ).stdout.strip()
        if said != "0":
            finish(
                False,
                f"of 250 inserts, {c.rows('acme', 'SELECT count(*) FROM t')[0][0]} were applied, and these failed: {said}",
            )
    finish(True, "no insert failed")
