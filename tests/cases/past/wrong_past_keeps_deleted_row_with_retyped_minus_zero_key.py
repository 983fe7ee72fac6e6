"""A deleted row is back in the past and in forks, if its retyped WITHOUT ROWID key was -0.0."""

# In the control the key is 2.5.

import sys

from harness import cluster, finish, now

KEY = "2.5" if "--control" in sys.argv else "-0.0"

with cluster("--lakes", 1) as c:
    c.publish("app", 1, "CREATE TABLE q(a INTEGER PRIMARY KEY, b) WITHOUT ROWID")
    c.create("acme", "app")
    c.publish("app", 2, "ALTER TABLE q ALTER COLUMN a TO a TEXT")
    c.rows("acme", "SELECT * FROM q")
    empty = now()
    c.rows("acme/schema/1", f"INSERT INTO q VALUES ({KEY}, 'deleted')")
    assert c.rows(f"acme/at/{now()}", "SELECT b FROM q") == [["deleted"]]
    c.cli("db", "restore", "acme", empty).check_returncode()
    restored = c.rows("acme", "SELECT * FROM q")
    c.rows("acme", "DELETE FROM q")
    moment = now()
    past = c.rows(f"acme/at/{moment}", "SELECT * FROM q")
    c.cli(
        "db", "create", "fork", "--region", c.region, "--from", f"acme@{moment}"
    ).check_returncode()
    home, fork = (c.rows(db, "SELECT * FROM q") for db in ("acme", "fork"))
    lake = c.lake("app", "SELECT b FROM q WHERE _db = 'acme'")
    got = f"home {home}, lake {lake}, past {past}, fork {fork}, restored {restored}"
    finish(not (home or lake or past or fork or restored), f"expected no rows anywhere, got {got}")
