"""In a subquery's HAVING or ORDER BY, its own alias is taken for the outer query's column.

So a search for invoices whose total isn't the sum of their lines finds none.
"""

# H5. In PostgreSQL a name within an expression never means an alias, so `total` is the invoice's.
# analytics/src/dialect/binder.rs:78-83 and DataFusion look only at the subquery's own tables
# before they fall back on the alias. The expected rows are PostgreSQL 15's. In the control the alias
# has another name.

import sys

from harness import Failure, cluster, finish

NAME = "summed" if "--control" in sys.argv else "total"
QUERIES = {
    f"""SELECT id FROM invoices i WHERE EXISTS (
        SELECT sum(amount) AS {NAME} FROM lines l WHERE l._db = i._db AND l.invoice = i.id
        GROUP BY invoice HAVING sum(amount) <> total)""": [[2]],
    f"""SELECT id, (SELECT amount AS {NAME} FROM lines l WHERE l._db = i._db AND l.invoice = i.id
        ORDER BY abs(amount - total) LIMIT 1) FROM invoices i ORDER BY id""": [[1, 20], [2, 40]],
}

with cluster("--lakes", 1) as c:
    tables = "CREATE TABLE invoices(id INTEGER PRIMARY KEY, total INTEGER);"
    c.publish("field", 1, tables + "CREATE TABLE lines(invoice INTEGER, amount INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO invoices VALUES (1, 30), (2, 99)")
    c.rows("acme", "INSERT INTO lines VALUES (1, 10), (1, 20), (2, 5), (2, 40)")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
