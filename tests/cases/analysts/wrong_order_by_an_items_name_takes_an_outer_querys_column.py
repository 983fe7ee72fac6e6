"""Beside a star, `ORDER BY rank` in a subquery sorts by the outer query's `rank`, and not by its own item."""

# H5. PostgreSQL sorts by the item, as 0.3.0 did. The control calls the outer column something else.

import sys

from harness import cluster, finish

OUTER = "place" if "--control" in sys.argv else "rank"
SCHEMA = f"""CREATE TABLE crews(id INTEGER PRIMARY KEY, {OUTER} INT);
             CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew INT, price INT);"""
QUERIES = [
    f"""SELECT best.price FROM crews c, LATERAL (SELECT {star}, rank() OVER (ORDER BY price DESC)
        FROM jobs j WHERE j.crew = c.id ORDER BY rank LIMIT 1) best"""
    for star in ["*", "j.*"]
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO crews VALUES (1, 5)")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1, 7), (2, 1, 100), (3, 1, 10)")
    got = [c.lake("field", sql) for sql in QUERIES]
    finish(got == [[[100]]] * 2, f"expected the top price 100 twice, got {got}")
