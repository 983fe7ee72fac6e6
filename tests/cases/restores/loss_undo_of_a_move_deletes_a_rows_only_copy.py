"""Undoing a release that moved rows to another table deletes a row's only copy, if its id has been taken since.

The release moves finished jobs to an archive. A client then adds a job, and SQLite gives it the last archived
job's id. The undo can't put that job back, and lists it as left. But it deletes it from the archive all the same,
so a job that the database had before and after the release is now in neither table. With `--app`, the only sign
is a count under "Left". Version 2 harmed no data, and the undo did.

Promise: ST7, and docs/schema-changes.md: "a row whose going back would break a constraint" stays.

Cause: crates/history/src/routes/restore/undo/revert.rs judges each table alone. Restores to a moment know about
moves (crates/history/src/moves), but an undo doesn't ask.

With --control no job is added. A refusal passes.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, done INTEGER);
CREATE TABLE archive(id INTEGER PRIMARY KEY, title TEXT);"""
MOVE = "INSERT INTO archive SELECT id, title FROM jobs WHERE done; DELETE FROM jobs WHERE done;"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Survey', 0), (2, 'Fix pump', 1)")
    shop.publish(MOVE, ["acme"])
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO jobs(title, done) VALUES ('Paint', 0)")
    shop.withdraw()
    done = c.cli("db", "restore", "--app", "shop", "--undo-upgrade", 2)
    titles = c.rows("acme", "SELECT title FROM jobs UNION ALL SELECT title FROM archive")
said = done.stdout.strip().splitlines()[-1]
finish(["Fix pump"] in titles, f"the undo said {said!r}, and the two tables have {titles}")
