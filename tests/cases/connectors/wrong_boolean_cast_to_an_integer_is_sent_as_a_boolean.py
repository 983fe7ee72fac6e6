"""Over the Postgres protocol, `done::int` of a BOOLEAN column arrives as t and f, and not as 1 and 0."""

# H4, H5. The cast does nothing to the stored integers, so it is dropped, and the column's role stays.
# A CSV that is copied so has t and f where the query API has 1 and 0. The control writes `done + 0`.

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from lake_postgres_kit import Session, values_in

SQL = f"SELECT {'done + 0' if CONTROL else 'done::int'} FROM jobs"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, done BOOLEAN);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, TRUE)")
    settle(c, "field")
    got = values_in(Session(c, "field").query(SQL)[b"D"])
    finish(got == ["1"], f"PostgreSQL sends ['1'], and the lake {got}")
