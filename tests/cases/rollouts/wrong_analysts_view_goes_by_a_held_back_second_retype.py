"""Analysts' views go by a held-back retype, if the database has taken an earlier one of that column.

H21. With --control the first type is the second, so that the column is retyped only once.
"""

from harness import Rows, cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

FIRST: str = "TEXT" if IS_CONTROL else "INTEGER"
SCHEMA: str = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, code {FIRST});
CREATE VIEW late AS SELECT id FROM jobs WHERE code > 10;"""

with cluster("--lakes", 1) as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.publish("ALTER TABLE jobs ALTER COLUMN code TO code TEXT;")
    assert shop.upgrades("acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'pump', '9'), (2, 'pump', '007')")
    shop.publish(
        """ALTER TABLE jobs ALTER COLUMN code TO code REAL;
        CREATE UNIQUE INDEX one_title ON jobs(title);"""
    )
    assert not shop.upgrades("acme")
    home: Rows = c.rows("acme", "SELECT id FROM late")
    until(lambda: c.lake("shop", "SELECT id FROM late") == home, 30)
    lake: Rows = c.lake("shop", "SELECT id FROM late")
finish(home == lake, f"the home has {home}, and analysts get {lake}")
