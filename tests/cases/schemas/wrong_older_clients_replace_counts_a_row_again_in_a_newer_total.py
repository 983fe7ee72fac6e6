"""An older client's `REPLACE` counts its row again in a newer counter or total.

Promise: its `REPLACE` of a row does to newer columns and tables what its `UPDATE` would (schema-changes.md). There are two ways.
A counter that has only triggers for inserts and deletes grows at each save under the same id. A total that has all three
triggers grows at each `REPLACE` that finds its row by a unique key.

`--control` saves the rows with `UPDATE`.
"""

import sys

from harness import cluster, finish

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE customers(id INTEGER PRIMARY KEY);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer INTEGER, title TEXT);
CREATE TABLE bills(id INTEGER PRIMARY KEY, ref TEXT UNIQUE, customer INTEGER, amount INTEGER)""",
    )
    c.create("acme", "field")
    c.publish(
        "field",
        2,
        """ALTER TABLE customers ADD jobs INTEGER NOT NULL DEFAULT 0; ALTER TABLE customers ADD owed INTEGER NOT NULL DEFAULT 0;
CREATE TRIGGER ji AFTER INSERT ON jobs BEGIN UPDATE customers SET jobs = jobs + 1 WHERE id = new.customer; END;
CREATE TRIGGER jd AFTER DELETE ON jobs BEGIN UPDATE customers SET jobs = jobs - 1 WHERE id = old.customer; END;
CREATE TRIGGER bi AFTER INSERT ON bills BEGIN UPDATE customers SET owed = owed + new.amount WHERE id = new.customer; END;
CREATE TRIGGER bu AFTER UPDATE ON bills BEGIN UPDATE customers SET owed = owed - old.amount WHERE id = old.customer;
UPDATE customers SET owed = owed + new.amount WHERE id = new.customer; END;
CREATE TRIGGER bd AFTER DELETE ON bills BEGIN UPDATE customers SET owed = owed - old.amount WHERE id = old.customer; END""",
    )
    c.rows("acme/schema/2", "INSERT INTO customers(id) VALUES (1)")
    old = "acme/schema/1"
    c.rows(old, "INSERT INTO jobs VALUES (1, 1, 'Fix pump')")
    c.rows(old, "INSERT INTO bills VALUES (1, 'A-1', 1, 50)")
    c.rows(
        old,
        "UPDATE jobs SET title = 'Fix valve'"
        if CONTROL
        else "REPLACE INTO jobs VALUES (1, 1, 'Fix valve')",
    )
    c.rows(
        old,
        "UPDATE bills SET amount = 70"
        if CONTROL
        else "REPLACE INTO bills(ref, customer, amount) VALUES ('A-1', 1, 70)",
    )
    [[jobs, owed]] = c.rows("acme/schema/2", "SELECT jobs, owed FROM customers")
    finish(
        [jobs, owed] == [1, 70],
        f"a customer with one job and one bill of 70 has {jobs} jobs and owes {owed}",
    )
