"""A client that takes a query's types from its result reads the price 5 of its COPY as 4.6e18."""

# H4. The result says bigint, but a binary COPY of the same query sends doubles, the catalogs' type.
# Only a Describe of a statement on the same connection is remembered: not that of a portal, a
# simple query's, or another pooled connection's. Nothing is written in between. 0.3.0 gave 5.
# The control declares INTEGER.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

SQL = "SELECT id, price FROM jobs"

with cluster() as c:
    declared = "INTEGER" if CONTROL else "DECIMAL(10, 2)"
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, price {declared});")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5), (2, 7)")
    settle(c, "field")
    with need("psycopg").connect(postgres_url(c, "field")) as db, db.cursor() as cursor:
        expected = cursor.execute(SQL, binary=True).fetchall()
        types = [column.type_code for column in cursor.description]
        with cursor.copy(f"COPY ({SQL}) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(types)
            got = list(copy.rows())
    finish(got == expected, f"the query gives {expected}, and its COPY, in the same types, {got}")
