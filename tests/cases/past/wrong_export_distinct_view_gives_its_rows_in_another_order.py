"""In an export, a DISTINCT over a retyped column is sorted, so a LIMIT or a subquery keeps other rows."""

# C3. It became a GROUP BY, which also undoes the order of the query that it reads. The control has
# no retype.

import sys

from harness import finish
from schemas_kit import workspace

VIEWS = [
    "SELECT DISTINCT cost FROM (SELECT cost FROM jobs ORDER BY id DESC LIMIT 100) LIMIT 1",
    "SELECT (SELECT DISTINCT cost FROM jobs)",
    "SELECT group_concat(cost) FROM (SELECT DISTINCT cost FROM jobs)",
]
RETYPE = "" if "--control" in sys.argv else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;"

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);") as w:
    w.write("INSERT INTO jobs VALUES (1, '50'), (2, NULL), (3, '7'), (4, '90')")
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = []
    for n, sql in enumerate(VIEWS):
        home, got = w.rows(f"SELECT * FROM v{n}", 2), w.exported(f"SELECT * FROM v{n}")
        wrong += [f"{sql}: {home} at the home, {got} in the export"] * (got != home)
    finish(not wrong, "\n".join(wrong) or "the export's views agree with the home's")
