"""A restore across a release whose cascade deleted a database's own rows says "already as it was then"."""

# C2, C5. The release's REPLACE cascades into an own table. In the control the children are the app's.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
NOTES = "CREATE TABLE notes(id INTEGER PRIMARY KEY, kind REFERENCES kinds ON DELETE CASCADE, body TEXT);"

with cluster() as c:
    kinds = "CREATE TABLE kinds(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO kinds VALUES (1, 'repair');"
    c.publish("field", 1, kinds + (NOTES if CONTROL else ""))
    c.create("acme", "field")
    if not CONTROL:
        c.rows("acme", NOTES)
    c.rows("acme", "INSERT INTO notes VALUES (1, 1, 'mind the dog')")
    then = now()
    c.publish("field", 2, "REPLACE INTO kinds VALUES (1, 'repair');")
    assert c.rows("acme", "SELECT * FROM notes") == []
    done = c.cli("db", "restore", "acme", then)
    notes = c.rows("acme", "SELECT * FROM notes")
    said = (done.stdout.strip() or done.stderr.strip()).splitlines()[-1][:200]
    finish(
        bool(notes) or "CONFLICT" in done.stderr,
        f"notes has {notes}, and the restore said {said!r}",
    )
