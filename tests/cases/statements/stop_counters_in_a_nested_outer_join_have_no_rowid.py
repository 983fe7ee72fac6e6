"""Beside a `*`, an older client can't name the rowid of `sqlite_sequence` in an outer join in parentheses."""

from harness import finish
from schemas_kit import workspace

JOIN = "(jobs LEFT JOIN sqlite_sequence s USING (name))"

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, name)") as w:
    w.publish("CREATE TABLE sites(id INTEGER PRIMARY KEY AUTOINCREMENT)")
    w.write("INSERT INTO jobs(name) VALUES ('jobs')")
    got = w.attempt(f"SELECT * FROM (SELECT 1) JOIN {JOIN} ON s.rowid > 0", 1)
    finish(got == [[1, 1, "jobs", 1]], f"the query got {got}")
