"""On a phone, a recursive query with UNION gives a retyped column's '007' as 7.

Promise: results have the values as they were written, as at the server (V6, docs/sync.md).
Cause: the arms of such a recursion always converted their results. They now keep them as written if they also
give the row's key (clients/sync/src/recursion.ts).

`--control` declares the column with its new type from the first version on, so that nothing is retyped.
The phone runs the package in clients/sync on SQLite's WebAssembly build.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone, Refused

IS_CONTROL = "--control" in sys.argv
with cluster() as c:
    c.publish(
        "field",
        1,
        f"""CREATE TABLE jobs(id TEXT PRIMARY KEY, parent TEXT, tag TEXT COLLATE NOCASE,
        site INTEGER, cost {"INTEGER" if IS_CONTROL else "TEXT"})""",
    )
    c.create("acme", "field")
    c.rows(
        "acme", "INSERT INTO jobs VALUES ('a', NULL, 'Keep', 7, '007'), ('b', 'a', 'old', 8, '40')"
    )
    c.publish(
        "field",
        2,
        "SELECT 1" if IS_CONTROL else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER",
    )
    phone = Phone(c, "acme/schema/2", library="wasm")
    assert phone.sync() is None
    QUERIES = [
        "WITH RECURSIVE tree AS (SELECT * FROM jobs WHERE parent IS NULL UNION "
        "SELECT j.* FROM jobs j JOIN tree ON j.parent = tree.id) SELECT id, cost FROM tree"
    ]
    wrong = []
    for sql in QUERIES:
        homes = c.rows("acme/schema/2", sql)
        try:
            mine = phone.sql(sql)
        except Refused as refused:
            mine = str(refused)
        if mine != homes:
            wrong.append(f"{sql}: the home has {homes}, the phone {mine}")
    finish(not wrong, "; ".join(wrong) or "the phone answers as the home does")
