"""Once a table that was put aside is dropped, a row of its namesake reads as an update of its row."""

from harness import finish
from schemas_kit import workspace

CREATE = "CREATE TABLE orders(id INTEGER PRIMARY KEY, item, state)"

with workspace() as w:
    w.write(CREATE, "INSERT INTO orders VALUES (1, 'pump', 'open')")
    w.write("ALTER TABLE orders RENAME TO archive", CREATE)
    w.write("INSERT INTO orders VALUES (1, 'valve', 'open')", "DROP TABLE archive")
    changes = w.c.manage("GET", "history/acme/row?to=now&table=orders&key=[1]")["changes"]
    got = [change["op"] for change in changes]
    finish(got == ["insert"], f"expected just an insert, got {got}")
