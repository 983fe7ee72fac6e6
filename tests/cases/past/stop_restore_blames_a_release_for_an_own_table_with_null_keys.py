"""A restore across a harmless backfill is refused, as it 'changes' an own table with NULLs in its key."""

# C2, E2. The release never touches that table. The control has no NULL in the key.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler'), (2, 'roof')")
    c.rows("acme", "CREATE TABLE notes(id INT PRIMARY KEY, job REFERENCES jobs, body)")
    a, b = (1, 2) if CONTROL else ("NULL", "NULL")
    c.rows("acme", f"INSERT INTO notes VALUES ({a}, 1, 'p'), ({b}, 1, 'q')")
    then = now()
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN up; UPDATE jobs SET up = upper(title);")
    c.rows("acme", "DELETE FROM jobs WHERE id = 2")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish(done.returncode == 0, f"the restore said {said[:230]!r}")
