"""A cast or division meets the rows that its AND excludes by a subquery, HAVING or long CASE."""

# H5, and dialect.md's new "What can fail". The optimizer moves the risky condition below its guard
# before `settle_conditions` runs. The control has no row that fails.

from admitted_kit import IS_CONTROL
from harness import Failure, cluster, finish

LABEL = "CASE " + " ".join(f"WHEN id = {n} THEN 'k{n}'" for n in [1, *range(10, 60)]) + " END"
QUERIES = {
    "HAVING": "SELECT cost FROM jobs GROUP BY cost HAVING min(id) <> 2 AND 100 / cost > 1",
    "IN": "SELECT cost FROM jobs WHERE id IN (SELECT min(id) FROM jobs) AND code::int > 20",
    "long CASE": f"""SELECT cost FROM (SELECT cost, code, {LABEL} AS label FROM jobs) j
        WHERE label IS NOT NULL AND code::int > 20""",
}

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER, code TEXT);")
    c.create("acme", "field")
    second = "(2, 9, '40')" if IS_CONTROL else "(2, 0, 'n/a')"
    c.rows("acme", f"INSERT INTO jobs VALUES (1, 7, '30'), {second}")
    wrong: dict[str, object] = {}
    for name, sql in QUERIES.items():
        try:
            if (rows := c.lake("field", sql)) != [[7]]:
                wrong[name] = rows
        except Failure as failure:
            wrong[name] = failure.message[:40]
    finish(not wrong, f"expected [[7]] from each query, got {wrong or 'that'}")
