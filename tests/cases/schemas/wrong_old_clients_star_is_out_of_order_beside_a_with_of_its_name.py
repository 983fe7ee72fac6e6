"""An older client's `WITH jobs AS (SELECT * FROM main.jobs …)` has its columns in the newest order."""

# T5, V4. schema/src/sql/stars.rs:127 takes a table for a WITH query if any WITH in the statement has
# its name, even if it is written `main.jobs` or is out of that WITH's scope, and then leaves its `*`
# as it is. A copy then stores values in the wrong columns. The control gives the WITH another name.

import sys

from harness import cluster, finish

NAME = "mine" if "--control" in sys.argv else "jobs"
FIRST = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, state TEXT);
CREATE TABLE archive(id INTEGER PRIMARY KEY, title TEXT, state TEXT);"""
SECOND = """
CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, state TEXT, title TEXT);
INSERT INTO new_jobs(id, state, title) SELECT id, state, title FROM jobs;
DROP TABLE jobs;
ALTER TABLE new_jobs RENAME TO jobs;"""
COPY = f"""WITH {NAME} AS (SELECT * FROM main.jobs WHERE state = 'done')
INSERT INTO archive SELECT * FROM {NAME}"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    c.publish("field", 2, SECOND)
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (1, 'Fix pump', 'done')")
    c.rows("acme/schema/1", COPY)
    got, want = c.rows("acme/schema/1", "SELECT title, state FROM archive"), [["Fix pump", "done"]]
    finish(got == want, f"expected {want} in the archive, got {got}")
