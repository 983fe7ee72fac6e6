"""A restore turns an AUTOINCREMENT counter back if its table was rebuilt under a name in another case."""

# C2. SQLite's names have no case. The control keeps the case.

import sys

from harness import cluster, finish, now

NAME = "Jobs" if "--control" in sys.argv else "jobs"

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE Jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, title)")
    c.rows("acme", "INSERT INTO jobs(title) VALUES ('first')")
    then = now()
    c.rows("acme", "CREATE TABLE new(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT)")
    c.rows("acme", "INSERT INTO new SELECT * FROM jobs")
    c.rows("acme", "DROP TABLE jobs")
    c.rows("acme", f"ALTER TABLE new RENAME TO {NAME}")
    [[given]] = c.rows("acme", "INSERT INTO jobs(title) VALUES ('second') RETURNING id")
    c.cli("db", "restore", "acme", then).check_returncode()
    [[again]] = c.rows("acme", "INSERT INTO jobs(title) VALUES ('third') RETURNING id")
    finish(again > given, f"id {given} was given before the restore, and {again} after it")
