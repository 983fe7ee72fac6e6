"""With pg8000 or asyncpg, `SELECT id, hours = $1 FROM jobs` always fails: "cached plan must not change result type"."""

# H4, E2. postgres/untyped.rs:96 rewrites a comparison with a mixed value into typeof(…) IN … OR …. With no alias, that
# text becomes the column's name, which then differs from the one described. psycopg and node-postgres get that name.
# The control has an alias.

import sys
from urllib.parse import urlparse

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

native = need("pg8000.native")
ALIAS = "AS is_full" if "--control" in sys.argv else ""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 8), (2, 'n/a')")
    settle(c, "field")
    url = urlparse(postgres_url(c, "field"))
    db = native.Connection("tidewater", host=url.hostname, port=url.port, database="field")
    try:
        got = db.run(f"SELECT id, hours = :hours {ALIAS} FROM jobs ORDER BY 1", hours=8)
    except native.Error as error:
        got = str(error)
    finish(got == [[1, True], [2, False]], f"expected two rows, got {got}")
