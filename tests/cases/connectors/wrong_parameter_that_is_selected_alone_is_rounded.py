"""A parameter selected by itself has no type, so `SELECT %s AS rate` turns 0.19 into 0."""

# H4, H5. analytics/src/dialect/binder.rs:177 puts a value in only for an operand. A bare `$1` in a
# select list is still untyped when its readers are bound, so they cast it to the other operand's
# type, and the value arrives afterwards (sql/plan.rs:170). The control writes `%s + 0` there.

from datetime import datetime

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
NUMBER, TIME = ("%s + 0", "%s::timestamp") if CONTROL else ("%s", "%s")
CASES: list[tuple[str, object, list[tuple[object, ...]]]] = [
    (f"WITH p AS (SELECT {NUMBER} AS rate) SELECT sum(cents * rate) FROM jobs, p", 0.25, [(75,)]),
    (f"SELECT id FROM jobs WHERE id >= (SELECT {NUMBER})", 1.4, [(2,)]),
    (f"SELECT max(id) FROM jobs UNION ALL SELECT {NUMBER} ORDER BY 1", 0.5, [(0.5,), (2,)]),
    (
        f"WITH p AS (SELECT {TIME} AS since) SELECT id FROM jobs, p WHERE due > since",
        datetime(2027, 1, 5, 11),
        [(2,)],
    ),
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cents INTEGER, due TEXT);")
    c.create("acme", "field")
    rows = "(1, 100, '2027-01-05T10:00:00Z'), (2, 200, '2027-01-05T12:00:00Z')"
    c.rows("acme", f"INSERT INTO jobs VALUES {rows}")
    settle(c, "field")
    wrong: list[str] = []
    with psycopg.connect(postgres_url(c, "field")) as connection:
        for sql, value, want in CASES:
            if (got := connection.execute(sql, [value]).fetchall()) != want:
                wrong.append(f"{sql} with {value}: expected {want}, got {got}")
    finish(not wrong, "\n".join(wrong) or "every answer is PostgreSQL's")
