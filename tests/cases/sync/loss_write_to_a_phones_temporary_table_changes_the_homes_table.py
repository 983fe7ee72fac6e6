"""A phone's writes to a temporary table are pushed to the home's table of that name.

Y1 and P1: a push applies what the phone wrote to the database, and confirmed rows stay.

Cause: Turso logs a temporary table's rows under its bare name, and `Push::rewrite` runs them. If the name is
the temporary table's alone, the client sends an INSERT with no columns, so that push and all later
ones get SQL_PARSE_ERROR. Run this with --own-name to see that. The manual warns of neither.

With --control, the phone makes no temporary table.
"""

import sys

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)"
NAME = "picked" if "--own-name" in sys.argv else "jobs"

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open'), (7, 'open')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("UPDATE jobs SET state = 'done' WHERE id = 7")
    if not CONTROL:
        phone.sql(f"CREATE TEMP TABLE {NAME}(id INTEGER PRIMARY KEY, state)")
        phone.sql(f"INSERT INTO temp.{NAME} VALUES (1, 'draft')")
    refusal = phone.refusal("push", "pull")
    if "SQL_PARSE_ERROR" in refusal:
        finish(False, f"the edit is stranded, as the next push also gets: {phone.refusal('push')}")
    got = c.rows("acme", "SELECT * FROM jobs")
    if refusal and ("temporary table" not in refusal or got != [[1, "open"], [7, "open"]]):
        finish(False, f"the home has {got} after: {refusal}")
    finish(*verdict(refusal, got, [[1, "open"], [7, "done"]]))
