"""A trigger sees NULL in `new.cents` if an earlier trigger's cascade has deleted the row, though no price was written.

`is_changed_by` looks only for triggers that name the table. The control speaks version 2.
"""

import sys

from converting_kit import COPY, TRIGGERS
from harness import cluster, finish

TABLES = """CREATE TABLE carts(id INTEGER PRIMARY KEY); CREATE TABLE sales(cents);
CREATE TABLE quotes(id INTEGER PRIMARY KEY, price INTEGER, paid, cart REFERENCES carts ON DELETE CASCADE);"""
OTHERS = """CREATE TRIGGER book AFTER UPDATE OF paid ON quotes BEGIN INSERT INTO sales VALUES (new.cents); END;
CREATE TRIGGER empty AFTER UPDATE OF paid ON quotes BEGIN DELETE FROM carts WHERE id = new.cart; END;"""
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO carts VALUES (1)")
    c.rows("acme", "INSERT INTO quotes VALUES (1, 5, 0, 1)")
    c.publish("app", 2, COPY + TRIGGERS + OTHERS)
    c.rows(f"acme/schema/{2 if '--control' in sys.argv else 1}", "UPDATE quotes SET paid = 1")
    sales = c.rows("acme", "SELECT * FROM sales")
finish(sales == [[500]], f"a sale of 500 cents was booked as {sales}")
