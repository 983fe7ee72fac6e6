"""After a resharding, Iceberg readers get a row once for each shard that shares its file."""

# H4. The table is read while all of its files are shared, and again after some shards have moved on.

from connectors_kit import duckdb_with, need, settle_iceberg
from harness import cluster, finish, until
from known_kit import JOBS
from wide_kit import create_many

need("pyarrow")
rest = need("pyiceberg.catalog.rest")
SQL = "SELECT _db, title FROM jobs ORDER BY 1, 2"

with cluster() as c:
    c.publish("field", 1, JOBS)
    names = create_many(c, "field", 40)
    for name in names:
        c.rows(name, "INSERT INTO jobs VALUES (1, 'old'), (2, 'kept')")
    settle_iceberg(c, "field")
    c.manage("POST", "lake/reshard", {"shards": 32})
    catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none")

    def compare() -> None:
        ours, newest = c.lake("field", SQL), c.manage("GET", "lake")["snapshot"]

        def is_shown() -> bool:
            settle_iceberg(c, "field")
            return bool(catalog.load_table("field.jobs").current_snapshot().snapshot_id >= newest)

        assert until(is_shown, 60)
        duck = duckdb_with("httpfs", "avro", "iceberg")
        duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
        loaded = catalog.load_table("field.jobs").scan().to_arrow().to_pylist()
        for rows in (
            [[row["_db"], row["title"]] for row in loaded],
            duck.execute(SQL.replace("jobs", "lake.field.jobs")).fetchall(),
        ):
            if sorted(map(list, rows)) != ours:
                finish(False, f"Iceberg gives {len(rows)} rows, and the query API {len(ours)}")

    compare()
    for name in names[::3]:
        c.rows(name, "UPDATE jobs SET title = 'new' WHERE id = 1")
    compare()
    finish(True, "every reader has each row once")
