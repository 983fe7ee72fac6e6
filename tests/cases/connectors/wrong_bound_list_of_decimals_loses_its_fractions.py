"""A bound list of decimals loses its fractions, so `price = ANY(%s)` finds other rows."""

# H4, H5. analytics/src/postgres/parameters.rs:147 lets arrow-pg decode a numeric[], which it casts
# to Decimal128(38, 0) (datatypes/df.rs:1063). psycopg sends that type for any list of Decimal, and
# JDBC for createArrayOf("numeric"). In the control the same prices are bound as floats.

from decimal import Decimal

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price DECIMAL(10, 2));")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 19.99), (2, 19), (3, 20), (4, 4.25)")
    settle(c, "field")
    prices = [(float if CONTROL else Decimal)(it) for it in ("19.99", "4.25")]
    want = c.lake("field", "SELECT id, price FROM jobs WHERE price = ANY(ARRAY[19.99, 4.25])")
    with psycopg.connect(postgres_url(c, "field")) as connection:
        try:
            sql = "SELECT id, price FROM jobs WHERE price = ANY(%s)"
            got = [[id, float(price)] for id, price in connection.execute(sql, [prices])]
        except psycopg.Error as error:
            finish(True, f"refused: {error}")
    finish(got == want, f"expected {want} for the prices {prices}, got {got}")
