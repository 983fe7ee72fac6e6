"""A plain restore no longer names a table whose rows the releases dropped, if another table has had its name."""

# C5. In the control the releases drop each table under its own name, in one step.

import sys

from harness import finish
from schemas_kit import Workspace, workspace

SCHEMA = """CREATE TABLE jobs(cost); CREATE TABLE notes(text);
    CREATE VIRTUAL TABLE docs USING fts5(body);"""
AGAIN = "CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);"
WAYS = {
    ("renamed", "notes"): [
        """ALTER TABLE notes RENAME TO old_notes; CREATE TABLE notes(body);
            UPDATE jobs SET cost = cost * 100;""",
        "DROP TABLE old_notes;",
    ],
    ("search", "docs"): ["ALTER TABLE docs RENAME TO old_docs;" + AGAIN, "DROP TABLE old_docs;"],
    ("refilled", "docs"): [
        f"""CREATE TABLE kept AS SELECT body FROM docs; DROP TABLE docs; {AGAIN}
            INSERT INTO docs SELECT body FROM kept; DROP TABLE kept;""",
        "DROP TABLE docs;",
    ],
}

with workspace() as first:
    silent = []
    for (name, table), releases in WAYS.items():
        w = Workspace(first.c, SCHEMA, name)
        w.write("INSERT INTO notes VALUES ('call back')", "INSERT INTO docs VALUES ('boiler')")
        w.write("INSERT INTO jobs VALUES (4), (5)")
        then = w.moment()
        for sql in [f"DROP TABLE {table};"] if "--control" in sys.argv else releases:
            w.publish(sql, retire_before=w.version + 1)
        w.write("DELETE FROM jobs")
        reply = w.restore_or_fail(then)
        if not any(table in it["dropped"] for it in reply["releases"]):
            silent.append(name)
    finish(
        not silent, f"expected each restore to name the dropped table, and these didn't: {silent}"
    )
