"""An older client's REPLACE runs a trigger's steps out of order, so a newer column is computed from stale values.

Promise: an older client's REPLACE does to newer columns and tables what its UPDATE would, and the update's triggers
compute those columns again (V4, docs/schema-changes.md, What older clients keep).

Cause: a save splits a trigger that writes both seen and unseen things, and runs the unseen steps first. Where those
read what a seen step writes, the REPLACE is now refused (crates/schema/src/lens/saves/steps.rs).

`--control` saves by UPDATE.
"""

import sys

from harness import Failure, cluster, finish

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    TOTAL = "UPDATE customers SET total = (SELECT sum(cost) FROM jobs WHERE customer = new.customer) WHERE id = new.customer;"
    LOG = "INSERT INTO log(job) VALUES (new.id);"
    TIER = "UPDATE customers SET tier = iif(total > 100, 'gold', 'basic') WHERE id = new.customer;"
    DETAIL = "INSERT INTO details VALUES (last_insert_rowid(), new.cost);"

    def both(body: str) -> str:
        return "".join(
            f"CREATE TRIGGER on_{e} AFTER {e} ON jobs BEGIN {body} END;"
            for e in ("INSERT", "UPDATE")
        )

    c.publish(
        "field",
        1,
        """CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer INT, cost INT);
        CREATE TABLE customers(id INTEGER PRIMARY KEY, total INT); INSERT INTO customers VALUES (1, 0);
        CREATE TABLE log(id INTEGER PRIMARY KEY, job INT);"""
        + both(TOTAL + LOG),
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1, 0), (2, 1, 5)")
    c.publish(
        "field",
        2,
        """ALTER TABLE customers ADD COLUMN tier TEXT DEFAULT 'basic';
        CREATE TABLE details(log INT REFERENCES log, cost INT);
        DROP TRIGGER on_insert; DROP TRIGGER on_update;"""
        + both(TOTAL + TIER + LOG + DETAIL),
    )
    UPDATE = "UPDATE jobs SET cost = 500 WHERE id = 2"
    try:
        c.rows("acme/schema/1", UPDATE if IS_CONTROL else "REPLACE INTO jobs VALUES (2, 1, 500)")
    except Failure as refusal:
        if "use an UPDATE or an upsert" not in str(refusal):
            raise
        assert c.rows("acme/schema/2", "SELECT cost FROM jobs WHERE id = 2") == [[5]]
        c.rows("acme/schema/1", UPDATE)
    got = [
        c.rows("acme/schema/2", it)
        for it in ("SELECT total, tier FROM customers", "SELECT * FROM details")
    ]
    finish(
        got == [[[500, "gold"]], [[3, 500]]],
        f"the customer is {got[0]}, and the detail of log row 3 is {got[1]}",
    )
