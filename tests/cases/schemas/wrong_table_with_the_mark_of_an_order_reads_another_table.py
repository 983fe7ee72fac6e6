"""In a database with no app, a table whose name looks like the mark for `*` reads another table."""

# T5, P2. SQLite takes the mark on every connection (sqlite/src/stars.rs), and only clients of an app
# are refused names that begin with __hidden__. The home's own read of a new table is misled too, so
# the lake gets the other table's rows. It stays within one database. In the control the name is no mark.

import sys

from harness import Failure, cluster, finish, now

NAME = '"__hidden__other_1:u"' if "--control" in sys.argv else '"__hidden__order_1:u"'

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE u AS SELECT 'of u' AS a")
    try:
        c.rows("acme", f"CREATE TABLE {NAME} AS SELECT 'mine' AS a")
    except Failure as failure:
        finish(failure.code != "UNAVAILABLE", f"refused: {failure}")
    c.rows("acme", f"ALTER TABLE {NAME} RENAME TO plain")
    got = [c.rows(path, "SELECT a FROM plain") for path in ("acme", f"acme/at/{now()}")]
    finish(got == [[["mine"]]] * 2, f"expected its row at the home and in the past, got {got}")
