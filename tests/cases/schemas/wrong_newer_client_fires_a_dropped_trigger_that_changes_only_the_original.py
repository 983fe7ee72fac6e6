"""After a contraction, a newer client's insert fires a dropped trigger that sets the old column alone, so versions read different values and an older client's save makes one up.

Promise: each version reads what the others write (V17). Version 1 gives a quote with no price the standard one, by a trigger
that the contraction drops. The newest client's quote has no cents, but older clients read 10 pounds. New since 0.5.0.

`--control` leaves that trigger out.
"""

import sys

from converting_kit import CONTRACT, COPY, TRIGGERS
from harness import cluster, finish

STANDARD = """CREATE TRIGGER standard AFTER INSERT ON quotes WHEN new.price IS NULL
BEGIN UPDATE quotes SET price = 10 WHERE id = new.id AND price IS NULL; END;"""

with cluster() as c:
    c.publish(
        "quoting",
        1,
        "CREATE TABLE quotes(id INTEGER PRIMARY KEY, price INTEGER);"
        + ("" if "--control" in sys.argv else STANDARD),
    )
    c.create("cove", "quoting")
    c.publish("quoting", 2, COPY + TRIGGERS)
    c.publish("quoting", 3, "DROP TRIGGER IF EXISTS standard;" + CONTRACT)
    c.rows("cove/schema/3", "INSERT INTO quotes(id) VALUES (1)")
    [[price]] = c.rows("cove/schema/1", "SELECT price FROM quotes")
    [[cents]] = c.rows("cove/schema/3", "SELECT cents FROM quotes")
    c.rows("cove/schema/1", "UPDATE quotes SET price = price")
    [[later]] = c.rows("cove/schema/3", "SELECT cents FROM quotes")
    finish(
        (price and price * 100) == cents == later,
        f"the older client reads {price} pounds and the newest {cents} cents, and {later} after an unchanged save",
    )
