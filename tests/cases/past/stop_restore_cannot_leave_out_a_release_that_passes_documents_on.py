"""`--without-release` fails if the release refills an FTS5 table through a temporary or a renamed table."""

from harness import finish
from schemas_kit import Workspace, workspace

SCHEMA = "CREATE VIRTUAL TABLE docs USING fts5(body); CREATE TABLE jobs(cost);"
REFILL = """UPDATE jobs SET cost = 0; DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs SELECT body FROM kept; DROP TABLE kept;"""
FIRST = "CREATE TABLE first AS SELECT body FROM docs;"
WAYS = {
    "temporary": "CREATE TEMP TABLE kept AS SELECT body FROM docs;",
    "renamed": FIRST + "ALTER TABLE first RENAME TO kept;",
    "twice": FIRST + "CREATE TABLE kept AS SELECT body FROM first; DROP TABLE first;",
}

with workspace() as first:
    for name, way in WAYS.items():
        w = Workspace(first.c, SCHEMA, name)
        w.write("INSERT INTO docs VALUES ('boiler')", "INSERT INTO jobs VALUES (40)")
        then = w.moment()
        w.publish(way + REFILL)
        w.restore_or_fail(then, without_releases=[2])
        got = w.rows("SELECT cost, body FROM jobs, docs('boilers')")
        if got != [[40, "boiler"]]:
            finish(False, f"{name}: expected the cost and the document, got {got}")
    finish(True, "each kept its document")
