"""A restore silently replays a release's delete of a last row, if the release then renames the table."""

# C5. A new row takes the id. The control doesn't rename.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler'), (2, 'roof')")
    then, table = now(), "jobs" if CONTROL else "tasks"
    sql = "DELETE FROM jobs WHERE id = 2; INSERT INTO jobs(title) VALUES ('Welcome');"
    c.publish("field", 2, sql + ("" if CONTROL else "ALTER TABLE jobs RENAME TO tasks;"))
    c.rows("acme", f"INSERT INTO {table} VALUES (9, 'later')")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    rows = c.rows("acme", f"SELECT * FROM {table}")
    finish("CONFLICT" in said or [2, "roof"] in rows, f"got {rows}, and it said {said[:170]!r}")
