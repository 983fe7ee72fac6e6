"""An undo deletes the only copy of rows and values that its release moved out of a table or column which it dropped.

The release merges contractors into staff and mobile into phone, drops both, and zeroes costs by mistake. The undo
removes the merged rows and values, but the dropped table and column stay dropped. Nothing is listed as left, and
there is no note. Once version 1 is retired, no client can read them. It needs no later write, `--table` or
conversion, unlike the known issue.

Promise: ST7, and docs/schema-changes.md: if a moved row can't go back, "its copy stays, and is listed".

Cause: `only_copies` in crates/history/src/routes/restore/undo/mod.rs looks only at `stranded` rows, which a release
deleted. A drop deletes none, and `moves::Move` is not asked.

With --control the release drops nothing. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE staff(id INTEGER PRIMARY KEY, name TEXT, phone TEXT, mobile TEXT);
CREATE TABLE contractors(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER);"""
MERGE: str = """INSERT INTO staff(name) SELECT name FROM contractors;
UPDATE staff SET phone = mobile WHERE phone IS NULL; UPDATE jobs SET cost = 0;"""
DROP: str = "DROP TABLE contractors; ALTER TABLE staff DROP COLUMN mobile;"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write(
        "acme",
        "INSERT INTO staff VALUES (1, 'Ann', NULL, '555 01')",
        "INSERT INTO contractors VALUES (1, 'Bob')",
        "INSERT INTO jobs VALUES (1, 50)",
    )
    shop.publish(MERGE + ("" if IS_CONTROL else DROP), retire_before=2)
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "--app", "shop", "--undo-upgrade", 2, "--accept", "partly")
    assert done.returncode == 0 or "CONFLICT" in done.stdout, done
    rows: Rows = c.rows("acme", "SELECT * FROM staff")
    rows += c.rows("acme", "SELECT * FROM contractors") if IS_CONTROL else []
finish("Bob" in str(rows) and "555 01" in str(rows), f"{done.stdout.strip()} The people are {rows}")
