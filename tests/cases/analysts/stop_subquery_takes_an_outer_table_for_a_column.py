"""`EXISTS (SELECT … FROM job WHERE job.customer = customer.id)` fails, as `customer` is also a column."""

# H5. In a subquery, `customer.id` is read as the field `id` of the inner table's column `customer`,
# and not as the outer table's column. The control gives the outer table an alias.

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from nodes import ask_lake

NAME = "c" if CONTROL else "customer"
SQL = f"""SELECT id FROM customer {"c" if CONTROL else ""}
          WHERE EXISTS (SELECT 1 FROM job WHERE job._db = {NAME}._db AND job.customer = {NAME}.id)"""

with cluster() as c:
    job = "CREATE TABLE job(id INTEGER PRIMARY KEY, customer INTEGER REFERENCES customer);"
    c.publish("field", 1, "CREATE TABLE customer(id INTEGER PRIMARY KEY);" + job)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO customer VALUES (1), (2)")
    c.rows("acme", "INSERT INTO job VALUES (1, 2)")
    settle(c, "field")
    reply = ask_lake(c, "field", SQL)
    finish(
        reply["rows"] == [[2]], f"expected [[2]], and got {reply.get('failure') or reply['rows']}"
    )
