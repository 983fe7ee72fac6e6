"""A whole copy that a failed Alembic run left behind lets a later DROP TABLE orphan its children.

Promise: T5, with foreign keys on. SQLite refuses to drop a parent that still has children.

A transaction that fills the copy and drops the table must not commit without the rename either.
With --control, the copy is dropped first.
"""

from edge_kit import Stream, attempt
from harness import Failure, cluster, finish
from homes_kit import IS_CONTROL

with cluster("--lakes", 1) as c:
    c.create("acme")
    Stream(c, "acme").must(
        "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT)",
        "CREATE TABLE visits (job REFERENCES jobs ON DELETE RESTRICT)",
        "INSERT INTO jobs VALUES (1, 'Pump')",
        "INSERT INTO visits VALUES (1)",
        "CREATE TABLE _alembic_tmp_jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL)",
        "INSERT INTO _alembic_tmp_jobs SELECT * FROM jobs",
    )
    if IS_CONTROL:
        c.rows("acme", "DROP TABLE _alembic_tmp_jobs")
    drop = attempt(c, "acme", "DROP TABLE jobs")
    if not IS_CONTROL:
        fill = ["DELETE FROM _alembic_tmp_jobs", "INSERT INTO _alembic_tmp_jobs SELECT * FROM jobs"]
        stream = Stream(c, "acme")
        stream.must("BEGIN", *fill, "DROP TABLE jobs")
        try:
            stream.must("COMMIT")
        except Failure as failure:
            assert "rename _alembic_tmp_jobs to jobs" in failure.message, failure
        assert c.rows("acme", "SELECT title FROM jobs") == [["Pump"]]
    orphans = c.rows("acme", "PRAGMA foreign_key_check")

finish(not orphans, f"the drop gave {drop}, and left the orphans {orphans}")
