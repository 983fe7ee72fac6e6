"""`--only-deleted --without-release` leaves out the newest customer's jobs, though no id was given out again."""

# The release's DELETE matches nothing, and the table has AUTOINCREMENT. The control has no DELETE.

import sys

from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY AUTOINCREMENT, name, credit);
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer REFERENCES customers(id));"""
CLEAN = "" if "--control" in sys.argv else "DELETE FROM customers WHERE name = 'demo';"
RELEASE = """INSERT INTO customers(name, credit) VALUES ('house', 0);
    UPDATE customers SET credit = credit * 100;"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO customers VALUES (1, 'ann', 5), (2, 'bob', 7)")
    w.write("INSERT INTO jobs VALUES (1, 1), (2, 2)")
    then = w.moment()
    w.publish(CLEAN + RELEASE)
    w.write("DELETE FROM jobs")
    # Without the option it is refused, and the refusal advises it.
    tables = w.restore_or_fail(then, only_deleted=True, without_releases=[2])["tables"]
    got, left = w.rows("SELECT * FROM jobs"), [(t["table"], t.get("left_out")) for t in tables]
    finish(got == [[1, 1], [2, 2]], f"expected both jobs, got {got}, with {left} left out")
