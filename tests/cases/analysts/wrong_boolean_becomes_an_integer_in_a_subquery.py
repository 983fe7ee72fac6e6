"""A BOOLEAN column that a scalar subquery, nullif or lag passes on is an integer.

So `(SELECT active FROM customers …) = 'true'` finds no row, and the same with node-postgres's bound
`true`, though `active = 'true'` does. Cast to text it is '1', and so never equals the column's 'true'.
"""

# H5; docs/dialect.md: "A column that is declared BOOLEAN has this type". analytics/src/dialect/
# binder.rs:196-200 gives the role only to a bare column. The expected rows are PostgreSQL 15's.
# In the control the column is compared with `true` first.

import sys

from harness import Failure, cluster, finish

ACTIVE = "(active = true)" if "--control" in sys.argv else "active"
QUERIES = {
    f"""SELECT id FROM jobs j WHERE
        (SELECT {ACTIVE} FROM customers c WHERE c._db = j._db AND c.id = j.customer) = 'true'""": [
        [7]
    ],
    f"SELECT id FROM customers WHERE nullif({ACTIVE}, false) = 't'": [[1]],
    f"SELECT (lag({ACTIVE}) OVER (ORDER BY id))::text FROM customers ORDER BY id": [
        [None],
        ["true"],
    ],
}

with cluster("--lakes", 1) as c:
    tables = "CREATE TABLE customers(id INTEGER PRIMARY KEY, active BOOLEAN);"
    c.publish("field", 1, tables + "CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO customers VALUES (1, true), (2, false)")
    c.rows("acme", "INSERT INTO jobs VALUES (7, 1), (8, 2)")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
