"""Once a column that a trigger keeps as a running total has been converted, every plain write of an older client counts twice, for good.

Promise: after an expanding and a contracting release each version reads what the others write, and a dropped trigger fires
"unless a newer trigger has taken over its work" (V17, V18, schema-changes.md). `quotes.price` is a running total of its lines,
and becomes `cents` as in the manual. The contraction must drop the total's trigger, as that names `price`, and makes it again
for `cents`. Older clients then fire both, and the conversion carries each to the other column. So it is if the total's table
is moved, and an audit log that is moved gets each entry twice.

`--control` changes the total's trigger in the expanding release.
"""

import sys

from converting_kit import CONTRACT, COPY, TRIGGERS
from harness import cluster, finish

ADD = "CREATE TRIGGER add_up AFTER INSERT ON lines BEGIN UPDATE quotes SET {0} = {0} + new.amount{1} WHERE id = new.quote; END;"
SWITCH = "DROP TRIGGER add_up;" + ADD.format("cents", " * 100")
EARLY, LATE = (SWITCH, "") if "--control" in sys.argv else ("", SWITCH)

with cluster() as c:
    c.publish(
        "quoting",
        1,
        """CREATE TABLE quotes(id INTEGER PRIMARY KEY, price INTEGER);
CREATE TABLE lines(id INTEGER PRIMARY KEY, quote INTEGER, amount INTEGER);"""
        + ADD.format("price", ""),
    )
    c.create("cove", "quoting")
    c.rows("cove", "INSERT INTO quotes VALUES (1, 0)")
    c.publish("quoting", 2, COPY + TRIGGERS + EARLY)
    c.publish("quoting", 3, LATE + CONTRACT)
    c.rows("cove/schema/3", "SELECT * FROM quotes")
    c.rows("cove/schema/1", "INSERT INTO lines VALUES (1, 1, 10)")
    [[price]] = c.rows("cove/schema/1", "SELECT price FROM quotes")
    [[cents]] = c.lake("quoting", "SELECT cents FROM quotes")
    finish(
        [price, cents] == [10, 1000],
        f"a quote with one line of 10 pounds costs {price} pounds, and {cents} cents for analysts",
    )
