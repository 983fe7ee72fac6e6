"""A whole copy that a failed Alembic run left behind lets a later DROP TABLE orphan its children.

Promise: T5, with foreign keys on. SQLite refuses to drop a parent that still has children.

Cause: `drops_to_rebuild` in crates/engine/src/runner/references.rs takes a copy with all of the table's
keys for a rebuild, which sends the same statements up to the drop. With --control, the copy is dropped first.
"""

from edge_kit import Stream, attempt
from harness import cluster, finish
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
    orphans = c.rows("acme", "PRAGMA foreign_key_check")

finish(not orphans, f"the drop gave {drop}, and left the orphans {orphans}")
