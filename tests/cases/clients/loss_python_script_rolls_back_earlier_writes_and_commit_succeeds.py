"""A Python script that fails before its COMMIT rolls back the connection's earlier writes, and commit() then succeeds."""

# P1, T2, T5; apps.md: "All its later statements then fail, until you send ROLLBACK or are told that its COMMIT failed".
# The INSERT opens a transaction. The script's first statement fails, and the client closes its stream
# since the script ends with COMMIT. That rolls the INSERT back. hrana/src/http.rs:end_with_stream then rewrites get_autocommit to
# true, so the next INSERT begins afresh, and commit() commits only that half. This is not the known hiding of a script's errors:
# the row that is lost is no part of the script, and it is lost with a cursor's script too, whose error the app sees.
# The same client on a file keeps both rows. A failure of a later statement or of commit() passes. The control's script has no
# COMMIT.

import sys
from contextlib import suppress
from typing import Any

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")
SCRIPT = "ALTER TABLE entries ADD COLUMN side;"  # it has that column already
if "--control" not in sys.argv:
    SCRIPT = f"{SCRIPT} COMMIT;"


def committed(db: Any, by_cursor: bool) -> list[str] | None:
    """The entries after a commit() that succeeded."""
    db.execute("CREATE TABLE entries(side)")
    db.execute("INSERT INTO entries VALUES ('debit')")
    with suppress(ValueError):
        (db.cursor() if by_cursor else db).executescript(SCRIPT)
    try:
        db.execute("INSERT INTO entries VALUES ('credit')")
        db.commit()
    except ValueError:
        return None
    return [side for (side,) in db.execute("SELECT side FROM entries").fetchall()]


with cluster("--lakes", 1) as c:
    results: list[list[str] | None] = []
    for name, by_cursor in (("acme", False), ("bolt", True)):
        assert committed(libsql.connect(":memory:"), by_cursor) == ["debit", "credit"]
        c.create(name)
        allow_pythons_libsql(c, name)
        results.append(committed(libsql.connect(f"{c.url}/db/{name}/"), by_cursor))
    finish(
        all(it in (None, ["debit", "credit"]) for it in results),
        f"commit() kept {results[0]} after a connection's script, and {results[1]} after a cursor's",
    )
