"""A row's history begins at its copy, and doesn't say so, if its table was dropped and came back through two others."""

# H6.

from harness import finish
from schemas_kit import workspace

with workspace() as w:
    w.write(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title)",
        "INSERT INTO jobs VALUES (1, 'boiler')",
        "UPDATE jobs SET title = 'roof'",
        "CREATE TABLE bak AS SELECT * FROM jobs",
        "DROP TABLE jobs",
        "CREATE TABLE new(id INTEGER PRIMARY KEY, title, note)",
        "INSERT INTO new(id, title) SELECT id, title FROM bak",
        "ALTER TABLE new RENAME TO jobs",
    )
    said = " ".join(w.c.cli("db", "row", "acme", "jobs", 1).stdout.replace("─", "").split())
    finish(
        "boiler" in said or "copy" in said, f"expected the earlier history or a word of it: {said}"
    )
