"""A new row that a query gave reads as an update of an archived row with which it shares a value."""

from harness import finish
from schemas_kit import workspace

CREATE = "CREATE TABLE orders(id INTEGER PRIMARY KEY, item, state)"

with workspace() as w:
    w.write(CREATE, "INSERT INTO orders VALUES (1, 'pump', 'open')")
    w.write("CREATE TABLE cart AS SELECT 'valve' AS item")
    w.write("ALTER TABLE orders RENAME TO archive", CREATE)
    w.write("INSERT INTO orders SELECT 1, item, 'open' FROM cart", "DROP TABLE archive")
    changes = w.c.manage("GET", "history/acme/row?to=now&table=orders&key=[1]")["changes"]
    got = [change["op"] for change in changes]
    finish(got == ["insert"], f"expected just an insert, got {got}")
