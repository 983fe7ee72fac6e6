"""The package in clients/python, against the cluster in TIDEWATER_URL and TIDEWATER_TOKEN."""

import datetime
import math
import os
import re
import sqlite3
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
import sqlalchemy as sa
import tidewater
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy.orm import Session

from proxy import Fault, Proxy
from test_clients import TRANSACTION_IDLE_SECONDS, URL, Base, Customer, Job, manage

REPOSITORY = Path(__file__).parents[3]
FOREVER = math.inf
INSERT = "INSERT INTO t VALUES (?)"


@dataclass
class Database:
    name: str
    token: str
    proxy: Proxy

    def connect(self, *, autocommit: bool = False, retry_for: float = 30) -> tidewater.Connection:
        url = f"{self.proxy.url}/db/{self.name}/"
        return tidewater.connect(url, token=self.token, autocommit=autocommit, retry_for=retry_for)

    def engine(self, retry_for: float = 30) -> sa.Engine:
        place = f"{self.proxy.url.removeprefix('http://')}/db/{self.name}/"
        query = f"secure=false&retry_for={retry_for}"
        return sa.create_engine(f"sqlite+tidewater://:{self.token}@{place}?{query}")

    def values(self, sql: str = "SELECT a FROM t") -> list[object]:
        connection = tidewater.connect(f"{URL}/db/{self.name}/", token=self.token)
        return [row[0] for row in connection.execute(sql)]


@pytest.fixture
def db() -> Iterator[Database]:
    name = f"db-{uuid.uuid4()}"
    region = manage("GET", "/v1/cluster")["regions"][0]["name"]
    manage("PUT", f"/v1/databases/{name}", {"region": region})
    db = Database(name, manage("POST", "/v1/tokens", {"db": name})["token"], Proxy())
    db.connect().executescript("CREATE TABLE t (a CHECK (a IS NOT 'bad'))")
    yield db
    db.proxy.server.shutdown()


def test_it_was_installed_outside_the_checkout_with_its_types() -> None:
    folder = Path(tidewater.__file__).parent
    assert not folder.is_relative_to(REPOSITORY) and (folder / "py.typed").exists()


def test_the_manuals_examples_run(db: Database, monkeypatch: pytest.MonkeyPatch) -> None:
    manual = (REPOSITORY / "docs/apps.md").read_text()
    examples = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    monkeypatch.setenv("TOKEN", db.token)
    for example in examples:
        place = f"{URL.removeprefix('http://')}/db/{db.name}/"
        exec(example.replace("127.0.0.1:7700/db/acme/", place), {})
    assert db.values("SELECT title FROM jobs") == ["Fix the boiler", "Bleed the radiators"]


def test_cursors_answer_as_sqlite3_does(db: Database) -> None:
    def observe(cursor: Any) -> object:  # noqa: ANN401
        values = [None, True, -(2**63), 2**63 - 1, 1.0, 0.1 + 0.2, math.nan, "të\0xt", b"", b"\xff"]
        values += [math.inf, -math.inf]
        seen = [cursor.executemany(INSERT, [[value] for value in values]).rowcount]
        seen += [cursor.execute(INSERT, ["last"]).lastrowid, cursor.description]
        cursor.execute("SELECT a, typeof(a) AS kind, 9e999, -9e999 FROM t")
        seen += [cursor.description, cursor.rowcount, cursor.fetchone(), cursor.fetchmany(2)]
        seen += [cursor.fetchall(), cursor.fetchone()]
        seen += cursor.execute("SELECT :a, @b, ':c' -- :d", {"a": 1, "b": 2, "unused": 3})
        seen += cursor.execute("UPDATE t SET a = 7 WHERE a = 1 RETURNING a")
        return repr([*seen, cursor.rowcount, cursor.executemany(INSERT, []).rowcount])

    stock = sqlite3.connect(":memory:").executescript("CREATE TABLE t (a)")
    assert observe(db.connect().cursor()) == observe(stock)


