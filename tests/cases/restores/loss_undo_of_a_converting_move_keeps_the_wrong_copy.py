"""Undoing a move that converts its rows kept another row's copy, and deleted the stranded row's only one.

Promise: ST7, and docs/schema-changes.md: if a moved row can't go back, "its copy stays, and is listed".
Cause: `pair_columns` paired the old ids with the archive's new ones, though the copy was sorted.
With --control no job is added. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE archive(id INTEGER PRIMARY KEY, body TEXT);"""
COPY: str = "INSERT INTO archive(body) SELECT json_object('title', title) FROM jobs ORDER BY title"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Valve'), (2, 'Pump')")
    shop.publish(f"{COPY}; DELETE FROM jobs;")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO jobs(title) VALUES ('Paint')")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", "SELECT title FROM jobs UNION ALL SELECT body FROM archive")
finish("Valve" in str(rows), f"the job Valve is in neither table: {rows}")
