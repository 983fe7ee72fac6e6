"""On a phone, SELECT DISTINCT with a retyped column fails with 'no such column' if ORDER BY has an alias in an expression.

Promise: statements compare and sort as the server does, and the few refused forms throw NOT_SYNCABLE (docs/sync.md).
Cause: merged() in clients/sync/src/merging.ts moves the term into the list of results, where aliases are not
visible. They were left in the term, and are now spelled out.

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
        "SELECT DISTINCT cost, tag AS t FROM jobs ORDER BY lower(t)",
        "SELECT DISTINCT cost, parent AS p FROM jobs ORDER BY p IS NULL, p",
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
