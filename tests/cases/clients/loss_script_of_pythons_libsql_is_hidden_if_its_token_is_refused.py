"""With a token that is refused, a script of Python's `libsql` writes nothing, and `commit()` then succeeds.

The client hides every error of a script. A token is refused before its request's body is read, so that reply can't
say that a transaction is open, as that of another failed script does.
"""

from caveats_kit import with_pythons_libsql
from harness import cluster, finish

PROGRAM = """
import sys, libsql
db = libsql.connect(sys.argv[1], auth_token="wrong")
try:
    db.executescript("CREATE TABLE jobs (id);")
    db.commit()
    print("saved")
except ValueError as error:
    print(error)
"""

with cluster("--lakes", 1, "--auth") as c:
    c.create("acme")
    said = with_pythons_libsql(PROGRAM, f"{c.url}/db/acme/")
    finish(said != "saved", f"the program was told {said!r}")
