"""A query of the catalogs that sorts by `string_agg` is refused, as if that were JSON."""

# H4.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
SQL = """SELECT table_name, string_agg(DISTINCT column_name, ',') FROM information_schema.columns
         WHERE table_schema = 'public' AND ordinal_position = 1 GROUP BY 1 ORDER BY 2"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE crews(b); CREATE TABLE jobs(a);")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as db:
        try:
            got = db.execute(SQL).fetchall()
        except psycopg.Error as refusal:
            finish(False, f"refused: {refusal}")
    finish(got == [("jobs", "a"), ("crews", "b")], f"expected jobs and then crews, got {got}")
