"""An undo gives Cy's job to Bob, who took her id, if they differ only in columns added since the upgrade.

Promise: ST7, and support.md: "An old row's children never go to a newer row." 0.4.0 leaves the job out.
The same output says of Cy's row that "its key has been used since".
Cause: `is_back` in undo/references.rs took any row with the old values for the old row. It blanked added columns,
and never asked whether the undo had put the row back. Once `name` is split, only the id was compared.
With --control the customers' columns stay as they are.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

TABLES: str = """CREATE TABLE cust(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, cust INT REFERENCES cust(id) ON DELETE CASCADE);"""
SPLIT: str = """ALTER TABLE cust ADD first TEXT; ALTER TABLE cust ADD last TEXT;
UPDATE cust SET first = name; ALTER TABLE cust DROP name;"""

with cluster() as c:
    shop = Shop(c, TABLES, "acme")
    shop.write("acme", "INSERT INTO cust VALUES (1, 'Ann'), (2, 'Cy')")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Pump', 1), (2, 'Roof', 2)")
    shop.publish("DELETE FROM cust WHERE id = 2;")
    assert shop.upgrades("acme")
    shop.publish("CREATE TABLE other(x);" if IS_CONTROL else SPLIT, retire_before=3)
    assert shop.upgrades("acme")
    name: str = "name" if IS_CONTROL else "first"
    shop.write("acme", f"INSERT INTO cust({name}) VALUES ('Bob')")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    assert done.returncode == 0, done.stderr
    rows: Rows = c.rows("acme", f"SELECT title, {name} FROM jobs JOIN cust ON cust.id = jobs.cust")
finish(["Roof", "Bob"] not in rows, f"the roof was Cy's, and the jobs are {rows}")
