"""An undo gives Ann's job to a stranger, if a later release dropped and remade the parent table.

Promise: ST7, and support.md: "An old row's children never go to a newer row."
Cause: `wiped::forerunner` knows only the tables that the undone version itself remade. For a later
one, `reused` compares the new table with itself, and finds no id that has passed to another row.
With --control the later release empties the table, and doesn't remake it.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

CUSTOMERS: str = "CREATE TABLE cust(id INTEGER PRIMARY KEY, name TEXT);"
JOBS: str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, cust INT REFERENCES cust(id));"

with cluster() as c:
    shop = Shop(c, CUSTOMERS + JOBS, "acme")
    shop.write("acme", "INSERT INTO cust VALUES (1, 'Ann')")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Pump', 1)")
    shop.publish("UPDATE jobs SET cust = NULL;")
    assert shop.upgrades("acme")
    shop.publish("DELETE FROM cust;" if IS_CONTROL else "DROP TABLE cust;" + CUSTOMERS)
    assert shop.upgrades("acme")
    shop.write("acme", "INSERT INTO cust(name) VALUES ('Bob')")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    assert done.returncode == 0 or "`--accept later:3`" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", "SELECT title, name FROM jobs JOIN cust ON cust.id = jobs.cust")
finish(["Pump", "Bob"] not in rows, f"the pump was Ann's, and the jobs are {rows}: {done.stdout!r}")
