"""An empty table that a failed Alembic run left behind lets a later DROP TABLE orphan its children.

Promise: T5, with foreign keys on. SQLite and 0.4.0 refuse to drop a parent that still has children,
so its rows stay. Now the drop is confirmed, and the rows are in no table. docs/apps.md says only
that the children are left alone, and not that the refusal is lost.

Cause: `drops_to_rebuild` (engine/src/runner/references.rs, 613d607f) asks only whether
`_alembic_tmp_NAME` exists, and not whether it has the rows. Alembic leaves that table behind, empty,
when its copy fails outside a transaction. With --control, the leftover is dropped first.
"""

from edge_kit import Stream, attempt
from harness import cluster, finish
from homes_kit import IS_CONTROL

with cluster("--lakes", 1) as c:
    c.create("acme")
    Stream(c, "acme").must(
        "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT)",
        "CREATE TABLE visits (job REFERENCES jobs ON DELETE RESTRICT)",
        "INSERT INTO jobs VALUES (1, NULL)",
        "INSERT INTO visits VALUES (1)",
        "CREATE TABLE _alembic_tmp_jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL)",
    )
    assert "NOT NULL" in attempt(c, "acme", "INSERT INTO _alembic_tmp_jobs SELECT * FROM jobs")
    if IS_CONTROL:
        c.rows("acme", "DROP TABLE _alembic_tmp_jobs")
    drop = attempt(c, "acme", "DROP TABLE jobs")
    orphans = c.rows("acme", "PRAGMA foreign_key_check")

finish(not orphans, f"the drop gave {drop}, and left the orphans {orphans}")