@pytest.mark.parametrize(
    ("sql", "parameters", "error"),
    [
        (INSERT, ["bad"], sqlite3.IntegrityError),
        ("SELECT * FROM missing", [], sqlite3.OperationalError),
        ("SELEC 1", [], sqlite3.OperationalError),
        ("SELECT 1; SELECT 2", [], sqlite3.ProgrammingError),
        ("COMMIT; SELECT 2", [], sqlite3.ProgrammingError),
        (INSERT, [], sqlite3.ProgrammingError),
        (INSERT, [1, 2], sqlite3.ProgrammingError),
        ("SELECT :a", {}, sqlite3.ProgrammingError),
        (INSERT, [object()], sqlite3.ProgrammingError),
        (INSERT, [2**63], sqlite3.DataError),
        (INSERT, ["\ud83d"], UnicodeEncodeError),
        ("SELECT CAST(x'ff' AS TEXT)", [], sqlite3.OperationalError),
    ],
)
def test_a_failed_statement_raises_a_standard_error_and_its_transaction_goes_on(
    db: Database, sql: str, parameters: list[object], error: type[Exception]
) -> None:
    with db.connect() as connection:
        connection.execute(INSERT, [datetime.date(2027, 1, 5)])
        with pytest.raises(error):
            connection.execute(sql, parameters).fetchall()
        assert db.values() == []
    assert db.values() == ["2027-01-05"]


@pytest.mark.parametrize(
    "sql",
    [
        "/* SELECT */ INSERT INTO t VALUES (1) RETURNING a",
        "WITH n(i) AS (SELECT 1) INSERT INTO t SELECT i FROM n",
        "DROP TABLE t",
        'PRAGMA main."user_version" = 7',
        "SAVEPOINT s",
    ],
)
def test_whatever_may_write_begins_a_transaction_and_a_read_does_not(
    db: Database, sql: str
) -> None:
    connection = db.connect()
    for read in ["SELECT 1", "WITH n AS (SELECT 1) SELECT * FROM n", "PRAGMA user_version", ""]:
        connection.execute(read)
    assert not connection.in_transaction
    connection.execute(sql)
    assert connection.in_transaction
    connection.close()
    assert (db.values(), db.values("PRAGMA user_version")) == ([], [0])


@pytest.mark.parametrize("status", [0, 502, 503])
@pytest.mark.parametrize("is_delivered", [False, True])
def test_a_request_that_is_safe_to_repeat_is_applied_once(
    db: Database, is_delivered: bool, status: int
) -> None:
    db.proxy.faults = [
        Fault(text, is_delivered, status, 2) for text in ["lone", "COMMIT", "SELECT"]
    ]
    assert db.connect(autocommit=True).execute(INSERT, ["lone"]).lastrowid == 1
    with db.connect() as connection:
        connection.execute(INSERT, ["in a block"])
    assert connection.execute("SELECT a FROM t").fetchall() == [("lone",), ("in a block",)]
    assert not any(fault.times for fault in db.proxy.faults)


def test_a_first_write_whose_reply_is_lost_is_applied_once(db: Database) -> None:
    db.proxy.faults = [Fault("first", is_delivered=True)]
    with db.connect() as connection:
        connection.execute(INSERT, ["first"])
    assert db.values() == ["first"]


@pytest.mark.parametrize("autocommit", [False, True])
def test_a_write_that_never_gets_a_reply_has_an_unknown_outcome(
    db: Database, autocommit: bool
) -> None:
    db.proxy.faults = [Fault("INSERT" if autocommit else "COMMIT", True, 503, FOREVER)]
    with (
        pytest.raises(tidewater.OutcomeUnknownError),
        db.connect(autocommit=autocommit, retry_for=0.2) as connection,
    ):
        connection.execute(INSERT, ["once"])
    assert db.values() == ["once"]


@pytest.mark.parametrize(
    "failure", ["idle", "move", "too large", "lost request", "lost reply", "OR ROLLBACK", "script"]
)
def test_nothing_commits_after_a_transaction_is_lost_until_rollback(
    db: Database, failure: str
) -> None:
    connection = db.connect()
    connection.execute(INSERT, ["first"])
    if failure == "idle":
        time.sleep(TRANSACTION_IDLE_SECONDS + 2)
    elif failure == "move":
        region = manage("GET", "/v1/cluster")["regions"][1]["name"]
        manage("POST", f"/v1/databases/{db.name}/move", {"region": region})
    elif failure.startswith("lost"):
        db.proxy.faults = [Fault("second", is_delivered=failure == "lost reply", status=503)]
    with pytest.raises(sqlite3.DatabaseError):
        if failure == "script":
            connection.executescript("INSERT OR ROLLBACK INTO t VALUES ('bad'); COMMIT")
        elif failure == "OR ROLLBACK":
            connection.execute("INSERT OR ROLLBACK INTO t VALUES ('bad')")
        else:
            connection.execute(INSERT, ["x" * (33 << 20) if failure == "too large" else "second"])

    for script in ["INSERT INTO t VALUES ('third')", "BEGIN; COMMIT", "COMMIT", "-- empty"]:
        with pytest.raises(sqlite3.OperationalError):
            connection.execute(INSERT, ["third"])
        with pytest.raises(sqlite3.OperationalError):
            connection.commit()
        with pytest.raises(sqlite3.OperationalError):
            connection.executescript(script)
    connection.rollback()
    with connection:
        connection.execute(INSERT, ["again"])
    assert db.values() == ["again"]


