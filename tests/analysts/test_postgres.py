"""psycopg, psql and the JDBC driver, on a lake node's Postgres port."""

import datetime
import os
import pathlib
import subprocess
import threading
import time
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import psycopg
import pytest

from conftest import Cluster

Connection = psycopg.Connection[tuple[Any, ...]]
ENDLESS = "SELECT count(*) FROM jobs, generate_series(1, 1000000000000) WHERE value % 7 = id"
JDBC_DRIVER = "/usr/share/java/postgresql.jar"


def connect(cluster: Cluster, token: str, app: str = "field", options: str = "") -> Connection:
    address = f"postgresql://analyst@127.0.0.1:{cluster.postgres_port}/{app}"
    return psycopg.connect(address, password=token, options=options)


@pytest.fixture
def db(cluster: Cluster) -> Iterator[Connection]:
    with connect(cluster, cluster.token) as connection:
        yield connection


@pytest.mark.parametrize("binary", [False, True])
def test_values_and_parameters_keep_their_types(db: Connection, binary: bool) -> None:
    sql = """SELECT id, summary, cost, reading, photo, _time, row_number() OVER (), %s + 1
        FROM jobs WHERE _db = %s AND id < %s AND _time < %s"""
    tomorrow = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    for prepare in [False, True, True]:
        parameters = (32767, "acme", 1.5, tomorrow)
        [row] = db.execute(sql, parameters, binary=binary, prepare=prepare).fetchall()
        assert row[:5] + row[6:] == (1, "job 1", 1.5, "007", b"\x00\xff", 1, 32768)
        assert row[5] < tomorrow


def test_a_decimal_parameter_keeps_every_digit_of_an_integer(db: Connection) -> None:
    wide, sql = 2**53 + 1, "SELECT %s = 9007199254740993, %s = 0.1"
    assert db.execute(sql, [Decimal(wide), Decimal("0.1")]).fetchall() == [(True, True)]
    assert db.execute("SELECT count(*) FROM tags WHERE name = ANY(%s)", [["c"]]).fetchone() == (1,)


def test_a_view_has_the_types_of_its_values(db: Connection) -> None:
    sizes = db.execute("SELECT _db, jobs + %s FROM sizes ORDER BY 1", [1], prepare=True).fetchall()
    assert sizes == [("acme", 301), ("bolt", 291), ("idle", 301)]


def test_the_moment_can_be_set(cluster: Cluster, db: Connection) -> None:
    count = "SELECT count(*) FROM jobs"
    now, then = cluster.query(count)[0][0], cluster.query(count, cluster.old_snapshot)[0][0]
    assert now != then
    db.execute(f"SET tidewater.at = '{cluster.old_snapshot}'")
    assert db.execute(count).fetchall() == [(then,)]
    assert db.execute("SHOW tidewater.snapshot").fetchall() == [(str(cluster.old_snapshot),)]
    db.execute("RESET tidewater.at")
    assert db.execute(count).fetchall() == [(now,)]
    db.execute(f"SET tidewater.at = '{cluster.old_snapshot}'")
    db.rollback()
    assert db.execute(count).fetchall() == [(now,)]
    with connect(cluster, cluster.token, options=f"-c tidewater.at={cluster.old_snapshot}") as old:
        assert old.execute(count).fetchall() == [(then,)]
    with pytest.raises(psycopg.Error, match="is not a moment"):
        db.execute("SET tidewater.at = 'tuesday'")


