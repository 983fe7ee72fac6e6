"""From JavaScript, a pull silently drops a phone's new row of a keyless table with `UNIQUE ON CONFLICT REPLACE`.

Y1. No call fails, and nobody else writes the table. 0.4.0 does the same.
Likely cause: the replay gives new rows other rowids, and then deletes a replaced one by its former rowid. With a plain
UNIQUE the pull then fails, which is listed. Here the constraint replaces, so the wrong row is gone.

With --control, the phone pushes first.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.publish("app", 1, "CREATE TABLE t(k UNIQUE ON CONFLICT REPLACE, n); CREATE TABLE log(line)")
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO t VALUES ('a', 1), ('b', 1), ('c', 1)")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("INSERT INTO t VALUES ('e', 2), ('d', 2), ('a', 2) ON CONFLICT DO NOTHING")
    phone.sql("INSERT OR REPLACE INTO t VALUES ('d', 3), ('b', 3), ('d', 4)")
    ALL = "SELECT k || n FROM t ORDER BY 1"
    wanted = phone.sql(ALL)
    c.rows("acme", "INSERT INTO log VALUES (1)")
    refusal: str = phone.refusal("push" if CONTROL else "pull", "push")
    got = c.rows("acme", ALL)
    finish(
        got == wanted or bool(refusal),
        f"the home has {got} for {wanted}, after {refusal or 'no error'}",
    )
