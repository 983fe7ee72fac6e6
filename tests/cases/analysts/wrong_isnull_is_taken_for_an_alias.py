"""`SELECT hours ISNULL` gives the hours, where PostgreSQL and SQLite say whether they are NULL."""

# H5. The parser (analytics/src/dialect/syntax/grammar.rs) knows NOTNULL but not ISNULL, and reads
# that as an alias with no AS. The control writes IS NULL.

import sys

from harness import Failure, cluster, finish

TEST = "IS NULL" if "--control" in sys.argv else "ISNULL"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(hours) VALUES (1), (0), (NULL)")
    sql = f"SELECT id, hours {TEST} FROM jobs ORDER BY id"
    want = c.rows("acme", sql)
    try:
        got = c.lake("field", sql)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
