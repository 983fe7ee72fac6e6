"""Beside a dead member, an edge keeps over 256 MiB of log, or needs too much disk (CU2, L8)."""

from pathlib import Path

from harness import cluster, finish, until
from nodes import find, kill, leader

BUFFER, SEGMENT = 128, 16


def mib(folder: str, pattern: str) -> int:
    try:
        return sum(file.stat().st_blocks for file in Path(folder).rglob(pattern)) >> 11
    except FileNotFoundError:
        return mib(folder, pattern)


with cluster("--buffer", f"{BUFFER}MiB", "--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body)")
    home = leader(c, "acme")
    kill([next(node for node in reversed(find(c, "edge")) if node["name"] != home["name"])])
    peak = 0
    for _ in range(75):
        c.rows("acme", "REPLACE INTO jobs VALUES (1, randomblob(4000000))", patience=60)
        peak = max(peak, mib(home["dir"], "*"))
    # Whole segments go, and only once a checkpoint covers them, which takes minutes when idle.
    is_bounded = until(lambda: mib(home["dir"], "*.log") <= 256 + 2 * SEGMENT, 420)
    finish(
        is_bounded and peak < BUFFER + 15 + 1430,
        f"{mib(home['dir'], '*.log')} MiB of log are left. The disk's peak was {peak} MiB",
    )
