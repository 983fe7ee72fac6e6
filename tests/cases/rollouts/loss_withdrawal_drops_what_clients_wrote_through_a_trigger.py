"""A withdrawal drops, unasked, a new column's values if clients wrote them through a database's own view.

Promise: 'if clients have written to them, the withdrawal is refused until you pass --abandon-writes' (docs/schema-
changes.md, Take a release back).

What a database's own trigger writes is a client's write, and is not computed by the app.

`--control` writes to the table itself.
"""

import sys

from harness import cluster, finish

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    c.create("acme", "field")
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN note TEXT")
    c.rows("acme/schema/2", "CREATE VIEW mine AS SELECT id, note FROM jobs")
    c.rows(
        "acme/schema/2",
        "CREATE TRIGGER edit INSTEAD OF UPDATE ON mine BEGIN UPDATE jobs SET note = new.note WHERE id = old.id; END",
    )
    c.rows(
        "acme/schema/2", f"UPDATE {'jobs' if IS_CONTROL else 'mine'} SET note = 'gate code 4711'"
    )
    done = c.cli("schema", "rollout", "field", "--withdraw")
    rows = c.rows("acme", "SELECT * FROM jobs")
    finish(
        rows == [[1, "gate code 4711"]],
        f"{(done.stdout + done.stderr).strip()[:90]} Then jobs has {rows}",
    )
