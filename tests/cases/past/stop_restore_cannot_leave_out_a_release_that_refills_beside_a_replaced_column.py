"""`--without-release` is refused if the release refills a virtual table, and replaces an unrelated table's column."""

# It says that docs is filled from what was put into jobs, which is untrue. The control leaves jobs alone.

import sys

from harness import finish
from schemas_kit import workspace

REFILL = """CREATE TABLE kept AS SELECT body FROM docs; DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs SELECT body FROM kept; DROP TABLE kept;"""
REPLACE = "ALTER TABLE jobs DROP cost; ALTER TABLE jobs ADD cost INT;"
SCHEMA = (
    "CREATE VIRTUAL TABLE docs USING fts5(body); CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost);"
)

with workspace(SCHEMA) as w:
    w.write("INSERT INTO docs VALUES ('boiler')", "INSERT INTO jobs VALUES (1, 40)")
    then = w.moment()
    w.publish(REFILL + ("" if "--control" in sys.argv else REPLACE))
    w.restore_or_fail(then, without_releases=[2])
    got = w.rows("SELECT cost, body FROM jobs, docs")
    finish(got == [[40, "boiler"]], f"expected the cost and the document, got {got}")
