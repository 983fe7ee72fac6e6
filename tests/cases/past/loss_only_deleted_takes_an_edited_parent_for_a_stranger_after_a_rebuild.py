"""Once an own table has been rebuilt, --only-deleted won't bring back an edited row's children."""

import sys

from harness import finish
from schemas_kit import rebuild, workspace

CONTROL = "--control" in sys.argv
TABLES = [
    "CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT)",
    "CREATE TABLE invoices(id INTEGER PRIMARY KEY, payer REFERENCES customers)",
]
REBUILD = rebuild("customers", "(id INTEGER PRIMARY KEY, name TEXT NOT NULL)", "id, name")

with workspace() as w:
    w.write(*TABLES, "INSERT INTO customers VALUES (1, 'ada'), (2, 'bo')")
    w.write("INSERT INTO invoices VALUES (10, 1), (11, 2)")
    before = w.moment()
    w.write("DELETE FROM invoices")
    if not CONTROL:
        w.together(*REBUILD.strip(";\n").split(";\n"))
    w.write("UPDATE customers SET name = 'ada ltd' WHERE id = 1")
    reply = w.restore(before, only_deleted=True)
    got = w.rows("SELECT id FROM invoices")
    left = {it["table"]: it.get("left_out") for it in reply["tables"]}
    finish(got == [[10], [11]], f"expected both invoices, got {got}, with {left} left out")
