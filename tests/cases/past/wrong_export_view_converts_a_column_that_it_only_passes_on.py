"""In an export, a view with any DISTINCT, UNION, NATURAL or ORDER BY 1 reads '007' as 7 everywhere."""

# C3. The table was swapped for a converted one even if the retyped column is only passed
# on or read as text, so rows go missing and values change. The control has no retype.

import sys

from harness import finish
from schemas_kit import workspace

VIEWS = [
    "SELECT * FROM jobs ORDER BY 1",
    "SELECT id, cost FROM jobs WHERE id IN (SELECT DISTINCT id FROM t)",
    "SELECT DISTINCT id, cost FROM jobs WHERE cost LIKE '0%'",
    "SELECT DISTINCT 'x' || cost FROM jobs",
    "SELECT id FROM jobs NATURAL JOIN (SELECT id FROM t) WHERE cost LIKE '0%'",
    "SELECT id FROM jobs ORDER BY cost || '', id",
]
RETYPE = "" if "--control" in sys.argv else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;"

with workspace(
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT); CREATE TABLE t(id, cost TEXT);"
) as w:
    w.write("INSERT INTO jobs VALUES (1, '7'), (2, '50'), (3, '007')")
    w.write("INSERT INTO t SELECT * FROM jobs")
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = []
    for n, sql in enumerate(VIEWS):
        home, got = w.rows(f"SELECT * FROM v{n}", 2), w.exported(f"SELECT * FROM v{n}")
        wrong += [f"{sql}: {home} at the home, {got} in the export"] * (got != home)
    finish(not wrong, "\n".join(wrong) or "the export's views agree with the home's")
