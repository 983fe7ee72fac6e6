"""--only-deleted brings back orphans if an own table has gained its foreign key since the moment."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
KEY = "payer REFERENCES customers(id)"

with workspace() as w:
    w.write(
        "CREATE TABLE customers(id INTEGER PRIMARY KEY)",
        f"CREATE TABLE invoices(id INTEGER PRIMARY KEY, {KEY if CONTROL else 'payer'})",
        "INSERT INTO customers VALUES (1), (2)",
        "INSERT INTO invoices VALUES (10, 1), (11, 2)",
    )
    before = w.moment()
    w.write("DELETE FROM invoices", "DELETE FROM customers WHERE id = 1")
    if not CONTROL:
        w.write(f"ALTER TABLE invoices ALTER COLUMN payer TO {KEY}")
    w.restore_or_pass(before, table="invoices", only_deleted=True)
    got = w.rows("PRAGMA foreign_key_check")
    finish(got == [], f"expected no orphan, got {got}")
