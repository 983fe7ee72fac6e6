"""Once one database writes '' in an INTEGER column, DuckDB can't read the table's history again."""

# H4. Scans are fitted to the declared type, and a value that doesn't fit fails the query. Mending
# the row cures the live table, but history keeps it until retention ends. 0.3.0 sent the column as
# text to a DuckDB that attached afterwards. The control writes NULL.

import os

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

duck = duckdb_with("postgres_scanner")

# Before cluster version 4, every column has the type of its values.
os.environ["TIDEWATER_SPEAKS"] = "3-3"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER);")
    for db, value in [("acme", "5"), ("bolt", "NULL" if CONTROL else "''")]:
        c.create(db, "field")
        c.rows(db, f"INSERT INTO jobs VALUES (1, {value})")
    c.rows("bolt", "UPDATE jobs SET hours = 0")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS lake (TYPE postgres, READ_ONLY)")
    try:
        rows = duck.execute("SELECT * FROM lake.history.jobs").fetchall()
    except need("duckdb").Error as refusal:
        finish(False, f"expected 3 changes, got {str(refusal)[:200]}")
    finish(len(rows) == 3, f"expected 3 changes, got {len(rows)}")
