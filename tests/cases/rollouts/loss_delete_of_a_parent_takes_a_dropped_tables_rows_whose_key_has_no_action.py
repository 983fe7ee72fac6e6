"""After a release drops a child table, a newer client's delete takes older clients' rows, whose foreign key has no action."""

from harness import Failure, cluster, finish

TABLES = """CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE invoices(id INTEGER PRIMARY KEY, job INTEGER NOT NULL REFERENCES jobs)"""

with cluster() as c:
    c.publish("field", 1, TABLES)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    c.rows("acme", "INSERT INTO invoices VALUES (7, 1)")
    try:
        c.publish("field", 2, "DROP TABLE invoices")
        c.rows("acme/schema/2", "DELETE FROM jobs")
    except Failure as failure:
        finish(failure.status in (200, 400), f"it was refused with {failure}")
    left = c.rows("acme/schema/1", "SELECT * FROM invoices")
    finish(left == [[7, 1]], f"the older client's invoices are {left}")
