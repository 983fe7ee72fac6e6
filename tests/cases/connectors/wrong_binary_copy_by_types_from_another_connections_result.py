"""A client that copies by the types of a result on another connection reads 10 as 4.6e18."""

# H4. The column gets its first fraction between the two. A binary COPY names no types, and only
# what a connection was told of a query, or a token by the catalogs, is remembered.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
SQL = "SELECT price FROM jobs WHERE id = 1"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price DECIMAL(10, 2));")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as db:
        types = [column.type_code for column in db.execute(SQL).description]
    c.rows("acme", "INSERT INTO jobs VALUES (2, 19.99)")
    settle(c, "field")
    try:
        with (
            psycopg.connect(postgres_url(c, "field")) as db,
            db.cursor().copy(f"COPY ({SQL}) TO STDOUT (FORMAT binary)") as copy,
        ):
            copy.set_types(types)
            got = list(copy.rows())
    except psycopg.Error as refusal:
        finish(True, f"refused: {refusal}")
    finish(got == [(10,)], f"expected the price 10, got {got}")