def test_a_query_can_be_cancelled_or_timed_out(db: Connection) -> None:
    threading.Timer(1, db.cancel).start()
    with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
        db.execute(ENDLESS)
    db.rollback()
    db.execute("SET statement_timeout = '500ms'")
    with pytest.raises(psycopg.errors.QueryCanceled, match="timeout"):
        db.execute(ENDLESS)
    db.rollback()
    assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_the_queries_of_clients_that_hang_up_are_ended(cluster: Cluster, db: Connection) -> None:
    more_than_can_run = [connect(cluster, cluster.token) for _ in range(33)]
    for client in more_than_can_run:
        client.pgconn.send_query(ENDLESS.encode())
    time.sleep(0.5)
    for client in more_than_can_run:
        client.close()
    assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_rows_stream(db: Connection) -> None:
    with db.cursor("named") as cursor:
        cursor.execute("SELECT value FROM generate_series(1, 1000000000000) WHERE value > %s", [5])
        assert cursor.fetchmany(2) == [(6,), (7,)]
        assert cursor.fetchmany(10_000)[-1] == (10_007,)


def test_writes_and_wrong_tokens_are_refused(cluster: Cluster, db: Connection) -> None:
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        db.execute("DELETE FROM jobs")
    for token, words in [("nonsense", "token"), (cluster.other_token, "--lake field")]:
        with pytest.raises(psycopg.OperationalError, match=words):
            connect(cluster, token)


def test_bi_tools_find_tables_and_columns(db: Connection) -> None:
    tables = "SELECT table_name FROM information_schema.tables WHERE table_schema = %s ORDER BY 1"
    names = [name for (name,) in db.execute(tables, ["history"]).fetchall()]
    assert names == ["Tags", "_deleted_databases", "jobs", "unused"]
    columns = """SELECT column_name, data_type FROM information_schema.columns
        WHERE table_schema = 'public' AND table_name = 'jobs' ORDER BY ordinal_position LIMIT 4"""
    types = [("id", "bigint"), ("summary", "text"), ("cost", "double precision")]
    assert db.execute(columns).fetchall() == [*types, ("reading", "text")]
    [(version, app)] = db.execute("SELECT version(), current_database()").fetchall()
    assert version.startswith("PostgreSQL 16") and app == "field"


def test_psql(cluster: Cluster) -> None:
    def psql(command: str) -> str:
        address = f"postgresql://analyst@127.0.0.1:{cluster.postgres_port}/field"
        environment = os.environ | {"PGPASSWORD": cluster.token}
        arguments = ["psql", "-XAt", address, "-c", command]
        done = subprocess.run(arguments, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    assert psql("SELECT summary FROM jobs WHERE _db = 'acme' AND id = 1") == "job 1\n"
    assert "public|jobs|table" in psql(r"\dt public.*")
    assert "history" in psql(r"\dn")
    assert "summary|text" in psql(r"\d public.jobs")
    assert "summary|text" in psql(r"\d+ public.jobs")
    assert "public|jobs|table" in psql(r"\d+")


def test_jdbc(cluster: Cluster) -> None:
    source = str(pathlib.Path(__file__).with_name("Jdbc.java"))
    address = f"jdbc:postgresql://127.0.0.1:{cluster.postgres_port}/field"
    arguments = ["java", "-ea", "-cp", JDBC_DRIVER, source, address, ENDLESS]
    environment = os.environ | {"PGPASSWORD": cluster.token}
    done = subprocess.run(arguments, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT c FROM (SELECT c::int FROM t) s ORDER BY 1", [9, 9, 100]),
        ("SELECT s.c FROM (SELECT c::int FROM t GROUP BY c) s ORDER BY 1", [9, 9, 100]),
        ("SELECT * FROM (SELECT c::int FROM t WHERE c <> '9' ORDER BY c LIMIT 1) s", [9]),
        ("SELECT c FROM (SELECT c::int, c FROM t) s ORDER BY 1", ["09", "100", "9"]),
        (", n AS (SELECT count(*) FROM t) SELECT count FROM n", [3]),
        (", n AS (SELECT DISTINCT c::int FROM t) SELECT c + 1 FROM n ORDER BY 1", [10, 101]),
    ],
)
def test_inner_columns_have_the_names_that_postgres_gives(
    db: Connection, sql: str, expected: list[object]
) -> None:
    rows = db.execute(f"WITH t(c) AS (VALUES ('9'), ('100'), ('09')) {sql}")
    assert [it for [it] in rows] == expected
