"""What a program sets or asks through the package works as in `sqlite3`, or raises."""

import os
import sqlite3
import time
from collections.abc import Iterator
from typing import Any

import pytest
import tidewater

from proxy import Fault
from test_clients import TRANSACTION_IDLE_SECONDS, manage
from test_package import FOREVER, INSERT, Database, db

__all__ = ["db"]

FAMILY = """
    CREATE TABLE jobs (id INTEGER PRIMARY KEY);
    CREATE TABLE visits (job REFERENCES jobs ON DELETE CASCADE);
    INSERT INTO jobs VALUES (1);
    INSERT INTO visits VALUES (1);"""
COUNTERS = "SELECT last_insert_rowid(), changes(), total_changes()"


def like_is_case_sensitive(connection: tidewater.Connection) -> bool:
    return connection.execute("SELECT 'a' LIKE 'A'").fetchall() == [(0,)]


def test_counters_and_deferred_keys_are_those_of_sqlite3(db: Database) -> None:
    def observe(connection: Any) -> list[object]:  # noqa: ANN401
        connection.isolation_level = None
        connection.execute("PRAGMA foreign_keys = ON")
        connection.executescript(FAMILY)
        seen = []
        for sql in [
            "INSERT INTO jobs VALUES (7), (8)",
            "BEGIN",
            "INSERT INTO jobs VALUES (9)",
            "ROLLBACK",
            "UPDATE jobs SET id = id WHERE 0",
            "PRAGMA defer_foreign_keys = ON; BEGIN",
            "INSERT INTO visits VALUES (20)",
            "INSERT INTO jobs VALUES (20)",
            "COMMIT",
        ]:
            for one in sql.split(";"):
                connection.execute(one)
            seen += connection.execute(COUNTERS)
        return seen

    assert observe(db.connect()) == observe(sqlite3.connect(":memory:"))


@pytest.mark.parametrize("first", ["CREATE TABLE more (a)", "DELETE FROM t", "BEGIN"])
@pytest.mark.parametrize("value", ["= OFF", "(0)", "= 'no'", "/* */ = -1"])
def test_foreign_keys_are_not_left_on_by_surprise(db: Database, first: str, value: str) -> None:
    connection = db.connect()
    connection.executescript(FAMILY)
    connection.execute(first)
    with pytest.raises(sqlite3.OperationalError, match="commit"):
        connection.executescript(f'PRAGMA main."foreign_keys" {value}; DROP TABLE jobs;')
    connection.commit()
    assert db.values("SELECT job FROM visits") == [1]


def test_that_pragma_is_ignored_where_sqlite3_ignores_it(db: Database) -> None:
    connection = db.connect()
    for sql in ["BEGIN", "PRAGMA foreign_keys = OFF", "COMMIT", "PRAGMA foreign_keys = OFF"]:
        connection.execute(sql)
    connection.execute(INSERT, [1])
    connection.execute("PRAGMA foreign_keys = ON")
    connection.commit()
    connection.execute("CREATE TABLE more (a)")
    with pytest.raises(sqlite3.OperationalError, match="commit"):
        connection.execute("PRAGMA foreign_keys = ON")


@pytest.mark.parametrize(("name", "value"), [("autocommit", True), ("isolation_level", None)])
def test_turning_autocommit_on_commits(db: Database, name: str, value: object) -> None:
    connection = db.connect()
    connection.execute(INSERT, ["before"])
    setattr(connection, name, value)
    connection.execute(INSERT, ["after"])
    assert db.values() == ["before", "after"]


def test_a_setting_that_the_driver_lacks_raises(db: Database) -> None:
    connection = db.connect()
    for target in (connection, connection.cursor()):
        with pytest.raises(AttributeError):
            target.row_factory = sqlite3.Row  # type: ignore[union-attr]


def test_a_rollback_with_no_reply_keeps_the_pragmas_and_no_stale_counter(db: Database) -> None:
    connection = db.connect()
    connection.execute(INSERT, ["undone"])
    connection.execute("PRAGMA case_sensitive_like = ON")
    db.proxy.faults = [Fault("ROLLBACK", is_delivered=True, status=502)]
    connection.rollback()
    assert like_is_case_sensitive(connection)
    with pytest.raises(sqlite3.OperationalError, match="last_insert_rowid"):
        connection.execute("SELECT last_insert_rowid()")
    connection.execute("INSERT INTO t (rowid) VALUES (5)")
    assert connection.execute("SELECT last_insert_rowid(), changes()").fetchall() == [(5, 1)]


