"""In a query of the catalogs, `= ANY` forgets a NULL item, and a negative subscript finds one."""

# H5. Such queries run on DataFusion's own functions.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
SQL = "SELECT 1 = ANY(ARRAY[2, NULL]), (ARRAY[1, 2])[-1] FROM information_schema.tables LIMIT 1"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as db:
        got = db.execute(SQL).fetchall()
    finish(got == [(None, None)], f"PostgreSQL gives two NULLs, and the lake {got}")
