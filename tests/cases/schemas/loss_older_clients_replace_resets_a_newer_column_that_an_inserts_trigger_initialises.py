"""An older client's `REPLACE` overwrites what a newer client wrote to a newer column, if an insert's trigger gives that its first value from the row.

Promise: "their `UPDATE` or `REPLACE` keeps its value" (V4, schema-changes.md). A new job's `assignee` starts as its creator.

`--control` saves the row with `UPDATE`.
"""

import sys

from harness import cluster, finish

SAVE = (
    "UPDATE jobs SET title = 'Fix old pump'"
    if "--control" in sys.argv
    else "REPLACE INTO jobs VALUES (1, 'Fix old pump', 'al')"
)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, creator TEXT)")
    c.create("acme", "field")
    c.publish(
        "field",
        2,
        """ALTER TABLE jobs ADD COLUMN assignee TEXT;
CREATE TRIGGER assign AFTER INSERT ON jobs BEGIN UPDATE jobs SET assignee = new.creator WHERE id = new.id; END""",
    )
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (1, 'Fix pump', 'al')")
    c.rows("acme/schema/2", "UPDATE jobs SET assignee = 'bo'")
    c.rows("acme/schema/1", SAVE)
    [[assignee]] = c.rows("acme/schema/2", "SELECT assignee FROM jobs")
    finish(
        assignee == "bo",
        f"the job was given to 'bo', and after the older client changed its title it is with {assignee!r}",
    )
