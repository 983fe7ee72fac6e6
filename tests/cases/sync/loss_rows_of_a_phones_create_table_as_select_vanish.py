"""A phone's CREATE TABLE AS SELECT reaches the home empty, and the next pull empties the phone's too.

Y1: a push applies wholly.

Cause: Turso logs the new table's definition but none of its rows. The push is an ordinary CREATE TABLE, so
the server probably can't tell. The manual doesn't list it.

With --control, the phone creates the table and then fills it.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)"
IN_TWO = ["CREATE TABLE archive(id, state)", "INSERT INTO archive SELECT * FROM jobs"]
ORDERS = IN_TWO if CONTROL else ["CREATE TABLE archive AS SELECT * FROM jobs"]

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open'), (7, 'open')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    refusal = phone.refusal(*ORDERS, "DELETE FROM jobs", "push", "pull")
    got = c.rows("acme", "SELECT * FROM archive")
    finish(*verdict(refusal, got, [[1, "open"], [7, "open"]]))
