"""Across databases, an inner join that selects a BOOLEAN column fails with an internal error."""

# H5. It is the manual's own kind of join, on `_db` and a key. The control declares INTEGER.

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from nodes import ask_lake

SQL = """SELECT j.id, j.done, c.name
         FROM jobs j JOIN customers c ON c._db = j._db AND c.id = j.customer ORDER BY 1"""

with cluster() as c:
    done = "INTEGER" if CONTROL else "BOOLEAN"
    jobs = f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer INTEGER, done {done});"
    c.publish("field", 1, jobs + "CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO customers VALUES (1, 'Ann')")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1, 1), (2, 1, 0)")
    settle(c, "field")
    reply = ask_lake(c, "field", SQL)
    finish(reply["rows"] == [[1, 1, "Ann"], [2, 0, "Ann"]], reply.get("failure") or str(reply))
