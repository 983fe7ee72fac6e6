"""A query with the difference of two times can't be written as Parquet: "not yet implemented"."""

# H5. The manual lists no type that a format refuses. The control asks for CSV.

from connectors_kit import CONTROL, need, settle
from harness import cluster, finish

SQL = """SELECT took, -took AS back, ARRAY[took] AS all_of, NULL::interval AS nothing
    FROM (SELECT closed::timestamp - opened::timestamp AS took FROM jobs) t"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, opened TEXT, closed TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '2026-01-01 09:00', '2026-01-02 11:00')")
    settle(c, "field")
    file = c.folder / ("took.csv" if CONTROL else "took.parquet")
    done = c.cli("query", "field", SQL, "--output", file)
    if done.returncode == 0 and not CONTROL:
        got = [list(it.values()) for it in need("pyarrow.parquet").read_table(file).to_pylist()]
        expected = c.lake("field", SQL)
        finish(got == expected, f"JSON has {expected}, and Parquet {got}")
    finish(done.returncode == 0, f"the query ended with {done.returncode}: {done.stderr.strip()}")
