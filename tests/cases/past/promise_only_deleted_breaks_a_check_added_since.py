"""`--only-deleted` brings back a row that breaks a CHECK which its own table has gained since."""

# C5. The control's CHECK is one that the row meets.

import sys

from harness import cluster, finish, now

LEAST = -100 if "--control" in sys.argv else 0

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE parts(id INTEGER PRIMARY KEY, stock INT)")
    c.rows("acme", "INSERT INTO parts VALUES (1, -5), (2, 7)")
    then = now()
    c.rows("acme", "DELETE FROM parts WHERE stock < 0")
    c.rows("acme", f"ALTER TABLE parts ALTER COLUMN stock TO stock INT CHECK (stock >= {LEAST})")
    done = c.cli("db", "restore", "acme", then, "--only-deleted")
    verdict = c.rows("acme", "PRAGMA integrity_check")
    finish(
        verdict == [["ok"]], f"it exited with {done.returncode}, and integrity_check says {verdict}"
    )
