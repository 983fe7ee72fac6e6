"""An older client's `REPLACE` deletes all of a row's children in a newer table, even those that clients added or edited, if an insert's trigger seeds some by a query.

Promise: the row keeps its children in newer tables (V4). Here a newer client inserted one step and ticked another. A checklist that is copied from a template is plain use.

`--control` saves the row with `UPDATE`.
"""

import sys

from harness import cluster, finish

SAVE = (
    "UPDATE jobs SET title = 'Fix old pump'"
    if "--control" in sys.argv
    else "REPLACE INTO jobs VALUES (1, 'pump', 'Fix old pump')"
)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, kind TEXT, title TEXT)")
    c.create("acme", "field")
    c.publish(
        "field",
        2,
        """CREATE TABLE templates(kind TEXT, step TEXT); INSERT INTO templates VALUES ('pump', 'Drain');
CREATE TABLE steps(id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs ON DELETE CASCADE, step TEXT, done INTEGER DEFAULT 0);
CREATE TRIGGER checklist AFTER INSERT ON jobs
BEGIN INSERT INTO steps(job, step) SELECT new.id, step FROM templates WHERE kind = new.kind; END""",
    )
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES (1, 'pump', 'Fix pump')")
    c.rows("acme/schema/2", "UPDATE steps SET done = 1")
    c.rows("acme/schema/2", "INSERT INTO steps(job, step) VALUES (1, 'Call the owner')")
    c.rows("acme/schema/1", SAVE)
    steps = c.rows("acme/schema/2", "SELECT step, done FROM steps ORDER BY id")
    finish(
        steps == [["Drain", 1], ["Call the owner", 0]],
        f"after the older client changed the title, the steps are {steps}",
    )
