"""Iceberg's readers get every column and default of their snapshot, whatever the files have."""

# H4. Compaction writes new defaults into a table at most every four minutes. The short retention
# only makes the catalog reach the last release sooner. The large database's file has several row
# groups, and is read by ranges.

import time

from connectors_kit import duckdb_with, need, settle, settle_iceberg
from harness import cluster, finish

rest, polars = need("pyiceberg.catalog.rest"), need("polars")
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000)
    INSERT INTO jobs(id, tag) SELECT i, hex(randomblob(40)) FROM n"""
RELEASE = """
ALTER TABLE jobs ADD COLUMN state TEXT DEFAULT 'open'; ALTER TABLE jobs ADD COLUMN fax INTEGER;
ALTER TABLE jobs ADD COLUMN rate REAL DEFAULT 0.5; ALTER TABLE jobs ADD COLUMN mark DEFAULT x'00ff';
"""
ROWS = 40_002
EXPECTED = {
    "state = 'open'": ROWS,
    "state IS NULL": 0,
    "rate = 0.5 AND urgent = 0": ROWS,
    "mark IS NOT NULL": ROWS,
    "fax != 1": 0,
    "fax IS NULL": ROWS,
    "note != 'a'": 1,
    "tag IS NOT NULL AND note IS NULL": 40_000,
}

with cluster("--retention", "60s") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, tag TEXT, note TEXT);")
    c.create("acme", "field")
    c.rows("acme", FILL)
    settle_iceberg(c, "field")
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN urgent INTEGER DEFAULT 0;")
    settle_iceberg(c, "field")
    c.rows("acme", "INSERT INTO jobs(id, note) VALUES (-1, 'a'), (-2, 'b')")
    settle_iceberg(c, "field")
    c.publish("field", 3, RELEASE)
    settle(c, "field")
    released = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]

    catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none")
    deadline = time.monotonic() + 180
    while (jobs := catalog.load_table("field.jobs")).current_snapshot().snapshot_id < released:
        assert time.monotonic() < deadline, "the catalog never reached the release"
        time.sleep(0.25)
    if "state" not in jobs.schema().column_names:
        finish(False, f"expected the column state, got {jobs.schema().column_names}")

    duck = duckdb_with("httpfs", "avro", "iceberg")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    frame = polars.scan_iceberg(jobs, reader_override="native").collect()
    wrong = []
    for condition, expected in EXPECTED.items():
        got = [
            jobs.scan(row_filter=condition).to_arrow().num_rows,
            duck.execute(f"SELECT count(id) FROM lake.field.jobs WHERE {condition}").fetchone()[0],
            frame.sql(f"SELECT id FROM self WHERE {condition}").height,
        ]
        wrong += [f"{condition}: expected {expected} rows, got {got}"] * (got != [expected] * 3)
    finish(not wrong, "\n".join(wrong) or "PyIceberg, DuckDB and Polars have every value")
