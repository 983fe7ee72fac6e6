"""An undo hands a restored row to a stranger, if a later release deleted its parent and inserted a row that got the same id.

Version 2 deletes Bob's job. Version 3 removes customers with no jobs and adds "Walk-in", who gets Bob's id. Undoing
2 brings the job back as Walk-in's, with nothing left and no note. If a client does the same, the job is left and
listed.

Promise: ST7: a row whose going back would break a foreign key stays, and is listed.

Cause: `reused` in crates/history/src/routes/restore/undo/later.rs passes `Refills::default()`, so an upgrade's
delete and insert of one id read as an update. Restores use `Refills::find`.

With --control a client makes the second change. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, customer INTEGER REFERENCES customers);"""
TIDY: list[str] = [
    "DELETE FROM customers WHERE id NOT IN (SELECT customer FROM jobs)",
    "INSERT INTO customers(name) VALUES ('Walk-in')",
]

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write(
        "acme",
        "INSERT INTO customers VALUES (1, 'Ann'), (2, 'Bob')",
        "INSERT INTO jobs VALUES (1, 'Pump', 2), (2, 'Valve', 1)",
    )
    shop.publish("DELETE FROM jobs WHERE id = 1;")
    assert shop.upgrades("acme")
    if IS_CONTROL:
        shop.write("acme", *TIDY)
    else:
        shop.publish(";".join(TIDY))
        assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", "SELECT title, name FROM jobs JOIN customers c ON c.id = customer")
finish(["Pump", "Walk-in"] not in rows, f"Bob's job was the pump, and the jobs are {rows}")