@pytest.mark.parametrize("mistyped", ["ROLLBACK SAVEPOINT a", "COMMIT a", "END SAVEPOINT a"])
def test_a_mistyped_ending_ends_no_transaction(db: Database, mistyped: str) -> None:
    connection = db.connect()
    connection.execute(INSERT, ["kept"])
    with pytest.raises(sqlite3.OperationalError, match="syntax"):
        connection.execute(mistyped)
    assert connection.in_transaction
    connection.execute("COMMIT TRANSACTION;")
    assert db.values() == ["kept"]


def test_the_next_block_does_not_commit_one_whose_rollback_was_lost(db: Database) -> None:
    connection = db.connect()
    db.proxy.faults = [Fault("ROLLBACK", is_delivered=False, status=502)]
    with pytest.raises(sqlite3.IntegrityError), connection:
        connection.executemany(INSERT, [["first half"], ["bad"]])
    with connection:
        connection.execute(INSERT, ["next"])
    assert db.values() == ["next"]


def test_a_commit_that_breaks_a_deferred_key_does_not_succeed_later(db: Database) -> None:
    connection = db.connect()
    connection.executescript(
        "CREATE TABLE n (id PRIMARY KEY, up REFERENCES n DEFERRABLE INITIALLY DEFERRED)"
    )
    connection.execute("INSERT INTO n VALUES (1, 404)")
    with pytest.raises(sqlite3.IntegrityError, match="FOREIGN KEY"):
        connection.commit()
    with pytest.raises(sqlite3.OperationalError, match="rollback"):
        connection.commit()
    assert db.values("SELECT id FROM n") == []


def test_a_script_raises_and_stays_within_its_transaction(db: Database) -> None:
    connection = db.connect()
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        connection.executescript("""
            INSERT INTO t VALUES ('a;b');
            CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; SELECT 2; END;
            BEGIN; INSERT INTO t VALUES ('half'); DELETE FROM missing; COMMIT;""")
    connection.commit()
    connection.execute(INSERT, ["undone"])
    connection.executescript("SAVEPOINT s; INSERT INTO t VALUES ('undone too');")
    connection.execute("INSERT INTO t VALUES ('and this') RETURNING a").fetchall()
    connection.rollback()
    with pytest.raises(sqlite3.OperationalError, match="BEGIN"):
        connection.executescript("SAVEPOINT s; INSERT INTO t VALUES ('left open');")
    assert db.values() == ["a;b"]


def test_a_pragma_lasts_as_long_as_its_connection(db: Database) -> None:
    connection = db.connect()
    connection.execute("PRAGMA foreign_keys = OFF")
    connection.executescript("CREATE TABLE n (id PRIMARY KEY, up REFERENCES n)")
    for id, end in enumerate([connection.commit, connection.rollback, connection.commit]):
        connection.execute("INSERT INTO n VALUES (?, 404)", [id])
        end()
    assert db.values("SELECT id FROM n") == [0, 2]
    assert db.values("PRAGMA foreign_keys") == [1]


def test_executemany_may_pass_the_size_of_a_request(db: Database) -> None:
    with db.connect() as connection:
        assert connection.executemany(INSERT, [["x" * 500_000]] * 70).rowcount == 70
    assert db.values("SELECT sum(length(a)) FROM t") == [35_000_000]


def test_a_refused_token_and_a_closed_connection_raise(db: Database) -> None:
    connection = tidewater.connect(f"{URL}/db/{db.name}/", token="wrong", autocommit=True)
    with pytest.raises(sqlite3.OperationalError) as refusal:
        connection.execute(INSERT, [1])
    assert refusal.value.sqlite_errorname == "UNAUTHORIZED"
    connection.close()
    with pytest.raises(sqlite3.ProgrammingError, match="closed"):
        connection.commit()


