"""ADBC and DuckDB's Postgres extension, and what other tools need of the catalogs."""

from collections.abc import Iterator
from typing import Any

import adbc_driver_postgresql.dbapi as adbc
import psycopg
import pytest

from conftest import Cluster
from duck import duckdb_with

Connection = psycopg.Connection[tuple[Any, ...]]
SOME_JOBS = "SELECT _db, id, summary, cost, photo, priority FROM {} WHERE id < 12 ORDER BY 1, 2"


@pytest.fixture
def db(cluster: Cluster) -> Iterator[Connection]:
    with psycopg.connect(cluster.address(), autocommit=True) as connection:
        yield connection


def test_adbc_reads_rows_as_arrow(cluster: Cluster, db: Connection) -> None:
    with adbc.connect(cluster.address()) as connection, connection.cursor() as cursor:
        cursor.execute(SOME_JOBS.format("jobs"))
        table = cursor.fetch_arrow_table()
        types = ["string", "int64", "string", "double", "binary", "int64"]
        assert [str(field.type) for field in table.schema] == types
        expected = db.execute(SOME_JOBS.format("jobs")).fetchall()
        assert [tuple(row.values()) for row in table.to_pylist()] == expected
        cursor.execute("SELECT summary FROM jobs WHERE _db = $1 AND id = $2", ("acme", 7))
        assert cursor.fetchall() == [("job 7",)]


def test_adbc_describes_tables(cluster: Cluster) -> None:
    with adbc.connect(cluster.address()) as connection:
        assert connection.adbc_get_table_schema("Tags").names[:2] == ["Name", "JobId"]
        assert "_op" not in connection.adbc_get_table_schema("jobs").names
        assert "_op" in connection.adbc_get_table_schema("jobs", db_schema_filter="history").names
        objects = connection.adbc_get_objects(catalog_filter="field", db_schema_filter="public")
        [app] = objects.read_all().to_pylist()
        tables = {it["table_name"]: it for it in app["catalog_db_schemas"][0]["db_schema_tables"]}
        assert sorted(tables) == ["Tags", "jobs", "sizes", "unused"]
        assert "summary" in [it["column_name"] for it in tables["jobs"]["table_columns"]]


def test_duckdb_attaches_the_lake_as_postgres(cluster: Cluster, db: Connection) -> None:
    duck = duckdb_with("postgres_scanner")
    duck.execute(f"ATTACH '{cluster.address()}' AS lake (TYPE postgres, READ_ONLY); USE lake")
    for sql in [
        SOME_JOBS.format("public.jobs"),
        "SELECT count(*) FROM jobs",
        "SELECT _op, count(*) FROM history.jobs GROUP BY 1 ORDER BY 1",
        "SELECT id FROM jobs WHERE _db = 'acme' AND summary > 'job 8' AND cost < 90 ORDER BY 1",
        "SELECT _db, id FROM jobs WHERE cost IN (2.5, 20, 77.5) ORDER BY 1, 2",
        "SELECT _db, id FROM jobs WHERE reading = '20' AND _time > '2020-01-01' ORDER BY 1",
        "SELECT JobId FROM Tags WHERE Name IN ('a', 'c') ORDER BY 1",
    ]:
        expected = db.execute(sql.replace("reading = '20'", "as_integer(reading) = 20")).fetchall()
        assert expected and duck.execute(sql).fetchall() == expected, sql
    passed_on = (
        "FROM postgres_query('lake', 'SELECT _db, count(*) FROM tags GROUP BY 1') ORDER BY 1"
    )
    assert duck.execute(passed_on).fetchall() == [("acme", 2), ("bolt", 2), ("idle", 2)]
    cast = "FROM postgres_query('lake', 'SELECT jobs::text FROM sizes') ORDER BY 1"
    assert duck.execute(cast).fetchall() == [("290",), ("300",), ("300",)]


def test_array_types_are_found_by_their_function(db: Connection) -> None:
    """Npgsql does this as it connects."""
    arrays = """SELECT t.typname, (SELECT e.typname FROM pg_type e WHERE e.oid = t.typelem)
        FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive
        WHERE p.proname = 'array_recv' AND t.oid IN (20, 1009, 1016) ORDER BY t.oid"""
    assert db.execute(arrays).fetchall() == [("_text", "text"), ("_int8", "int8")]
    ranges = """SELECT CASE WHEN typtype = 'm'
        THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) END
        FROM pg_type t WHERE typname = 'int4multirange'"""
    assert db.execute(ranges).fetchall() == [(3904,)]


def test_what_metabase_needs_to_list_columns_and_keys(db: Connection) -> None:
    columns = """SELECT format('%I.%I: %s', table_schema, 'a b', udt_name),
        col_description(format('%I', table_name)::regclass::oid, ordinal_position)
        FROM information_schema.columns WHERE column_name = 'JobId' AND table_schema !~ '^h'"""
    assert db.execute(columns).fetchall() == [('public."a b": int8', None)]
    keys = """SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid
        WHERE contype = 'f'::char AND attnum = ANY(conkey)"""
    assert db.execute(keys).fetchall() == []
    rights = """SELECT has_table_privilege(current_user, 'jobs', 'select'),
        has_any_column_privilege('jobs', 'UPDATE'), has_schema_privilege('public', 'usage')"""
    assert db.execute(rights).fetchall() == [(True, False, True)]


def test_a_subquery_of_the_catalogs_is_answered(db: Connection) -> None:
    widths = """SELECT (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = c.oid)
        FROM pg_class c WHERE c.oid = 'Tags'::regclass"""
    assert db.execute(widths).fetchall() == [(len(db.execute("SELECT * FROM tags").fetchall()[0]),)]


@pytest.mark.parametrize(
    ("sql", "why"),
    [
        ("SELECT count(*) FROM jobs, pg_class", "can't read both"),
        ("SELECT (SELECT max(id) FROM history.jobs WHERE id = c.oid) FROM pg_class c", "both"),
        ('SELECT 1 FROM pg_class WHERE EXISTS (SELECT 1 FROM field.public."JOBS")', "both"),
        ("SELECT version(), count(*) FROM jobs", r"version\(\) is not in the SQL"),
        ("SELECT version(), to_char(date '2026-01-31', 'YYYY-MM')", r"to_char\(\) can't"),
        ("SELECT x::bigint FROM (VALUES (2.7)) v(x), pg_namespace", "2.7 can't"),
        ("SELECT 2 ^ 3 FROM pg_namespace", "the operator \\^ can't"),
        ("SELECT oid::numeric FROM pg_namespace", "the type numeric can't"),
        ("SELECT interval '25 hours' > interval '1 day' FROM pg_namespace", "can't be used"),
        ("SELECT count(*) OVER (w) FROM pg_class WINDOW w AS (PARTITION BY oid)", "can't be used"),
        ("SELECT oid FROM pg_class EXCEPT ALL SELECT 1", "EXCEPT ALL can't"),
        ("SELECT nanvl(1, 2) AS pg_name", r"nanvl\(\) is not in the SQL"),
    ],
)
def test_the_catalogs_are_no_way_round_the_dialect(db: Connection, sql: str, why: str) -> None:
    with pytest.raises(psycopg.Error, match=why):
        db.execute(sql)


def test_each_statement_of_a_message_is_judged_alone(db: Connection) -> None:
    cursor = db.execute("SELECT version(); SELECT 2.7::bigint AS pg_rounded, 2 ^ 3 AS version")
    assert cursor.nextset() and cursor.fetchall() == [(3, 8)]
