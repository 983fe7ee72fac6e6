"""With a token that is refused, a script of Python's `libsql` writes nothing, and `commit()` then succeeds.

The client hides every error of a script, so only its `commit()` can show one. That must hold for a script of any size, for
one that leaves a transaction open, for a database that doesn't exist, and for one that is too large and has a sound one after it.
"""

from caveats_kit import with_pythons_libsql
from harness import cluster, finish

PROGRAM = """
import sys, libsql
url, token, way = sys.argv[1:]
make, fill = "CREATE TABLE jobs (id);", lambda size: "INSERT INTO jobs VALUES ('" + "x" * size + "');"
lone = [[make]] + [[begin + make + fill(size)] for begin in ("", "BEGIN;") for size in (1, 300_000)]
for scripts in lone if way == "lone" else [[fill(40_000_000), f"BEGIN; {make} COMMIT;"]]:
    db = libsql.connect(url, auth_token=token)
    try:
        for script in scripts:
            db.executescript(script)
        db.commit()
        print("saved")
    except ValueError as error:
        print("raised")
"""

with cluster("--lakes", 1, "--auth") as c:
    c.create("acme")
    token = str(c.token)
    ways = ("acme", "wrong", "lone"), ("absent", token, "lone"), ("acme", token, "followed")
    said = [with_pythons_libsql(PROGRAM, f"{c.url}/db/{db}/", *it).split() for db, *it in ways]
    finish(said == [["raised"] * 5, ["raised"] * 5, ["raised"]], f"the program was told {said}")
