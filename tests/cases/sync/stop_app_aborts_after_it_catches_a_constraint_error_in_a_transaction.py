"""An app that catches UNIQUE errors within a transaction and goes on is killed by SIGABRT. With a file of 0.4.0 it isn't.

Y1 and Y2: ordinary use of the pulled file crashes the app, at the same row on each try.

Likely cause: a bug of Turso 0.7, which panics with "Attempted to insert different page with same key". The file's
triggers write notes before the statement fails, so it undoes a page that it has allocated, and later allocates it again.

With --control, no statement fails.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS
from phones_kit import Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE parts(id TEXT PRIMARY KEY, price)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("BEGIN")
    for number in range(500):
        for _ in range(1 if CONTROL else 2):
            refusal = phone.refusal(f"INSERT INTO parts VALUES ('part {number}', 1)")
            if refusal and "UNIQUE" not in refusal:
                finish(False, f"at row {number}, {refusal}")
    refusal = phone.refusal("COMMIT", "push")
    finish(c.rows("acme", "SELECT count(*) FROM parts") == [[500]], refusal or "every call ended")
