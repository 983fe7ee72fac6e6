"""Once an own parent table is renamed, --only-deleted brings none of its children back."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
with workspace() as w:
    w.write(
        "CREATE TABLE customers(id INTEGER PRIMARY KEY)",
        "CREATE TABLE invoices(id INTEGER PRIMARY KEY, payer REFERENCES customers(id))",
        "INSERT INTO customers VALUES (1), (2)",
        "INSERT INTO invoices VALUES (10, 1), (11, 2)",
    )
    before = w.moment()
    w.write("DELETE FROM invoices")
    if not CONTROL:
        w.write("ALTER TABLE customers RENAME TO clients")
    w.restore(before, table="invoices", only_deleted=True)
    got = w.rows("SELECT id FROM invoices")
    finish(got == [[10], [11]], f"expected both invoices, as their payers are there, got {got}")
