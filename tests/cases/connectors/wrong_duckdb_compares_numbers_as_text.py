"""An attached DuckDB says that max is 9 of 9 and 100, in a widened, untyped or EPOCH column."""

# H4. The catalogs now list such columns as text, though they have only ever held numbers. DuckDB
# attaches after the release, so nothing is stale. 0.3.0 gave 100 for each. The control declares
# them all REAL from the start.

from connectors_kit import CONTROL, duckdb_with, postgres_url, settle
from harness import cluster, finish

COLUMNS = "cost REAL, score REAL, opened REAL" if CONTROL else "cost INTEGER, score, opened EPOCH"
SQL = "SELECT max(cost), max(score), max(opened) FROM jobs"
duck = duckdb_with("postgres_scanner")

with cluster() as c:
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, {COLUMNS});")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 9, 9, 9), (2, 100, 100, 100)")
    if not CONTROL:
        c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN cost TO cost REAL;")
    c.rows("acme", "INSERT INTO jobs VALUES (3, 20.5, 20, 20)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS lake (TYPE postgres); USE lake")
    expected, got = c.lake("field", SQL)[0], list(duck.execute(SQL).fetchall()[0])
    finish(list(map(float, got)) == expected, f"the query API has {expected}, and DuckDB {got}")
