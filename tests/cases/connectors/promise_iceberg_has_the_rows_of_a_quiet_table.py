"""Iceberg readers miss or misread the rows of a table that still shares its files with others."""

# H4. Nothing here asks for compaction, which would give each table files of its own. The writes to
# `ticks` only bring the next shredding sooner.

from connectors_kit import duckdb_with, need, settle
from harness import cluster, finish, until

need("pyarrow")
rest = need("pyiceberg.catalog.rest")
SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, fax TEXT); CREATE TABLE ticks(n);"
COLUMNS = ["_db", "id", "title", "fax", "state"]
EXPECTED = [
    ["acme", 1, "new", None, "open"],
    ["acme", 3, "late", None, None],
    ["zeta", 1, "old", None, "open"],
    ["zeta", 2, "gone", None, "open"],
]

with cluster("--set", "lake.shards = 1") as c:
    c.publish("field", 1, SCHEMA)
    c.publish("other", 1, SCHEMA)
    for name, app in (("acme", "field"), ("stranger", "other"), ("zeta", "field")):
        c.create(name, app)
        c.rows(name, "INSERT INTO jobs(id, title) VALUES (1, 'old'), (2, 'gone')")
    c.rows("acme", "UPDATE jobs SET title = 'new' WHERE id = 1")
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN state TEXT DEFAULT 'open';")
    c.rows("acme", "DELETE FROM jobs WHERE id = 2")
    c.rows("acme", "INSERT INTO jobs(id, title, state) VALUES (3, 'late', NULL)")
    settle(c, "field")
    written = c.manage("GET", "lake")["snapshot"]
    catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none")

    def is_shown() -> bool:
        c.rows("acme", "INSERT INTO ticks VALUES (1)")
        if ("field",) not in catalog.list_namespaces():
            return False
        return int(catalog.load_namespace_properties("field")["tidewater.snapshot"]) >= int(written)

    if not until(is_shown, 90):
        finish(False, "a quiet table holds back the snapshot that Iceberg shows")
    scan = catalog.load_table("field.jobs").scan()
    assert all("/rows-" in task.file.file_path for task in scan.plan_files())
    duck = duckdb_with("httpfs", "avro", "iceberg")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    got = [
        sorted([row[name] for name in COLUMNS] for row in scan.to_arrow().to_pylist()),
        sorted(map(list, duck.sql(f"SELECT {', '.join(COLUMNS)} FROM lake.field.jobs").fetchall())),
    ]
    finish(got == [EXPECTED] * 2, f"expected {EXPECTED} from PyIceberg and DuckDB, got {got}")
