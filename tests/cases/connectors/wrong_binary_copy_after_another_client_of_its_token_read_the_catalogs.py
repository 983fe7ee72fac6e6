"""A client that copies by an old result's types misreads them, if its token has seen the new."""

# H4. The other client has read the catalogs, which counts only for its own connection.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
SQL = "SELECT price FROM jobs WHERE id = 1"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price NUMBER(10, 2));")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as db:
        types = [column.type_code for column in db.execute(SQL).description]
    c.rows("acme", "INSERT INTO jobs VALUES (2, 19.99)")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as other:
        other.execute("SELECT data_type FROM information_schema.columns")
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
