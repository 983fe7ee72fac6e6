"""A load after one write stores every position delete again, and a filter on `_db` skips no file."""

from connectors_kit import duckdb_with, need, settle_iceberg
from harness import finish
from iceberg_kit import fill_jobs, load
from slow_store_kit import Store, lake_on

need("pyarrow")
rest = need("pyiceberg.catalog.rest")
SQL = "SELECT id, cents FROM {}jobs WHERE _db = '{}' AND cents < 50 ORDER BY 1"


def deletes_written_by(client: str) -> int:
    before = set(store.objects)
    load(c, client)
    return sum("/deletes-" in key for key in set(store.objects) - before)


store = Store()
with lake_on(store, shards=8) as c:
    names = fill_jobs(c, 10, 100)
    first = deletes_written_by("first")
    assert first >= 4, first
    c.rows("w3", "UPDATE jobs SET cents = -1 WHERE id = 1")
    settle_iceberg(c, "field")
    second = deletes_written_by("second")

    table = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none").load_table("field.jobs")
    duck = duckdb_with("httpfs", "avro", "iceberg")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    for name in names:
        ours = c.lake("field", SQL.format("", name))
        rows = table.scan(f"_db = '{name}' AND cents < 50").to_arrow().to_pylist()
        assert sorted([row["id"], row["cents"]] for row in rows) == ours, name
        assert list(map(list, duck.execute(SQL.format("lake.field.", name)).fetchall())) == ours
    some, every = (len(list(table.scan(it).plan_files())) for it in ("_db = 'w0'", "true"))
    finish(
        second == 1 and some <= 2 < every,
        f"{second} of {first} files of deletes were written again, and w0 needs {some} of {every}",
    )
