"""After `zip` becomes TEXT, `coalesce(zip, '') = $1` with "10115" no longer finds the rows that were written as integers."""

# H4, H5, V6. postgres/untyped.rs:121 sees typeof() = 'integer', as written, and so compares with the parameter's number.
# But the comparison takes the value by its newest type, as text, which equals no number. `<>` gives those rows
# instead. The control writes the same text as a literal.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
CASES = [
    ("WHERE coalesce(zip, '') = %s", [1, 3]),
    ("WHERE coalesce(zip, '') <> %s", [2]),
    ("GROUP BY id HAVING max(zip) = %s", [1, 3]),
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE sites(id INTEGER PRIMARY KEY, zip INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO sites VALUES (1, 10115), (2, 20095)")
    c.publish("field", 2, "ALTER TABLE sites ALTER COLUMN zip TO zip TEXT;")
    c.rows("acme", "INSERT INTO sites VALUES (3, '10115')")
    settle(c, "field")
    got = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for clause, _ in CASES:
            sql = f"SELECT id FROM sites {clause} ORDER BY 1"
            rows = (
                db.execute(sql % "'10115'")
                if "--control" in sys.argv
                else db.execute(sql, ["10115"])
            )
            got.append([it for [it] in rows])
    finish(got == [it for _, it in CASES], f"expected {[it for _, it in CASES]}, got {got}")
