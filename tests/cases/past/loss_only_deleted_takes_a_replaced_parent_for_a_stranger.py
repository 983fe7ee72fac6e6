"""After a REPLACE of a row below a gap in the ids, --only-deleted leaves its children out."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
TABLES = [
    "CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT)",
    "CREATE TABLE invoices(id INTEGER PRIMARY KEY, payer REFERENCES customers)",
]
NEXT = 2 if CONTROL else 20

with workspace() as w:
    w.write(*TABLES, f"INSERT INTO customers VALUES (1, 'ada'), ({NEXT}, 'bo')")
    w.write(f"INSERT INTO invoices VALUES (10, 1), (11, {NEXT})")
    before = w.moment()
    w.write("DELETE FROM invoices", "REPLACE INTO customers VALUES (1, 'ada ltd')")
    w.restore(before, only_deleted=True)
    got = w.rows("SELECT id FROM invoices")
    finish(got == [[10], [11]], f"expected both invoices, got {got}")
