"""`--without-release` can't undo a release that wiped a table, if one row was an orphan already."""

# C2, C5. The foreign key is the same before and after. The control has no orphan.

import sys

from harness import call, cluster, finish, now, patiently

CONTROL = "--control" in sys.argv

with cluster() as c:
    visits = "CREATE TABLE visits(id INTEGER PRIMARY KEY, job INT REFERENCES jobs(id));"
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);" + visits)
    c.create("acme", "field")
    sql = f"""PRAGMA foreign_keys = OFF; INSERT INTO jobs VALUES (1);
              INSERT INTO visits VALUES (1, 1), (2, {1 if CONTROL else 9})"""
    body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
    patiently(lambda: call("POST", f"{c.url}/db/acme/v2/pipeline", body, c.token), 30)
    assert len(c.rows("acme", "SELECT * FROM visits")) == 2
    then = now()
    c.publish("field", 2, "DROP TABLE visits;" + visits)
    done = c.cli("db", "restore", "acme", then, "--without-release", 2)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    rows = c.rows("acme", "SELECT * FROM visits")
    finish(len(rows) == 2, f"got {rows}, and the restore said {said[:200]!r}")
