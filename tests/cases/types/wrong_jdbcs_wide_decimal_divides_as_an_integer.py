"""A bound BigDecimal that is whole and past 2^53 divides as an integer, so a share is 0 where PostgreSQL gives 0.5.

H5, H23. With --control, the number is 2^53 exactly, and the same query gives 0.5.
"""

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from jdbc_kit import java

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE meters(id INTEGER PRIMARY KEY, nanos INTEGER)")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO meters VALUES (1, {2**52})")
    settle(c, "field")
    got = java(
        c,
        f"""var query = db.prepareStatement("SELECT round(nanos / ?, 2) FROM meters");
        query.setBigDecimal(1, new BigDecimal("{2**53 + (not CONTROL)}")); System.out.print(all(query).get(0));""",
    )
    finish(got.startswith(("0.5", "refused")), f"the share is {got}")
