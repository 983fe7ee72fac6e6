"""A WITHOUT ROWID table whose key repeats columns under other collations has NULLs in the lake."""

# P2, P6. Such a record has more fields than the table has columns. SQLite's pre-update hook unpacks
# only one field more than that, and gives NULL for the rest (engine/src/sqlite/row_hook.rs:44). So
# the past, the lake and every copy lack the last columns' values. With a stored generated column,
# inserts get UNAVAILABLE for ever instead. In the control, the key has each column once.

import sys

from harness import cluster, finish, now

KEY = "last COLLATE NOCASE, first COLLATE NOCASE"
KEY += "" if "--control" in sys.argv else ", last, first"
READ = "SELECT phone FROM people"

with cluster("--lakes", 1) as c:
    columns = "last TEXT, first TEXT, phone TEXT"
    c.publish("field", 1, f"CREATE TABLE people({columns}, PRIMARY KEY ({KEY})) WITHOUT ROWID;")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO people VALUES ('Lee', 'Ann', '555')")
    got = [c.rows("acme", READ), c.rows(f"acme/at/{now()}", READ), c.lake("field", READ)]
    finish(got == [[["555"]]] * 3, f"expected 555 at the home, in the past and in the lake: {got}")
