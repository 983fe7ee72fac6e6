"""`tidewater sql` shows text that isn't UTF-8 by its bytes, and tells it from a blob."""

from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "SELECT 1")
    done = c.cli("sql", "acme", "SELECT CAST(x'61fe' AS TEXT) AS a, x'61fe' AS b, 'é' AS c")
    shown = done.stdout.split()
    finish(shown[-5:] == ["CAST(x'61fe'", "AS", "TEXT)", "x'61fe'", "é"], done.stdout + done.stderr)
