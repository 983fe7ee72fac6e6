"""An undo keeps a row's damage if a remade column's old value breaks its new CHECK.

Promise: ST7.
Cause: `wiped::pair` went by name alone, and the row was refused whole.
With --control the column is not remade.
"""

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
    shop.publish(
        "UPDATE jobs SET cost=1;"
        if IS_CONTROL
        else (
            "ALTER TABLE jobs DROP COLUMN state;"
            " ALTER TABLE jobs ADD state INTEGER CHECK(state IN (0,1));"
            " UPDATE jobs SET cost=1;"
        )
    )
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows("acme", "SELECT sum(cost) FROM jobs")
finish(rows == [[210]], f"expected [[210]], got {rows}: {(done.stdout + done.stderr)!r}")
