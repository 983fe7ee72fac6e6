"""In a WITH query or subquery with no LIMIT of its own, ORDER BY an expression reads the alias.

So the LIMIT, row_number() or string_agg above it gets other rows than in PostgreSQL.
"""

# H5. analytics/src/dialect/syntax/names.rs:170-174 (hide_aliases) applies PostgreSQL's rule (inside
# an expression a name is the table's column) only to the outermost query and to those with a LIMIT.
# But repeatable/inherited.rs passes an inner order on. In the control the alias has another name.
# The expected rows are PostgreSQL 15's, and those of the same SELECT when it stands alone.

import sys

from harness import cluster, finish

NAME = "shown" if "--control" in sys.argv else "state"
SORTED = {
    "urgent first": f"SELECT id, upper(state) AS {NAME} FROM jobs "
    "ORDER BY CASE state WHEN 'urgent' THEN 0 ELSE 1 END, id",
    "unset first": f"SELECT id, coalesce(state, 'none') AS {NAME} FROM jobs "
    "ORDER BY state IS NULL DESC, id",
}
WANT = {"urgent first": [3, 5], "unset first": [4, 1]}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);")
    c.create("acme", "field")
    c.rows(
        "acme", "INSERT INTO jobs(state) VALUES ('done'), ('new'), ('urgent'), (NULL), ('urgent')"
    )
    got = {}
    for name, sql in SORTED.items():
        assert [row[0] for row in c.lake("field", sql)][:2] == WANT[name]
        got[name] = [
            row[0] for row in c.lake("field", f"WITH r AS ({sql}) SELECT * FROM r LIMIT 2")
        ]
    finish(got == WANT, f"expected {WANT}, got {got}")
