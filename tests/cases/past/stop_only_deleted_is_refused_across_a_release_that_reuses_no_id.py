"""`--only-deleted` is refused across a release that tidies, seeds and converts an AUTOINCREMENT table."""

# Its DELETE matches nothing, and no id can be given out again. The control has no DELETE.

import sys

from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY AUTOINCREMENT, name, credit);
    CREATE TABLE jobs(title);"""
CLEAN = "" if "--control" in sys.argv else "DELETE FROM customers WHERE name = 'demo';"
RELEASE = """INSERT INTO customers(name, credit) VALUES ('house', 0);
    UPDATE customers SET credit = credit * 100;"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO customers VALUES (1, 'ann', 5), (2, 'bob', 7)")
    w.write("INSERT INTO jobs VALUES ('boiler')")
    then = w.moment()
    w.publish(CLEAN + RELEASE)
    w.write("DELETE FROM jobs")
    w.restore_or_fail(then, only_deleted=True)
    got = w.rows("SELECT title, credit FROM jobs, customers WHERE id = 1")
    finish(got == [["boiler", 500]], f"expected the job, beside the customer, got {got}")
