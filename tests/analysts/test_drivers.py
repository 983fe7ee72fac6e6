"""SQLAlchemy, pandas and asyncpg, and `COPY`, on a lake node's Postgres port."""

import asyncio
import csv
import io
import json
import urllib.request
from collections.abc import Iterator

import asyncpg
import pandas
import psycopg
import pytest
import sqlalchemy
from psycopg.types import TypeInfo

from conftest import Cluster

AWKWARD = ["", "a,b", 'say "hi"', "two\nlines\r", "tab\tand\\slash", "\\N", "\\.", "é|", None]


@pytest.fixture
def engine(cluster: Cluster) -> Iterator[sqlalchemy.Engine]:
    engine = sqlalchemy.create_engine(cluster.address())
    yield engine
    engine.dispose()


def test_sqlalchemy_finds_each_schemas_own_tables(engine: sqlalchemy.Engine) -> None:
    lake = sqlalchemy.inspect(engine)
    assert lake.get_schema_names() == ["history", "information_schema", "public"]
    assert sorted(lake.get_table_names()) == ["Tags", "jobs", "sizes", "unused"]
    assert "_deleted_databases" in lake.get_table_names("history")
    assert lake.has_table("jobs") and not lake.has_table("_deleted_databases")


def test_sqlalchemy_reflects_and_queries(engine: sqlalchemy.Engine) -> None:
    tables = sqlalchemy.MetaData()
    tables.reflect(engine)
    jobs = tables.tables["jobs"]
    types = ["BIGINT", "TEXT", "DOUBLE PRECISION", "TEXT", "BYTEA", "BIGINT", "TEXT"]
    assert [column.type.compile(engine.dialect) for column in jobs.columns][:7] == types
    assert not jobs.primary_key and not jobs.indexes
    changes = sqlalchemy.Table("jobs", tables, schema="history", autoload_with=engine)
    assert "_op" in changes.columns and "_op" not in jobs.columns
    some = sqlalchemy.select(jobs.c.id).where(jobs.c.summary.startswith("job 2", autoescape=True))
    some = some.where(jobs.c._db.in_(["acme"])).order_by(jobs.c.id).limit(2).offset(1)
    with engine.connect() as connection:
        assert connection.scalars(some).all() == [20, 21]


def test_pandas_reads_a_table_with_a_boolean(cluster: Cluster) -> None:
    engine = sqlalchemy.create_engine(cluster.address("other"))
    jobs = pandas.read_sql_table("jobs", engine)
    assert jobs[["id", "done"]].to_numpy().tolist() == [[1, True], [2, False]]
    assert jobs["done"].dtype == bool
    assert str(sqlalchemy.inspect(engine).get_columns("jobs")[1]["type"]) == "BOOLEAN"
    listed = "SELECT data_type FROM information_schema.columns WHERE column_name = 'done'"
    assert pandas.read_sql(listed, engine)["data_type"].tolist() == ["boolean"] * 2
    engine.dispose()


