"""In a query with generate_series($1::date, …) or unnest($1::int[]), another untyped number stays text, and finds no rows."""

# H4. Such a query can't be planned before its values are known. The control writes the date and the
# list in place.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, day TEXT, details TEXT);"
COSTLY = "json_extract(details, '$.cost') > %s"
CASES = [
    (
        "SELECT id FROM generate_series({}::date, '2027-01-07', interval '1 day') g(d) "
        "JOIN jobs ON day::date = d::date WHERE " + COSTLY,
        "2027-01-01",
    ),
    ("SELECT id FROM jobs WHERE id IN (SELECT unnest({}::int[])) AND " + COSTLY, "{1,2}"),
]
with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows(
        "acme",
        "INSERT INTO jobs VALUES (1, '2027-01-05', json_object('cost', 100)), (2, '2027-01-06', json_object('cost', 3))",
    )
    settle(c, "field")
    got = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for sql, value in CASES:
            if "--control" in sys.argv:
                got.append(
                    db.execute(
                        sql.replace("{}::int[]", "ARRAY[1, 2]").format(f"'{value}'"), ["50"]
                    ).fetchall()
                )
            else:
                got.append(db.execute(sql.format("%s"), [value, "50"]).fetchall())
    finish(got == [[(1,)]] * 2, f"expected row 1 each time, got {got}")
