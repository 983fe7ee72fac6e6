"""Once an added column's default takes one row past 8 MiB, its table has no past and no fork."""

# H1, C1 and E2. The home never rewrites the row. The lake's loader inserts it with the default
# written out, under the same limit (history/src/load.rs:61). The control's row is smaller.

import sys

from harness import Failure, cluster, finish, now

SIZE = (8 << 20) - (140 if "--control" in sys.argv else 40)
DEFAULT = "'waiting for the approval of the regional manager'"
READ = "SELECT id FROM files WHERE id = 2"

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE files(id INTEGER PRIMARY KEY, bytes BLOB)")
    c.rows("acme", f"INSERT INTO files VALUES (1, zeroblob({SIZE})), (2, x'00')")
    c.rows("acme", f"ALTER TABLE files ADD status TEXT DEFAULT {DEFAULT}")
    assert c.rows("acme", "SELECT count(status) FROM files") == [[2]]

    got: object
    try:
        got = c.rows(f"acme/at/{now()}", READ, patience=10)
    except Failure as failure:
        got = str(failure)
    finish(got == [[2]], f"expected [[2]] in the past, as at the home, got {got}")
