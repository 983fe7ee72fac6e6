"""An app is killed by SIGABRT if it goes on with a transaction after inserts that fail at a later row.

Y1 and Y2. Cause: Turso 0.7 can't undo a new page while a trigger's cursor is on it. So it is with upserts and updates.

With --control, no statement fails.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS
from phones_kit import Phone

OR = "OR IGNORE" if CONTROL else ""
SCHEMA = """CREATE TABLE parts(id TEXT PRIMARY KEY);
CREATE TABLE bins(id INTEGER PRIMARY KEY, label UNIQUE, stock CHECK (stock >= 0));
CREATE TABLE racks(id TEXT PRIMARY KEY, stock CHECK (stock >= 0));
CREATE TABLE counts(label, stock CHECK (stock >= 0))"""

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")

    def attempt(*statements: str) -> None:
        for sql in statements:
            refusal = phone.refusal(sql)
            if refusal and "constraint failed" not in refusal:
                finish(False, f"at {sql}, {refusal}")

    phone.sql("BEGIN")
    for number in range(500):
        row = f"('part {number:050}')"
        attempt(*(f"INSERT {OR} INTO parts VALUES {rows}" for rows in (f"{row}, {row}", row)))
    for number in range(100):
        row = f"({number}, '{number:0200}', 1)"
        attempt(
            f"INSERT {OR} INTO bins VALUES {row}, ({number + 1}, 'last', -1)",
            f"INSERT {OR} INTO bins VALUES {row}",
            f"UPDATE {OR} bins SET label = label || '.', stock = {number - 1} - id",
            f"INSERT {OR} INTO bins VALUES {row}, (-1, 'last', -1) ON CONFLICT DO UPDATE SET stock = 2",
            f"INSERT INTO counts VALUES ('{number:0200}', 1)",
            f"UPDATE {OR} counts SET stock = {number} - rowid",
            f"INSERT INTO racks VALUES ('{number:0200}', 1)",
            f"UPDATE {OR} racks SET id = id || '.', stock = {number} - rowid",
        )
    refusal = phone.refusal("COMMIT", "push")
    got = c.rows("acme", "SELECT count(*), (SELECT count(*) FROM bins) FROM parts")
    finish(got == [[500, 100]], refusal or "every call ended")
