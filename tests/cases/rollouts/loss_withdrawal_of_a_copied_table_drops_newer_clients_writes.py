"""Withdrawing a release that copied a table and dropped it loses all that newer clients wrote to the copy.

The original comes back as it was at the release. Neither publishing nor the withdrawal says so.

Refusing the withdrawal passes too, and so does listing the database as failed.
With --control the table is renamed by ALTER TABLE.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import is_refusal

COPY = """CREATE TABLE tasks(id INTEGER PRIMARY KEY, title TEXT, urgent INT);
INSERT INTO tasks(id, title) SELECT id, title FROM jobs;
DROP TABLE jobs;"""
RENAME = "ALTER TABLE jobs RENAME TO tasks; ALTER TABLE tasks ADD urgent INT;"
WRITTEN = [["Pump service"], ["Valve"]]

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Pump')")
    shop.publish(RENAME if IS_CONTROL else COPY, ["acme"], abandon_writes=["jobs"])
    assert shop.upgrades("acme")
    shop.write(
        "acme/schema/2",
        "UPDATE tasks SET title = 'Pump service' WHERE id = 1",
        "INSERT INTO tasks VALUES (2, 'Valve', 1)",
    )

    try:
        shop.withdraw()
    except Failure as failure:
        is_named = any(name in failure.message for name in ["jobs", "tasks"])
        is_kept = c.rows("acme/schema/2", "SELECT title FROM tasks ORDER BY id") == WRITTEN
        is_safe = is_refusal(failure) and is_named and is_kept
        finish(is_safe and not IS_CONTROL, f"the withdrawal got {failure}")
    if not shop.upgrades("acme"):
        finish(not IS_CONTROL, "acme is listed as failed")
    jobs = c.rows("acme", "SELECT title FROM jobs ORDER BY id")
finish(jobs == WRITTEN, f"version 2 wrote {WRITTEN}, and the withdrawal left {jobs}")
