"""After a release renames a table, `sqlite_sequence` lists it under both names to every client."""

from harness import finish
from schemas_kit import workspace

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT)") as w:
    w.publish("ALTER TABLE jobs RENAME TO tasks")
    w.write("INSERT INTO tasks DEFAULT VALUES", version=2)
    got = w.rows("SELECT name FROM sqlite_sequence ORDER BY 1", 2)
    finish(got == [["tasks"]], f"expected one counter, got {got}")
