"""A restore is refused as losing values across a rebuild that only adds an id, in sorted order."""

# C2, E2. Rows are paired by rowid, and so with others. The control inserts them in order.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE tags(name TEXT PRIMARY KEY, shown);")
    c.create("acme", "field")
    rest = "('y', 2), ('z', 1)" if CONTROL else "('z', 1), ('y', 2)"
    c.rows("acme", f"INSERT INTO tags VALUES ('x', 1), {rest}")
    then = now()
    c.publish(
        "field",
        2,
        """CREATE TABLE n(id INTEGER PRIMARY KEY, name UNIQUE, shown);
           INSERT INTO n(name, shown) SELECT name, shown FROM tags ORDER BY name;
           DROP TABLE tags; ALTER TABLE n RENAME TO tags;""",
    )
    c.rows("acme", "DELETE FROM tags WHERE name = 'x'")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish(done.returncode == 0, f"the restore said {said[:200]!r}")
