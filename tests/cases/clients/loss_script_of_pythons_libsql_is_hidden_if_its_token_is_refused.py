"""With a token that is refused, a script of Python's `libsql` writes nothing, and `commit()` then succeeds.

The client hides every error of a script, so only its `commit()` can show one. That must hold for a script of any size,
for one that leaves a transaction open, and for a database that doesn't exist.
"""

from caveats_kit import with_pythons_libsql
from harness import cluster, finish

PROGRAM = """
import sys, libsql
url, token = sys.argv[1:]
large = "INSERT INTO jobs VALUES ('" + "x" * 300_000 + "');"
for script in "CREATE TABLE jobs (id);", "CREATE TABLE jobs (id);" + large, "BEGIN; CREATE TABLE jobs (id);":
    db = libsql.connect(url, auth_token=token)
    try:
        db.executescript(script)
        db.commit()
        print("saved")
    except ValueError as error:
        print("raised")
"""

with cluster("--lakes", 1, "--auth") as c:
    c.create("acme")
    ways = ("acme", "wrong"), ("absent", str(c.token))
    said = [with_pythons_libsql(PROGRAM, f"{c.url}/db/{db}/", it).split() for db, it in ways]
    finish(said == [["raised"] * 3] * 2, f"the program was told {said}")
