"""An older client's `REPLACE` of a parent deletes rows by a newer composite foreign key, if that has a column which it knows.

Promise: an older client's `REPLACE` does to newer columns what its `UPDATE` would, and the row keeps its children (V4,
schema-changes.md). Version 2 adds `jobs.owner`, with the key `(org, owner)`. Version 1 has neither that column nor the key.

`--control` has a key on `owner` alone.
"""

import sys

from harness import cluster, finish

KEY = (
    "(owner) REFERENCES users(id)"
    if "--control" in sys.argv
    else "(org, owner) REFERENCES users(org, id)"
)

with cluster() as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE users(org INTEGER, id INTEGER PRIMARY KEY, name TEXT, UNIQUE(org, id));
CREATE TABLE jobs(id INTEGER PRIMARY KEY, org INTEGER, title TEXT)""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO users VALUES (1, 7, 'Al')")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1, 'Fix pump')")
    c.publish(
        "field",
        2,
        f"""CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, org INTEGER, title TEXT, owner INTEGER,
FOREIGN KEY {KEY} ON DELETE CASCADE);
INSERT INTO new_jobs(id, org, title) SELECT id, org, title FROM jobs; DROP TABLE jobs; ALTER TABLE new_jobs RENAME TO jobs""",
    )
    c.rows("acme/schema/2", "UPDATE jobs SET owner = 7")
    c.rows("acme/schema/1", "REPLACE INTO users VALUES (1, 7, 'Alan')")
    jobs = c.rows("acme/schema/2", "SELECT title, owner FROM jobs")
    finish(jobs == [["Fix pump", 7]], f"after the older client renamed a user, the jobs are {jobs}")
