"""PyIceberg and DuckDB read the same rows as our own SQL."""

import base64
import json
import time
import urllib.error
import urllib.request
from collections.abc import Iterable, Sequence

import polars
import pyarrow.parquet
import pytest
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError, ForbiddenError, NoSuchTableError

from conftest import Cluster
from duck import duckdb_with

# Each table's columns in Iceberg, and the same in our SQL where that differs.
TABLES = {
    "jobs": {
        "id": "id",
        "summary": "summary",
        "cost_integer": "as_integer(cost)",
        "cost_real": "as_real(cost)",
        "reading_integer": "as_integer(reading)",
        "reading_text": "as_text(reading)",
        "reading": "reading::bigint",
        "photo": "photo",
        "priority": "priority",
    },
    "Tags": {"Name": "name", "JobId": "jobid"},
    "unused": {"id": "id"},
}
ENVELOPE = {name: name for name in ["_db", "_lsn", "_schema_version"]}


def comparable(rows: Iterable[Sequence[object]]) -> list[str]:
    def plain(value: object) -> object:
        return {"base64": base64.b64encode(value).decode()} if isinstance(value, bytes) else value

    return sorted(repr([plain(value) for value in row]) for row in rows)


def catalog(cluster: Cluster, token: str) -> RestCatalog:
    return RestCatalog("lake", uri=f"{cluster.url}/iceberg", token=token)


def our_rows(cluster: Cluster, table: str) -> list[str]:
    snapshot = catalog(cluster, cluster.token).load_table(("field", table)).current_snapshot()
    assert snapshot is not None
    columns = ", ".join((TABLES[table] | ENVELOPE).values())
    rows = comparable(cluster.query(f"SELECT {columns} FROM {table}", snapshot.snapshot_id))
    assert rows == comparable(cluster.query(f"SELECT {columns} FROM {table}"))
    return rows


@pytest.mark.parametrize("table", TABLES)
def test_pyiceberg_gets_the_same_rows(cluster: Cluster, table: str) -> None:
    arrow = catalog(cluster, cluster.token).load_table(("field", table)).scan().to_arrow()
    assert arrow.column_names == [*TABLES[table], "_db", "_lsn", "_time", "_schema_version"]
    rows = [list(row.values()) for row in arrow.drop_columns("_time").to_pylist()]
    assert comparable(rows) == our_rows(cluster, table)


@pytest.mark.parametrize("table", TABLES)
def test_duckdb_gets_the_same_rows(cluster: Cluster, table: str) -> None:
    duck = duckdb_with("httpfs", "avro", "iceberg")
    options = f"TYPE iceberg, ENDPOINT '{cluster.url}/iceberg', TOKEN '{cluster.token}'"
    duck.execute(f"ATTACH '' AS lake ({options})")

    columns = ", ".join(TABLES[table] | ENVELOPE)
    rows = duck.execute(f"SELECT {columns} FROM lake.field.{table}").fetchall()
    assert comparable(rows) == our_rows(cluster, table)
    assert duck.execute(f"SELECT count(*) FROM lake.field.{table}").fetchall() == [(len(rows),)]


@pytest.mark.parametrize("table", TABLES)
def test_polars_own_reader_gets_the_same_rows(cluster: Cluster, table: str) -> None:
    loaded = catalog(cluster, cluster.token).load_table(("field", table))
    frame = polars.scan_iceberg(loaded, reader_override="native").collect()
    assert comparable(frame.drop("_time").rows()) == our_rows(cluster, table)


def test_files_have_nothing_that_trino_or_spark_refuse(cluster: Cluster) -> None:
    jobs = catalog(cluster, cluster.token).load_table("field.jobs")
    tasks = list(jobs.scan().plan_files())
    assert tasks
    for file in [file for task in tasks for file in [task.file, *task.delete_files]]:
        with jobs.io.new_input(file.file_path).open() as stream:
            parquet = pyarrow.parquet.ParquetFile(stream)
        assert not any(str(field.type).startswith("uint") for field in parquet.schema_arrow)
        for group in parquet.metadata.to_dict()["row_groups"]:
            for column in group["columns"]:
                assert column["compression"] in {"SNAPPY", "ZSTD"}
                assert not any(name.endswith("BYTE_ARRAY") for name in column["encodings"])


