"""A number that is bound with no type, as node-postgres binds all, stays text beside a mixed value.

So `json_extract(details, '$.cost') > $1` finds no row. Likewise `true` finds no integer flag.
"""

# H4, H5. psycopg sends a str just as that driver sends any value. Text must still find text, and
# the old numbers of a column that is now text are compared by their spelling.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
COST = "json_extract(details, '$.cost')"
CASES = [
    (f"{COST} > %s", ["10"], [1]),
    (f"{COST} = %s", ["5.50"], [2]),
    (f"%s = {COST}", ["007"], [3]),
    (f"{COST} <> %s", ["20"], [2, 3]),
    (f"{COST} IS DISTINCT FROM %s", ["20"], [2, 3, 4]),
    (f"NOT {COST} IN (%s, %s)", ["20", "007"], [2]),
    (f"{COST} BETWEEN %s AND %s", ["5", "19.0"], [2]),
    ("json_extract(details, '$.paid') = %s", ["true"], [1]),
    ("coalesce(hours, 0) = %s", ["8"], [1]),
    ("hours = %s", ["8.0"], [1]),
    ("hours = %s", ["n/a"], [2]),
    ("done = %s", ["true"], [1]),
    ("done = %s", ["false"], [2, 3]),
    ("zip = %s", ["7"], [1]),
    ("zip = %s", ["007"], []),
    ("details = %s", ["true"], []),
]
ROWS = """INSERT INTO jobs VALUES (1, '{"cost": 20, "paid": true}', 8, 1, 7),
    (2, '{"cost": 5.5}', 'n/a', 0, 8), (3, '{"cost": "007"}', 1, 0, 9), (4, '{}', 1, NULL, 9)"""

with cluster("--lakes", 1) as c:
    c.publish(
        "field", 1, "CREATE TABLE jobs(id INT, details TEXT, hours NUMBER, done INT, zip INT);"
    )
    c.create("acme", "field")
    c.rows("acme", ROWS)
    c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN zip TO zip TEXT;")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for condition, values, expected in CASES:
            sql = f"SELECT id FROM jobs WHERE {condition} ORDER BY 1"
            filtered = [it for [it] in db.execute(sql, values)]
            rows = db.execute(f"SELECT id, {condition} FROM jobs ORDER BY 1", values)
            if [filtered, [it for it, holds in rows if holds]] != [expected] * 2:
                wrong.append(f"{condition} with {values}: expected {expected}, got {filtered}")
    finish(not wrong, "\n".join(wrong) or "each value finds its rows")
