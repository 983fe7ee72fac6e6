"""row_number() follows its sorted subquery only until the SELECT gains a second, other window."""

# H5, and analysts.md: "With no ORDER BY of their own they follow that of their subquery". The
# order isn't carried through a window that has keys. The control leaves the other window out.

from admitted_kit import IS_CONTROL
from harness import cluster, finish

OTHER = "0" if IS_CONTROL else "sum(cost) OVER (PARTITION BY crew)"
SQL = f"""SELECT id, row_number() OVER () AS place, {OTHER}
    FROM (SELECT * FROM jobs ORDER BY cost DESC) j ORDER BY place"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew TEXT, cost INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'west', 7), (2, 'west', 900), (3, 'west', 50)")
    got = [row[0] for row in c.lake("field", SQL)]
    finish(got == [2, 3, 1], f"expected the dearest first, [2, 3, 1], got {got}")