def test_pandas_reads_a_parquet_reply_that_repeats_a_name(cluster: Cluster) -> None:
    sql = "SELECT 1 AS id, 2 AS id, 3 AS id_2"
    body = json.dumps({"app": "field", "sql": sql, "format": "parquet"}).encode()
    headers = {"authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(f"{cluster.url}/v1/lake/query", body, headers)
    with urllib.request.urlopen(request) as reply:
        frame = pandas.read_parquet(io.BytesIO(reply.read()))
    assert frame.to_dict("records") == [{"id": 1, "id_3": 2, "id_2": 3}]


def test_asyncpg_pools_and_parameters(cluster: Cluster) -> None:
    async def ask() -> None:
        pool = await asyncpg.create_pool(cluster.address(), min_size=1, max_size=1)
        await pool.execute(f"SET tidewater.at = '{cluster.old_snapshot}'")
        assert await pool.fetchval("SELECT current_setting('tidewater.at')") == ""

        ids = "SELECT id FROM jobs WHERE _db = 'acme' AND {} ORDER BY 1 LIMIT $2 OFFSET $3"
        for condition, values, expected in [
            ("id = ANY($1)", [9, 3, 5, 7], [5, 7]),
            ("id = ANY($1::int[])", [], []),
            ("id <> ALL($1::bigint[])", [2], [3, 4]),
            ("id <> ALL($1::bigint[])", [2, None], []),
            ("id IN (SELECT unnest($1::bigint[]))", [4, 8], [8]),
            ("cost = ANY($1::float8[])", [1.5, 2.5], [2]),
            ("summary = ANY($1::text[])", ["job 1", "job 12"], [12]),
        ]:
            rows = await pool.fetch(ids.format(condition), values, 2, 1)
            assert [row["id"] for row in rows] == expected, condition
        copied = io.BytesIO()
        await pool.copy_from_query("SELECT 1 AS a", output=copied, format="csv", header=True)
        assert copied.getvalue() == b"a\n1\n"
        await pool.close()

    asyncio.run(ask())


def test_a_cast_converts_an_array_parameter_or_refuses_it(cluster: Cluster) -> None:
    with psycopg.connect(cluster.address(), autocommit=True) as db:
        count = "SELECT count(*) FROM jobs WHERE _db = 'acme' AND id = ANY(%s::bigint[])"
        for values in [[1, 2, 999], ["1", "2"], "{1, 2,NULL}"]:
            assert db.execute(count, [values]).fetchone() == (2,)
        assert db.execute(count, [[]]).fetchone() == db.execute(count, [None]).fetchone() == (0,)
        for wrong in [[1.5], ["one"], "{{1}}"]:
            with pytest.raises(psycopg.DataError, match="not a flat array of int8"):
                db.execute(count, [wrong])


def test_types_and_columns_have_the_names_that_postgres_gives(cluster: Cluster) -> None:
    with psycopg.connect(cluster.address()) as db:
        bigint = TypeInfo.fetch(db, "bigint")
        assert bigint and (bigint.name, bigint.oid, bigint.regtype) == ("int8", 20, "bigint")
        assert TypeInfo.fetch(db, "hstore") is None
        sql = "SELECT count(*), max(id)::text, id::text, min(id) AS Low FROM jobs GROUP BY id"
        names = [column.name for column in db.execute(sql).description or []]
        assert names == ["count", "max", "id", "Low"]


def test_copy_gives_back_every_value(cluster: Cluster) -> None:
    rows = list(enumerate(AWKWARD))
    values = ", ".join(["(%s, %s)"] * len(rows))
    copy = f"COPY (SELECT * FROM (VALUES {values}) t(n, s) ORDER BY n) TO STDOUT"
    parameters = [value for row in rows for value in row]
    with psycopg.connect(cluster.address(), autocommit=True) as db, db.cursor() as cursor:
        for options in ["", "(FORMAT binary)"]:
            with cursor.copy(f"{copy} {options}", parameters) as reply:
                reply.set_types(["int8", "text"])
                assert list(reply.rows()) == rows
            assert cursor.rowcount == len(rows)
        for options in ["(FORMAT csv, HEADER, NULL 'nil')", "WITH NULL 'nil' CSV HEADER"]:
            with cursor.copy(f"{copy} {options}", parameters) as reply:
                read = csv.reader(io.StringIO(b"".join(reply).decode(), newline=""))
            spelled = [[str(n), "nil" if text is None else text] for n, text in rows]
            assert list(read) == [["n", "s"], *spelled]

        def copied(sql: str) -> bytes:
            with cursor.copy(sql) as reply:
                return b"".join(reply)

        assert copied("COPY (SELECT '' AS a, NULL AS b, true) TO STDOUT CSV") == b'"",,t\n'
        assert copied("COPY tags (jobid, name) TO STDOUT (DELIMITER '|')").count(b"1|a\n") == 3
        assert len(copied("COPY unused TO STDOUT (FORMAT binary)")) == 21
        for refused, why in [
            ("COPY jobs FROM STDIN", "read-only"),
            ("COPY jobs TO 'jobs.csv'", "read-only"),
            ("COPY jobs TO STDOUT (QUOTE '!')", "COPY doesn't take"),
            ("COPY (SELECT 1 / (id - 200) FROM jobs) TO STDOUT", "zero"),
        ]:
            with pytest.raises(psycopg.Error, match=why):
                copied(refused)
        assert db.execute("SELECT 1").fetchall() == [(1,)]