def test_dead_rows_are_left_out_by_position_deletes(cluster: Cluster) -> None:
    jobs = catalog(cluster, cluster.token).load_table("field.jobs")
    assert any(task.delete_files for task in jobs.scan().plan_files())


def test_the_catalog_lists_and_is_read_only(cluster: Cluster) -> None:
    lake = catalog(cluster, cluster.token)
    assert lake.list_namespaces() == [("field",)]
    assert sorted(lake.list_tables("field")) == sorted(("field", name) for name in TABLES)
    assert lake.table_exists("field.jobs") and not lake.table_exists("field.nothing")
    with pytest.raises(NoSuchTableError):
        lake.load_table("field.nothing")
    with pytest.raises((BadRequestError, NotImplementedError)):
        lake.drop_table("field.jobs")


@pytest.mark.parametrize(
    ("request_line", "status", "exception"),
    [
        ("GET config", 401, "NotAuthorizedException"),
        ("GET namespaces?parent=other", 403, "ForbiddenException"),
        ("GET namespaces/field/tables/nothing", 404, "NoSuchTableException"),
        ("DELETE namespaces/field/tables/jobs", 406, "UnsupportedOperationException"),
    ],
)
def test_errors_have_the_protocols_shape(
    cluster: Cluster, request_line: str, status: int, exception: str
) -> None:
    method, path = request_line.split()
    headers = {} if status == 401 else {"authorization": f"Bearer {cluster.token}"}
    url = f"{cluster.url}/iceberg/v1/{path}"
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(urllib.request.Request(url, None, headers, method=method))
    error = json.load(refusal.value)["error"]
    assert (refusal.value.code, error["code"], error["type"]) == (status, status, exception)


def test_what_is_in_no_file_is_left_out_by_name(cluster: Cluster) -> None:
    lake = catalog(cluster, cluster.token)
    assert lake.load_table("field.unused").properties == {"tidewater.virtual-columns": "twice"}
    with pytest.raises(NoSuchTableError, match="is a view"):
        lake.load_table("field.sizes")


def test_a_snapshot_is_older_than_the_statement_that_asks_for_it(cluster: Cluster) -> None:
    snapshot = catalog(cluster, cluster.token).load_table("field.unused").current_snapshot()
    assert snapshot is not None and snapshot.timestamp_ms <= time.time() * 1000 - 1000


def test_different_schemas_have_different_ids(cluster: Cluster) -> None:
    tables = [catalog(cluster, cluster.token).load_table(("field", name)) for name in TABLES]
    assert len({table.schema().schema_id for table in tables}) == len(TABLES)


def test_a_token_for_one_app_opens_no_file_of_another(cluster: Cluster) -> None:
    with pytest.raises(ForbiddenError):
        catalog(cluster, cluster.other_token).load_table("field.jobs")

    def status(path: str, token: str) -> int:
        request = urllib.request.Request(cluster.url + path, None, {"x-amz-security-token": token})
        try:
            with urllib.request.urlopen(request) as reply:
                return int(reply.status)
        except urllib.error.HTTPError as error:
            return error.code

    jobs = catalog(cluster, cluster.token).load_table("field.jobs")
    path = next(iter(jobs.scan().plan_files())).file.file_path.removeprefix("s3:/")
    assert status(path, cluster.token) == 200
    assert status(path, "none") == 401
    assert status(path, cluster.other_token) == 403
    assert status(path.replace("/field/", "/other/"), cluster.other_token) == 404
    assert status(path.replace("/field/", "/other/..%2Ffield%2F"), cluster.other_token) == 400
