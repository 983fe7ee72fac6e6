"""An own view of a dropped column fails the release that renames a full-text table, and strands the database."""

# docs/schema-changes.md: "A view or trigger that reads a dropped column then fails", and not the upgrade. The causes
# of failure that it lists don't include this one. A virtual table is renamed by SQLite's own ALTER TABLE, which
# checks every view and trigger. Such a release must retire all older versions, so no client can be served until an
# operator mends the database. The error names `__hidden__t1_c3`. In the control, the renamed table is an ordinary one.

import sys

from edge_kit import attempt
from harness import cluster, finish

with cluster("--lakes", 1) as c:
    notes = (
        "TABLE notes(body)" if "--control" in sys.argv else "VIRTUAL TABLE notes USING fts5(body)"
    )
    c.publish("app", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, cost); CREATE {notes}")
    c.create("acme", "app")
    c.rows("acme", "CREATE VIEW my_report AS SELECT cost FROM jobs")
    c.publish("app", 2, "ALTER TABLE jobs DROP COLUMN cost")
    c.manage(
        "PUT",
        "apps/app/versions/3",
        {"sql": "ALTER TABLE notes RENAME TO search", "retire_before": 3},
    )
    got = attempt(c, "acme/schema/3", "SELECT count(*) FROM jobs")
    finish(got == [[0]], f"a client of the only live version got {got!r}")
