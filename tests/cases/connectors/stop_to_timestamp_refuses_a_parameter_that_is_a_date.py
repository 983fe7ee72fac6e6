"""psycopg's `to_timestamp(%s)` with '2026-01-02 10:00:00' fails with "invalid float literal"."""

# H5. It was answered before, and still is with the same text as a literal, which the control sends.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as db:
        cursor = psycopg.ClientCursor(db) if CONTROL else db.cursor()
        try:
            got = cursor.execute(
                "SELECT to_timestamp(%s)::text", ["2026-01-02 10:00:00"]
            ).fetchall()
        except psycopg.Error as error:
            finish(False, f"refused: {error}")
    finish(got == [("2026-01-02 10:00:00+00",)], f"got {got}")
