"""ON UPDATE CASCADE gives a retyped column its parent's type, so a locked app refuses the update."""

# T5, V6, P7. A retyped column has no affinity in storage, and only statements' own values are
# converted (schema/src/sql/writes.rs:143). A foreign key's action is no statement, so the newest
# client's write stores an integer in a TEXT column. In the control it was TEXT from the start.

import sys

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv
KEY = "site {} REFERENCES sites(id) ON UPDATE CASCADE"

with cluster("--lakes", 1) as c:
    jobs = f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, {KEY.format('TEXT' if CONTROL else 'INT')});"
    c.publish("field", 1, "CREATE TABLE sites(id INTEGER PRIMARY KEY);" + jobs)
    c.create("acme", "field")
    if not CONTROL:
        c.publish("field", 2, f"ALTER TABLE jobs ALTER COLUMN site TO {KEY.format('TEXT')};")
    c.rows("acme", "INSERT INTO sites VALUES (1)")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1)")
    c.rows("acme", "UPDATE sites SET id = 2")
    got: list[object] = [c.rows("acme", "SELECT site FROM jobs")]
    lock = {"sql": "CREATE TABLE notes(n);", "locked": True}
    c.manage("PUT", f"apps/field/versions/{2 if CONTROL else 3}", lock)
    try:
        c.rows("acme", "UPDATE sites SET id = 3")
        got.append(c.rows("acme", "SELECT site FROM jobs"))
    except Failure as failure:
        got.append(str(failure))
    want = [[["2"]], [["3"]]]
    finish(got == want, f"expected {want} before and after the lock, got {got}")