def test_a_connection_and_its_pragmas_outlast_their_database(db: Database) -> None:
    url = f"{db.proxy.url}/db/{db.name}/"
    connection = tidewater.connect(url, token=os.environ["TIDEWATER_TOKEN"])
    connection.execute("PRAGMA case_sensitive_like = ON")
    region = manage("GET", f"/v1/databases/{db.name}")["region"]
    manage("DELETE", f"/v1/databases/{db.name}")
    manage("PUT", f"/v1/databases/{db.name}", {"region": region})
    assert like_is_case_sensitive(connection)


@pytest.mark.parametrize("is_delivered", [True, False])
def test_commit_settles_a_block_whose_commit_is_in_doubt(db: Database, is_delivered: bool) -> None:
    connection = db.connect(retry_for=0)
    db.proxy.faults = [Fault("COMMIT", is_delivered, 502, FOREVER)]
    with pytest.raises(tidewater.OutcomeUnknownError), connection:
        connection.execute(INSERT, ["paid"])
    with pytest.raises(tidewater.OutcomeUnknownError):
        connection.commit()
    db.proxy.faults = []
    if is_delivered:
        connection.commit()
    else:
        with pytest.raises(sqlite3.OperationalError) as raised:
            connection.commit()
        assert raised.value.sqlite_errorname == "CONFLICT"
    assert db.values() == ["paid"] * is_delivered


def test_no_statement_calls_a_commit_in_doubt_lost(db: Database) -> None:
    connection = db.connect(retry_for=0)
    db.proxy.faults = [Fault("COMMIT", is_delivered=True)]
    connection.execute(INSERT, ["paid"])
    for attempt in (connection.commit, lambda: connection.execute("SELECT 1")):
        with pytest.raises(tidewater.OutcomeUnknownError):
            attempt()


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_process_can_neither_add_to_its_parents_transaction_nor_end_it(
    db: Database,
) -> None:
    connection = db.connect()
    connection.execute("PRAGMA case_sensitive_like = ON")
    connection.execute(INSERT, ["parent"])
    if (child := os.fork()) == 0:
        status = 1
        try:
            with pytest.raises(sqlite3.OperationalError, match="forked"):
                connection.execute(INSERT, ["child"])
            connection.rollback()
            status = int(not like_is_case_sensitive(connection))
            connection.close()
        finally:
            os._exit(status)
    while (ended := os.waitpid(child, os.WNOHANG)) == (0, 0):
        connection.execute("SELECT 1")  # The transaction must not go idle.
    connection.commit()
    assert (ended[1], db.values()) == (0, ["parent"])


def test_a_slow_generator_keeps_its_transaction_and_one_that_fails_its_rows(db: Database) -> None:
    def rows() -> Iterator[list[int]]:
        for n in range(5 * (TRANSACTION_IDLE_SECONDS + 1)):
            time.sleep(0.2)
            yield [n]
        raise KeyError

    with db.connect() as connection:
        connection.execute("BEGIN")
        with pytest.raises(KeyError):
            connection.executemany(INSERT, rows())
    assert db.values() == list(range(5 * (TRANSACTION_IDLE_SECONDS + 1)))


def test_regexp_works_in_a_statement_and_never_in_a_schema(db: Database) -> None:
    connection = db.connect(autocommit=True)
    connection.executemany(INSERT, [["Pump 12"], ["pümp"], [12], [None]])
    for pattern, expected in [
        (r"^\w+ \d{2}$", [1, 0, 0, None]),
        ("(?i)^P(u|Ü)MP", [1, 1, 0, None]),
        ("12", [1, 0, 1, None]),
    ]:
        found = connection.execute("SELECT a REGEXP ? FROM t", [pattern])
        assert [row[0] for row in found] == expected
    for sql in [
        "SELECT 'a' REGEXP '('",
        "SELECT 'a' REGEXP '(a{1000}){1000}'",
        "SELECT printf('%.8000000c', 'a') REGEXP '(a?){5000}b'",
        "CREATE TABLE checked (a CHECK (a REGEXP 'b'))",
        "CREATE INDEX partial ON t (a) WHERE a REGEXP 'b'",
        "ALTER TABLE t ADD COLUMN b CHECK (b REGEXP 'b')",
        "ALTER TABLE t ADD COLUMN b AS (a REGEXP 'b')",
    ]:
        with pytest.raises(sqlite3.OperationalError, match="(?i)regexp|non-deterministic"):
            connection.execute(sql)
    assert len(db.values()) == 4
