"""`--only-deleted --without-release` leaves out the last row's children, though the release deleted nothing."""

from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY, name, credit);
    CREATE TABLE jobs(customer REFERENCES customers);"""
RELEASE = """DELETE FROM customers WHERE name = 'demo';
    INSERT INTO customers(name) SELECT 'house'; UPDATE customers SET credit = credit * 100;"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO customers VALUES (1, 'ann', 5), (2, 'bob', 7)")
    w.write("INSERT INTO jobs VALUES (1), (2)")
    then = w.moment()
    w.publish(RELEASE)
    w.write("DELETE FROM jobs")
    w.restore_or_fail(then, only_deleted=True, without_releases=[2])
    got = w.rows("SELECT * FROM jobs")
    finish(got == [[1], [2]], f"expected both jobs, got {got}")
