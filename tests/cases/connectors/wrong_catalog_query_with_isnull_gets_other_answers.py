"""In a query of the catalogs, ISNULL is taken for an alias, or else the query reads the engine's own information_schema."""

# H5. What a catalog query can't use is refused. The control writes IS NULL.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
test = "IS NULL" if "--control" in sys.argv else "ISNULL"
REST = "FROM information_schema.columns WHERE table_schema = 'public' AND column_name = 'id'"
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    settle(c, "field")
    got = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for alias in ["", "AS v"]:
            try:
                got += db.execute(
                    f"SELECT ordinal_position, column_name {test} {alias} {REST}"
                ).fetchall()
            except psycopg.Error:
                pass  # a refusal is fine
    finish(all(row == (1, False) for row in got), f"expected (1, False) each time, got {got}")
