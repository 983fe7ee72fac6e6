"""A `FULL JOIN` with no equality is refused once one side outgrows memory, where other joins spill."""

# H5, P5. The size of a list is unknown, so the wide side stays the one that is held.

from admitted_kit import IS_CONTROL
from harness import Failure, cluster, finish

SQL = """SELECT count(*), max(length(s))
         FROM (SELECT id, repeat(s || id, 3000) s FROM t) a
         FULL JOIN (SELECT unnest(ARRAY[substr(_db, 2)::int]) id FROM t WHERE id = 1) b
         ON a.id < b.id"""
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
          INSERT INTO t SELECT i, 'x' FROM n"""

memory = "2GiB" if IS_CONTROL else "64MiB"
with cluster("--lakes", 1, "--set", f'lake.query_memory="{memory}"') as c:
    c.publish("field", 1, "CREATE TABLE t(id INTEGER PRIMARY KEY, s TEXT);")
    for db in range(8):
        c.create(f"d{db}", "field")
        c.rows(f"d{db}", FILL)
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(False, f"the join was refused: {failure}")
    finish(got == [[8122, 15000]], f"expected [[8122, 15000]], got {got}")
