"""SQLite's maps of a file's free pages count towards its cap, so a delete doesn't make room."""

from harness import cluster

FILL = """WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)
          INSERT INTO t SELECT zeroblob(100000) FROM n"""

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(v)")
    c.rows("acme", FILL)
    c.manage("PATCH", "databases/acme", {"max_bytes": 30_000})
    c.rows("acme", "DELETE FROM t")
    c.rows("acme", "INSERT INTO t VALUES (zeroblob(20000))")
