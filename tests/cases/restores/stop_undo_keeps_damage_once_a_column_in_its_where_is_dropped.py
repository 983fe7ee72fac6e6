"""An undo keeps constant damage once a later release drops a column of its WHERE.

Promise: ST7.
Cause: `Outflow::parts` counts any read.
With --control the column stays.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE cust(id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, name TEXT, rate INT);
CREATE TABLE jobs(id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, cust INT REFERENCES cust(id),
cost INT, state TEXT, legacy INT);"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write(
        "acme",
        "INSERT INTO cust VALUES(1,'Ann',2),(2,'Bob',3)",
        "INSERT INTO jobs VALUES(1,1,50,'open',1),(2,2,70,'done',0),(3,1,90,NULL,1)",
    )
    shop.publish("UPDATE jobs SET state='void' WHERE legacy=1;")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.publish(
            "PRAGMA foreign_keys=OFF;"
            'CREATE TABLE "new_jobs"(id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, cust INT REFERENCES cust(id), cost INT, state TEXT);'
            ' INSERT INTO "new_jobs"(id,cust,cost,state) SELECT id,cust,cost,state FROM "jobs" ;'
            ' DROP TABLE "jobs";'
            ' ALTER TABLE "new_jobs" RENAME TO "jobs";',
            abandon_writes=["jobs.legacy"],
        )
        assert shop.upgrades("acme")
    said = insist(c, "acme", "--undo-upgrade", 2, option="--accept later:3")
    rows: Rows = c.rows("acme", "SELECT count(*) FROM jobs WHERE state='void'")
finish(rows == [[0]], f"expected [[0]], got {rows}: {said!r}")
