"""Restores that must be right, or be refused and then be right with the option that the error names."""

from __future__ import annotations

from harness import Cluster


def insist(c: Cluster, db: str, *words: object, option: str) -> str:
    """A refusal must name the option and change nothing. Returns what the last command printed."""
    command = ["db", "restore", db, *words]
    c.rows(db, "SELECT 1")
    lsn = c.manage("GET", f"databases/{db}")["lsn"]
    done = c.cli(*command)
    if done.returncode != 0:
        assert "CONFLICT" in done.stderr and f"`{option}`" in done.stderr, done.stderr
        assert c.manage("GET", f"databases/{db}")["lsn"] == lsn, "the refused restore wrote"
        done = c.cli(*command, *option.split())
    assert done.returncode == 0, done.stderr
    return done.stdout