def test_sqlalchemy_writes_nests_and_reflects(db: Database) -> None:
    engine = db.engine()
    Base.metadata.create_all(engine)
    with Session(engine) as session, session.begin():
        with session.begin_nested():
            session.add(Customer(name="Ada", jobs=[Job(hours=1.5), Job(hours=2.5)]))
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add_all([Customer(name="undone"), Job(customer=404, hours=1)])
    with engine.execution_options(isolation_level="AUTOCOMMIT").connect() as connection:
        connection.execute(sa.update(Job).values(hours=Job.hours * 2))
    assert db.values("SELECT name FROM customers") == ["Ada"]
    assert db.values("SELECT hours FROM jobs") == [3.0, 5.0]
    assert sa.inspect(engine).get_foreign_keys("jobs")[0]["referred_table"] == "customers"


def test_sqlalchemys_pool_does_not_commit_a_block_whose_commit_failed(db: Database) -> None:
    engine = db.engine(retry_for=0)
    db.proxy.faults = [Fault("COMMIT", is_delivered=False, status=502)]
    with pytest.raises(sa.exc.OperationalError), engine.begin() as connection:
        connection.exec_driver_sql(INSERT, ("failed",))
    with engine.begin() as connection:
        connection.exec_driver_sql(INSERT, ("next",))
    assert db.values() == ["next"]


@pytest.mark.parametrize("fails_at", [None, "INSERT INTO _alembic", "RENAME TO", "CREATE INDEX"])
def test_alembics_batch_mode_is_one_transaction(db: Database, fails_at: str | None) -> None:
    db.connect().executescript("""
        CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT, old TEXT);
        CREATE INDEX by_title ON jobs (title);
        CREATE TABLE visits (job REFERENCES jobs ON DELETE CASCADE);
        INSERT INTO jobs VALUES (1, 'Boiler', 'x');
        INSERT INTO visits VALUES (1);""")
    schema = "SELECT sql FROM sqlite_schema ORDER BY name"
    before = db.values(schema)

    def migrate() -> None:
        with db.engine().connect() as connection:
            context = MigrationContext.configure(connection)
            # As `run_migrations` does for each revision.
            with (
                context.begin_transaction(_per_migration=True),
                Operations(context).batch_alter_table("jobs", recreate="always") as batch,
            ):
                batch.drop_column("old")

    if fails_at:
        db.proxy.faults = [Fault(fails_at, is_delivered=True)]
        with pytest.raises(sa.exc.OperationalError):
            migrate()
        assert db.values(schema) == before
    else:
        migrate()
        assert db.values("SELECT name FROM pragma_table_info('jobs')") == ["id", "title"]
    assert db.values("SELECT title FROM visits JOIN jobs ON id = job") == ["Boiler"]


def test_django_migrates_and_commits_each_atomic_block_wholly_or_not_at_all(db: Database) -> None:
    # Django's settings belong to a process, so this runs in one of its own.
    db.proxy.faults = [
        Fault("COMMIT", is_delivered=True, times=3),
        Fault("lost in transit", is_delivered=True),
    ]
    variables = {"PYTHONPATH": str(Path(tidewater.__file__).parents[1]), "TOKEN": db.token}
    app = [sys.executable, str(Path(__file__).with_name("django_app.py"))]
    subprocess.run([*app, f"{db.proxy.url}/db/{db.name}/"], env=os.environ | variables, check=True)
    assert db.values("SELECT name FROM auth_group ORDER BY id") == ["100%", "kept", "afterwards"]
    assert db.values("SELECT count(*) FROM auth_user_groups") == [1]
    assert db.values("SELECT name FROM sqlite_schema WHERE name LIKE 'shop%'") == ["shop_price"]


@pytest.mark.parametrize("stored_in", ["UTC", "Europe/Berlin"])
def test_djangos_dates_are_those_of_its_own_backend(db: Database, stored_in: str) -> None:
    variables = {"PYTHONPATH": str(Path(tidewater.__file__).parents[1]), "TOKEN": db.token}
    app = [sys.executable, str(Path(__file__).with_name("django_times.py"))]
    subprocess.run(
        [*app, f"{URL}/db/{db.name}/", stored_in], env=os.environ | variables, check=True
    )
