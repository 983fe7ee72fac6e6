"""`db diff` says "Nothing differs" across a rebuild that drops a table's UNIQUE, CHECK and default."""

# H6. The control drops a unique index.

import sys

from harness import cluster, finish, now

with cluster() as c:
    if "--control" in sys.argv:
        c.publish(
            "field",
            1,
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code); CREATE UNIQUE INDEX u ON jobs(code);",
        )
        release = "DROP INDEX u;"
    else:
        c.publish(
            "field",
            1,
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code UNIQUE CHECK (code > 0) DEFAULT 1);",
        )
        release = """CREATE TABLE new(id INTEGER PRIMARY KEY, code); INSERT INTO new SELECT * FROM jobs;
            DROP TABLE jobs; ALTER TABLE new RENAME TO jobs;"""
    c.create("acme", "field")
    then = now()
    c.publish("field", 2, release)
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5), (2, 5)")
    c.rows("acme", "DELETE FROM jobs")
    said = c.cli("db", "diff", "acme", then).stdout.strip()
    finish(said not in ("", "Nothing differs."), said)
