"""`--table jobs` is refused because a column is named like a seeded table.

Promise: C5.

With --control no client takes the seeded row's id.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = """
CREATE TABLE status(id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT,name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY,cost INT,status INT);"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO status(name) VALUES('open')", "INSERT INTO jobs VALUES(1,5,1)")
    before: str = moment()
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO status(name) VALUES('mine')")
    shop.publish(
        "INSERT INTO status(name) VALUES('seed');ALTER TABLE jobs ADD cents; UPDATE jobs SET cents=cost*100;"
    )
    assert shop.upgrades("acme")
    shop.write("acme", "DELETE FROM jobs")
    done = c.cli("db", "restore", "acme", before, "--table", "jobs")
    rows: Rows = c.rows("acme", "SELECT count(*) FROM jobs")
finish(rows == [[1]], f"expected [[1]], got {rows}: {(done.stdout + done.stderr)!r}")
