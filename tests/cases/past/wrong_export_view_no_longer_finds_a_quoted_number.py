"""In an export, a view that compares a retyped column with text through brackets or IN finds nothing."""

# C3. The column is converted there too, but the conversion has no affinity, and the
# text beside it stays text. The control has no retype.

import sys

from harness import finish
from schemas_kit import workspace

VIEWS = [
    "SELECT id FROM jobs WHERE (cost) = '50'",
    "SELECT id FROM jobs WHERE cost COLLATE NOCASE = '50'",
    "SELECT id FROM jobs WHERE '50' IS NOT cost",
    "SELECT id FROM jobs WHERE CASE '50' WHEN cost THEN 1 END",
    "SELECT 1 WHERE '50' IN (SELECT cost FROM jobs)",
    "SELECT 1 WHERE (SELECT cost FROM jobs WHERE id = 2) = '50'",
    "SELECT id FROM t WHERE cost IN (SELECT cost FROM jobs)",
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
