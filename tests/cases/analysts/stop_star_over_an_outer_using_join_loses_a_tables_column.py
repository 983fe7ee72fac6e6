"""With a `*` over three tables that a LEFT JOIN … USING joins, a shared column can't be named."""

# H5. It is dropped from the join, and not only from the star, if the first table's name sorts last.
# The control selects 1 in place of the star.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

SQL = f"""SELECT count(*) FROM parts x WHERE EXISTS (SELECT {1 if CONTROL else "*"}
          FROM parts LEFT JOIN customers USING (_db) JOIN jobs USING (_db)
          WHERE jobs._db = x._db)"""
PLAIN = f"""SELECT {1 if CONTROL else "*"}
            FROM parts LEFT JOIN customers USING (_db) JOIN jobs USING (_db)
          WHERE jobs._db = 'acme'"""

with cluster() as c:
    tables = {"parts": "p", "customers": "c", "jobs": "j"}
    c.publish("field", 1, "".join(f"CREATE TABLE {t}({n} INTEGER);" for t, n in tables.items()))
    c.create("acme", "field")
    for table in tables:
        c.rows("acme", f"INSERT INTO {table} VALUES (1)")
    got: list[object] = []
    for sql, measure in ((SQL, lambda rows: rows[0][0]), (PLAIN, len)):
        try:
            got.append(measure(c.lake("field", sql)))
        except Failure as failure:
            got.append(str(failure)[:80])
    finish(got == [1, 1], f"expected [1, 1], got {got}")
