"""An undo of remade tables gives Ann's job to Zed, who got her id.

Promise: ST7.
Cause: `reused` saw no delete under the new table's id.
With --control Zed is not added.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(
        c,
        (
            "CREATE TABLE cust(id INTEGER PRIMARY KEY,name TEXT);"
            " CREATE TABLE jobs(id INTEGER PRIMARY KEY,cust INT REFERENCES cust(id));"
        ),
        "acme",
    )
    shop.write(
        "acme", "INSERT INTO cust VALUES(1,'Ann'),(2,'Bob')", "INSERT INTO jobs VALUES(1,1),(2,2)"
    )
    shop.publish(
        "DROP TABLE jobs;"
        " DROP TABLE cust;"
        " CREATE TABLE cust(id INTEGER PRIMARY KEY,name TEXT,x);"
        " CREATE TABLE jobs(id INTEGER PRIMARY KEY,cust INT REFERENCES cust(id),x);"
    )
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO cust(name) VALUES('Zed')")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    rows: Rows = c.rows(
        "acme", "SELECT count(*) FROM jobs JOIN cust ON cust.id=jobs.cust WHERE name='Zed'"
    )
finish(rows == [[0]], f"expected [[0]], got {rows}: {(done.stdout + done.stderr)!r}")
