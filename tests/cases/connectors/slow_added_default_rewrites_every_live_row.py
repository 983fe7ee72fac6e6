"""`ADD COLUMN … DEFAULT 7` makes compaction write every live row of the table again."""

from connectors_kit import duckdb_with, need, settle_iceberg
from harness import cluster, finish, now
from iceberg_kit import fill_jobs, load

need("pyarrow")
rest = need("pyiceberg.catalog.rest")
SQL = "SELECT count(*) FROM {}jobs WHERE paid = 7"

with cluster() as c:
    fill_jobs(c, 10, 100)
    load(c, "early")
    before = c.manage("GET", "lake")["base_bytes"]
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN paid INTEGER DEFAULT 7")
    c.rows("w3", "UPDATE jobs SET paid = NULL WHERE id = 1")
    settle_iceberg(c, "field")

    assert c.lake("field", SQL.format("")) == [[999]]
    assert c.rows(f"w3/at/{now()}", SQL.format("")) == [[99]]
    table = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none").load_table("field.jobs")
    assert [len(table.scan(it).to_arrow()) for it in ("paid = 7", "paid IS NULL")] == [999, 1]
    duck = duckdb_with("httpfs", "avro", "iceberg")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    assert duck.execute(SQL.format("lake.field.")).fetchall() == [(999,)]
    written = c.manage("GET", "lake")["base_bytes"] - before
    finish(written == 0, f"the release added {written} bytes of bases")
