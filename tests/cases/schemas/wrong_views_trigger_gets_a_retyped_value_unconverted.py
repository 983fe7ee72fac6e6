"""A view's INSTEAD OF trigger gets a retyped column's new value unconverted, and stores it so."""

# T5, V6. A retyped column has no affinity in storage, and nor has a view's column that repeats it.
# schema/src/lens/entries.rs:23 converts assignments only for tables, so an UPDATE of the view hands
# its trigger the value as bound. In the control the column was INTEGER from the start.

import sys

from harness import cluster, finish

CONTROL = "--control" in sys.argv
SCHEMA = f"""
CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost {"INTEGER" if CONTROL else "TEXT"});
CREATE TABLE reviews(job, cost);
CREATE VIEW open_jobs AS SELECT id, cost FROM jobs;
CREATE TRIGGER edit INSTEAD OF UPDATE ON open_jobs BEGIN
  UPDATE jobs SET cost = new.cost WHERE id = old.id;
  INSERT INTO reviews VALUES (old.id, new.cost);
END;"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    if not CONTROL:
        c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5)")
    c.rows("acme", "UPDATE open_jobs SET cost = '9' WHERE id = 1")
    got = c.rows("acme", "SELECT * FROM reviews")
    finish(got == [[1, 9]], f"expected the trigger to record [[1, 9]], got {got}")
