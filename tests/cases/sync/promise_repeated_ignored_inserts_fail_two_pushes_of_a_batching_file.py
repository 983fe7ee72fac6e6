"""With `pushOperationsThreshold`, repeating an ignored insert fails two pushes.

Y1: docs/live.md allows this CONFLICT only after a push that was given up. The third push succeeds, and nothing is lost.
It is so with a plain, a partial or an expression's unique index.
Cause: the notes of those clashes make equal batches, which `Trail::find_start` can't tell from a repeat.

With --control, the client has no threshold.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

if not CONTROL:
    live_kit.IN_NODE = live_kit.IN_NODE.replace(
        "{ path, url }", "{ path, url, pushOperationsThreshold: 20 }"
    )

with cluster() as c:
    c.publish(
        "app",
        1,
        "CREATE TABLE t(id INTEGER PRIMARY KEY, e, n); CREATE UNIQUE INDEX i ON t(lower(e))",
    )
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO t VALUES (1, 'a', 0)")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    for _ in range(60):
        phone.sql("INSERT OR IGNORE INTO t(e) VALUES ('a')")
    phone.sql("UPDATE t SET n = 9")
    refusals: list[str] = [phone.refusal("push")[-50:] for _ in range(3)]
    finish(not any(refusals), f"three pushes gave {refusals}")
