"""An app is killed by SIGABRT if it goes on with a transaction after inserts that fail at a later row.

Y1 and Y2. Cause: Turso 0.7 can't undo a new page of the table while a finished trigger's cursor is on it.

With --control, no statement fails.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS
from phones_kit import Phone

INSERT = "INSERT OR IGNORE" if CONTROL else "INSERT"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE parts(id TEXT PRIMARY KEY)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("BEGIN")
    for number in range(500):
        row = f"('part {number:050}')"
        for rows in f"{row}, {row}", row:
            refusal = phone.refusal(f"{INSERT} INTO parts VALUES {rows}")
            if refusal and "UNIQUE" not in refusal:
                finish(False, f"at row {number}, {refusal}")
    refusal = phone.refusal("COMMIT", "push")
    finish(c.rows("acme", "SELECT count(*) FROM parts") == [[500]], refusal or "every call ended")
