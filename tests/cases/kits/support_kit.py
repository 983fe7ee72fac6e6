"""Small workspaces of 120 tables, and what support does with one."""

from __future__ import annotations

import urllib.request
from collections.abc import Callable

from harness import Cluster, now
from wide_kit import count_to, create_many, run_all, schema

TABLES = 120


def fill(c: Cluster) -> tuple[str, str]:
    """Gives two moments, between which every table changes. Each table has files of its own."""
    c.publish("field", 1, schema(TABLES))
    names, moments = create_many(c, "field", 3), []
    for sql in (
        count_to(20) + "REPLACE INTO t{}(id) SELECT i FROM n",
        "UPDATE t{} SET cents = 1 WHERE id < 3",
    ):
        run_all(c, [(name, "BEGIN", *map(sql.format, range(TABLES)), "COMMIT") for name in names])
        moments.append(now())
        c.lake("field", "SELECT 1", moments[-1])
        c.manage("POST", "lake/compact", {})
    return moments[0], moments[1]


def tools(c: Cluster, then: str, later: str) -> dict[str, Callable[[], None]]:
    def export() -> None:
        with urllib.request.urlopen(f"{c.url}/v1/history/w0/export?at={later}") as reply:
            assert reply.read().startswith(b"SQLite")

    def diff() -> None:
        assert len(c.manage("GET", f"history/w0/diff?from={then}&to={later}")["tables"]) == TABLES

    def restore(preview: bool) -> None:
        reply = c.manage("POST", "history/w0/restore", {"at": then, "preview": preview})
        assert len(reply["tables"]) == TABLES

    def fork() -> None:
        c.manage("POST", "history/w0/fork", {"at": later, "name": "copy", "region": c.region})

    return {
        "export": export,
        "diff": diff,
        "preview": lambda: restore(True),
        "restore": lambda: restore(False),
        "fork": fork,
    }
