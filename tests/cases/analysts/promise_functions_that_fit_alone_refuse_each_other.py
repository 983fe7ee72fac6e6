"""Queries that each fit in memory get `TOO_LARGE` if their functions make text at the same moment."""

# Each batch of rows takes over half of the node's memory, and only while its function runs.

from concurrent.futures import ThreadPoolExecutor

from admitted_kit import IS_CONTROL
from harness import Failure, cluster, finish

SQL = "SELECT max(length(repeat(s || id, 10000))) FROM t"
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
          INSERT INTO t SELECT i, 'x' FROM n"""

with cluster("--lakes", 1, "--set", 'lake.query_memory="64MiB"') as c:
    c.publish("field", 1, "CREATE TABLE t(id INTEGER PRIMARY KEY, s TEXT);")
    c.create("acme", "field")
    c.rows("acme", FILL)

    def ask(_: int) -> object:
        try:
            return c.lake("field", SQL)
        except Failure as failure:
            return str(failure)

    with ThreadPoolExecutor(1 if IS_CONTROL else 8) as pool:
        wrong = [got for got in pool.map(ask, range(32)) if got != [[50000]]]
    finish(not wrong, f"expected 32 answers, and {len(wrong)} were not: {wrong[:1]}")
