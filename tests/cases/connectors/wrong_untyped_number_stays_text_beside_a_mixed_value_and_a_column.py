"""An untyped number stays text beside a mixed value in `BETWEEN column AND $1`, `IN (column, $1)` and `coalesce`."""

# H4. node-postgres binds every number so. In `coalesce` nothing says whether it is a number or
# text, so a refusal will do there. The control binds integers.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
COST = "json_extract(d, '$.cost')"
CASES = [
    (f"{COST} BETWEEN least_cost AND %s", [10], [1, 2]),
    (f"{COST} IN (least_cost, %s)", [10], [2]),
    (f"coalesce({COST}, %s) > 7", [0], [2, 3]),
]
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, least_cost INT, d TEXT);")
    c.create("acme", "field")
    c.rows(
        "acme",
        "INSERT INTO jobs SELECT key + 1, 1, json_object('cost', value) FROM json_each('[5,10,20,null]')",
    )
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for condition, values, expected in CASES:
            bound = values if "--control" in sys.argv else list(map(str, values))
            sql = f"SELECT id FROM jobs WHERE {condition} ORDER BY id"
            try:
                got = [it for (it,) in db.execute(sql, bound)]
            except psycopg.errors.IndeterminateDatatype:
                if "coalesce" in condition:
                    continue
                raise
            if got != expected:
                wrong.append(f"{condition} with {values} gave {got}, not {expected}")
    finish(not wrong, "\n".join(wrong) or "each query found its rows")
