"""A database can't be forked if SQLite takes an indexed table for part of its FTS5 index."""

# C1. The table is made last, as the index's own are, and so must its index be.

from harness import cluster, finish

with cluster() as c:
    c.create("acme")
    for sql in (
        "CREATE TABLE notes_content(id INTEGER PRIMARY KEY, body TEXT)",
        "CREATE INDEX by_body ON notes_content(body)",
        "CREATE TRIGGER g AFTER DELETE ON Notes_Content BEGIN SELECT 1; END",
        "INSERT INTO notes_content VALUES (1, 'boiler')",
        "CREATE VIRTUAL TABLE notes USING fts5(body, content='notes_content', content_rowid='id')",
        "INSERT INTO notes(notes) VALUES ('rebuild')",
    ):
        c.rows("acme", sql)
    done = c.cli("db", "create", "copy", "--region", c.region, "--from", "acme")
    if done.returncode:
        finish(False, done.stderr.strip())
    for sql in ("SELECT name FROM sqlite_schema ORDER BY 1", "SELECT * FROM notes('boiler')"):
        if c.rows("copy", sql) != c.rows("acme", sql):
            finish(False, f"{sql} gives {c.rows('copy', sql)}")
    finish(True, "the fork is whole")
