"""After a contraction, an older client's running total stops counting if any new trigger on that table updates the copy.

Promise: 'If you drop a trigger together with the tables or columns that it uses, they still fire it, unless a newer
trigger has taken over its work' (V17, docs/schema-changes.md).

A trigger that only tidies the copy, as this one fills its NULLs, has not taken over the total.

`--control` leaves out the new trigger.
"""

import sys

from harness import cluster, finish

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE quotes(id INTEGER PRIMARY KEY, price INT); CREATE TABLE lines(quote, pounds);
        CREATE TRIGGER total AFTER INSERT ON lines BEGIN UPDATE quotes SET price = price + new.pounds WHERE id = new.quote; END""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO quotes VALUES (1, 1)")
    TO, BACK = (
        "UPDATE quotes SET cents = new.price * 100 WHERE id = new.id;",
        "UPDATE quotes SET price = new.cents / 100 WHERE id = new.id;",
    )
    c.publish(
        "field",
        2,
        f"""ALTER TABLE quotes ADD COLUMN cents INT; UPDATE quotes SET cents = price * 100;
        CREATE TRIGGER a AFTER INSERT ON quotes WHEN new.cents IS NULL BEGIN {TO} END;
        CREATE TRIGGER b AFTER UPDATE OF price ON quotes WHEN new.price IS NOT new.cents / 100 BEGIN {TO} END;
        CREATE TRIGGER c AFTER INSERT ON quotes WHEN new.price IS NULL BEGIN {BACK} END;
        CREATE TRIGGER d AFTER UPDATE OF cents ON quotes WHEN new.price IS NOT new.cents / 100 BEGIN {BACK} END;""",
    )
    c.publish(
        "field",
        3,
        "".join(f"DROP TRIGGER {it};" for it in [*"abcd", "total"])
        + "ALTER TABLE quotes DROP COLUMN price;"
        + (
            ""
            if IS_CONTROL
            else "CREATE TRIGGER zero AFTER INSERT ON lines BEGIN UPDATE quotes SET cents = 0 WHERE id = new.quote AND cents IS NULL; END"
        ),
    )
    c.rows("acme/schema/1", "INSERT INTO lines VALUES (1, 5)")
    got = [c.rows(f"acme/schema/{v}", "SELECT * FROM quotes") for v in (1, 3)]
    finish(
        got == [[[1, 6]], [[1, 600]]],
        f"after a line of 5 on a quote of 1, versions 1 and 3 read {got}",
    )
