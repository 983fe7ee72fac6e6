"""Where Python's `libsql` is refused, a transaction that is sent as the scripts BEGIN, INSERT and COMMIT is dropped with no error.

The program is sound, and works where the client is allowed. Here nothing is written, and its `commit()` succeeds.

Promise: docs/apps.md, "Where it is refused, its scripts still run, since it would hide their refusal. After a
script has failed, `commit()` raises." No proxy, bad token or overload is involved.

With --control the database allows the client.
"""

import sys

from harness import cluster, finish
from packages_kit import run_python

PROGRAM = """
import sys, libsql
db = libsql.connect(sys.argv[1])
try:
    db.executescript("BEGIN;")
    db.executescript("INSERT INTO jobs VALUES (1, 'boiler');")
    db.executescript("COMMIT;")
    db.commit()
    print("saved")
except ValueError as error:
    print(error)
"""

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    if "--control" in sys.argv:
        c.cli("db", "python-libsql", "acme", "--allow").check_returncode()
    said = run_python(PROGRAM, f"{c.url}/db/acme/")
    rows = c.rows("acme", "SELECT * FROM jobs")
    finish(
        said != "saved" or len(rows) == 1, f"the program was told {said!r}, and the home has {rows}"
    )
