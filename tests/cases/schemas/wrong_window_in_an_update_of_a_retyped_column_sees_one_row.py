"""Once a column is retyped, `UPDATE … SET place = row_number() OVER (…) FROM …` stores 1 in every row."""

# T5. schema/src/sql/writes.rs:166 moves each value for a retyped column into a subquery of its own,
# where a window has just one row. In the control the column was INTEGER from the start.

import sys

from harness import cluster, finish

CONTROL = "--control" in sys.argv
SCHEMA = f"""
CREATE TABLE sites(id INTEGER PRIMARY KEY, km REAL);
CREATE TABLE stops(site INTEGER PRIMARY KEY, place {"INTEGER" if CONTROL else "TEXT"});"""
UPDATE = """UPDATE stops SET place = row_number() OVER (ORDER BY sites.km)
FROM sites WHERE sites.id = stops.site"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    if not CONTROL:
        c.publish("field", 2, "ALTER TABLE stops ALTER COLUMN place TO place INTEGER;")
    c.rows("acme", "INSERT INTO sites VALUES (1, 30), (2, 10), (3, 20)")
    c.rows("acme", "INSERT INTO stops(site) VALUES (1), (2), (3)")
    c.rows("acme", UPDATE)
    got, want = c.rows("acme", "SELECT * FROM stops"), [[1, 3], [2, 1], [3, 2]]
    finish(got == want, f"expected SQLite's {want}, got {got}")
