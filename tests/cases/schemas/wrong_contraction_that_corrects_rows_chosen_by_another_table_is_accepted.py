"""A contracting release may still change the new column unseen by older clients, if it picks its rows by another table. An older client's save then undoes that.

Promise: once the triggers are dropped, a migration can't change the copy except by copying the original again (V17, schema-changes.md).

`--control` copies the original once more, with no discount.
"""

import sys

from converting_kit import COPY, TABLES, TRIGGERS, UNTRIGGER
from harness import Failure, cluster, finish

FACTOR = 100 if "--control" in sys.argv else 90

with cluster() as c:
    c.publish("quoting", 1, TABLES)
    c.create("cove", "quoting")
    c.rows("cove", "INSERT INTO customers VALUES (3)")
    c.rows("cove", "INSERT INTO quotes VALUES (1, 50, 3)")
    c.publish("quoting", 2, COPY + TRIGGERS)
    try:
        c.publish(
            "quoting",
            3,
            UNTRIGGER
            + f"""UPDATE quotes SET cents = price * {FACTOR} WHERE customer IN (SELECT id FROM customers);
ALTER TABLE quotes DROP COLUMN price""",
        )
    except Failure as failure:
        finish(FACTOR == 90 and failure.is_clear_refusal, f"it was refused with {failure}")
    [[cents]] = c.rows("cove/schema/3", "SELECT cents FROM quotes")
    [[price]] = c.rows("cove/schema/1", "SELECT price FROM quotes")
    c.rows("cove/schema/1", f"UPDATE quotes SET price = {price}")
    [[later]] = c.rows("cove/schema/3", "SELECT cents FROM quotes")
    finish(
        price * 100 == cents == later,
        f"the newest client reads {cents} cents and the older {price} pounds, and an unchanged save leaves {later} cents",
    )
