"""Python's libsql and SQLAlchemy, against the cluster in TIDEWATER_URL and TIDEWATER_TOKEN."""

import json
import os
import time
import urllib.request
import uuid
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import libsql
import pytest
from sqlalchemy import Engine, ForeignKey, create_engine, inspect, select
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship

URL = os.environ["TIDEWATER_URL"]
TRANSACTION_IDLE_SECONDS = 5


def manage(method: str, path: str, body: object = None) -> Any:  # noqa: ANN401
    headers = {
        "authorization": f"Bearer {os.environ['TIDEWATER_TOKEN']}",
        "content-type": "application/json",
    }
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(URL + path, data, headers, method=method)
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


@dataclass
class Database:
    url: str
    token: str

    def connect(self) -> Any:  # noqa: ANN401
        return libsql.connect(self.url, auth_token=self.token)

    def engine(self) -> Engine:
        url = self.url.replace("http", "sqlite+libsql", 1)
        return create_engine(url, connect_args={"auth_token": self.token})

    def as_of_now(self) -> "Database":
        moment = datetime.now(UTC).isoformat().replace("+00:00", "Z")
        return Database(f"{self.url}at/{moment}/", self.token)


@pytest.fixture
def db() -> Database:
    name = f"db-{uuid.uuid4()}"
    region = manage("GET", "/v1/cluster")["regions"][0]["name"]
    manage("PUT", f"/v1/databases/{name}", {"region": region})
    manage("PUT", f"/v1/databases/{name}/python-libsql", {"allowed": True})
    return Database(f"{URL}/db/{name}/", manage("POST", "/v1/tokens", {"db": name})["token"])


def test_commits_rolls_back_and_reads_the_past(db: Database) -> None:
    connection = db.connect()
    connection.execute("CREATE TABLE t (a, b, c, d)")
    row = (2**62, 0.5, "tëxt", b"\x00\xff")
    assert connection.execute("INSERT INTO t VALUES (?, ?, ?, ?)", row).lastrowid == 1
    connection.commit()
    past = db.as_of_now().connect()

    connection.execute("DELETE FROM t")
    connection.rollback()
    assert connection.execute("SELECT * FROM t").fetchall() == [row]
    connection.execute("DELETE FROM t")
    connection.commit()
    assert db.connect().execute("SELECT * FROM t").fetchall() == []
    assert past.execute("SELECT * FROM t").fetchall() == [row]


def test_an_idle_connection_resumes_but_an_idle_transaction_commits_nothing(db: Database) -> None:
    idle, abandoned = db.connect(), db.connect()
    idle.execute("CREATE TABLE t (a)")
    abandoned.execute("INSERT INTO t VALUES ('first half')")
    time.sleep(TRANSACTION_IDLE_SECONDS + 2)

    with pytest.raises(ValueError, match="transaction"):
        abandoned.execute("INSERT INTO t VALUES ('second half')")
    abandoned.rollback()
    assert idle.execute("SELECT * FROM t").fetchall() == []
    abandoned.execute("INSERT INTO t VALUES ('again')")
    abandoned.commit()
    assert idle.execute("SELECT * FROM t").fetchall() == [("again",)]


@pytest.mark.parametrize("failure", ["idle", "too large"])
def test_a_connection_is_whole_again_after_its_commit_has_failed(
    db: Database, failure: str
) -> None:
    connection = db.connect()
    connection.execute("CREATE TABLE t (a CHECK (a <> 'bad'))")
    connection.execute("INSERT INTO t VALUES ('lost')")
    if failure == "idle":
        time.sleep(TRANSACTION_IDLE_SECONDS + 2)
    else:
        with pytest.raises(ValueError, match="TOO_LARGE"):
            connection.execute("INSERT INTO t VALUES (?)", ("x" * (33 << 20),))
    with pytest.raises(ValueError, match="CONFLICT"):
        connection.commit()

    connection.execute("INSERT INTO t VALUES ('first half')")
    with pytest.raises(ValueError, match="CHECK"):
        connection.execute("INSERT INTO t VALUES ('bad')")
    connection.rollback()
    assert connection.execute("SELECT * FROM t").fetchall() == []


@pytest.mark.parametrize("client", ["libsql", "SQLAlchemy"])
@pytest.mark.parametrize("failure", ["idle", "move", "large request", "large changes"])
def test_an_app_that_carries_on_commits_nothing(db: Database, client: str, failure: str) -> None:
    db.connect().execute("CREATE TABLE t (a)")
    connection: Any = db.connect() if client == "libsql" else db.engine().connect()
    run = connection.execute if client == "libsql" else connection.exec_driver_sql
    run("INSERT INTO t VALUES ('first')")
    if failure == "idle":
        time.sleep(TRANSACTION_IDLE_SECONDS + 2)
    elif failure == "move":
        region = manage("GET", "/v1/cluster")["regions"][1]["name"]
        manage("POST", f"/v1/databases/{db.url.split('/')[-2]}/move", {"region": region})
    elif failure == "large request":
        with pytest.raises(ValueError, match="TOO_LARGE"):
            run("INSERT INTO t VALUES (?)", ("x" * (33 << 20),))
    else:
        rows = "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 40)"
        with pytest.raises(ValueError, match="TOO_LARGE"):
            run(f"INSERT INTO t {rows} SELECT zeroblob(7000000) FROM n")
    for value in ["second", "third"]:
        with pytest.raises(ValueError, match="transaction"):
            run("INSERT INTO t VALUES (?)", (value,))
    with pytest.raises(ValueError, match="transaction"):
        connection.commit()
    assert db.connect().execute("SELECT * FROM t").fetchall() == []


def test_the_transaction_after_a_commit_that_broke_a_deferred_key_is_whole(db: Database) -> None:
    connection = db.connect()
    connection.execute(
        "CREATE TABLE t (id PRIMARY KEY, up REFERENCES t DEFERRABLE INITIALLY DEFERRED)"
    )
    connection.execute("INSERT INTO t VALUES (1, 404)")
    with pytest.raises(ValueError, match="FOREIGN KEY"):
        connection.commit()
    connection.execute("INSERT INTO t VALUES (2, NULL)")
    connection.rollback()
    assert connection.execute("SELECT * FROM t").fetchall() == []


def test_foreign_keys_are_turned_off_only_within_a_script(db: Database) -> None:
    connection = db.connect()
    connection.executescript("""
        CREATE TABLE jobs (id INTEGER PRIMARY KEY);
        CREATE TABLE visits (job REFERENCES jobs ON DELETE CASCADE);
        INSERT INTO jobs VALUES (1);
        INSERT INTO visits VALUES (1);""")
    with pytest.raises(ValueError, match="foreign keys stay on"):
        connection.execute("PRAGMA foreign_keys = OFF")
    connection.executescript("PRAGMA foreign_keys = OFF; BEGIN; DROP TABLE jobs; COMMIT;")
    assert connection.execute("SELECT * FROM visits").fetchall() == [(1,)]


def with_open_savepoint(db: Database) -> Any:  # noqa: ANN401
    connection = db.connect()
    connection.execute("CREATE TABLE t (a)")
    connection.executescript("SAVEPOINT s; INSERT INTO t VALUES (1);")
    return connection


def test_the_commit_of_a_script_that_left_a_savepoint_open_fails(db: Database) -> None:
    connection = with_open_savepoint(db)
    with pytest.raises(ValueError, match="no transaction is active"):
        connection.commit()
    connection.execute("INSERT INTO t VALUES (2)")
    connection.rollback()
    assert db.connect().execute("SELECT a FROM t").fetchall() == []


def test_scripts_after_such_a_script_still_run(db: Database) -> None:
    connection = with_open_savepoint(db)
    connection.executescript("BEGIN; INSERT INTO t VALUES (2); COMMIT;")
    connection.executescript("INSERT INTO t VALUES (3);")
    assert db.connect().execute("SELECT a FROM t").fetchall() == [(2,), (3,)]


def test_a_script_of_one_statement_after_such_a_script_still_runs(db: Database) -> None:
    with_open_savepoint(db).executescript("INSERT INTO t VALUES (2);")
    assert db.connect().execute("SELECT a FROM t").fetchall() == [(2,)]


def test_a_write_after_such_a_script_is_refused_and_the_connection_recovers(db: Database) -> None:
    connection = with_open_savepoint(db)
    assert connection.execute("SELECT a FROM t").fetchall() == []
    with pytest.raises(ValueError, match="leaves a savepoint open"):
        connection.execute("INSERT INTO t VALUES (2)")
    connection.execute("INSERT INTO t VALUES (3)")
    assert db.connect().execute("SELECT a FROM t").fetchall() == []
    connection.commit()
    assert db.connect().execute("SELECT a FROM t").fetchall() == [(3,)]


def test_writes_in_autocommit_are_not_taken_for_such_a_write(db: Database) -> None:
    connection = libsql.connect(db.url, auth_token=db.token, isolation_level=None)
    connection.execute("CREATE TABLE t (a)")
    assert connection.execute("INSERT INTO t VALUES (1) RETURNING a").fetchall() == [(1,)]
    connection.execute("INSERT INTO t VALUES (2)")
    connection.executemany("INSERT INTO t VALUES (?)", [(3,), (4,)])
    for sql in ["/* now */ begin immediate", "INSERT INTO t VALUES (5)", "COMMIT"]:
        connection.execute(sql)
    connection.execute("INSERT INTO t VALUES (6)")
    assert db.connect().execute("SELECT count(*) FROM t").fetchall() == [(6,)]


def test_a_write_with_returning_after_such_a_script_waits_for_the_commit(db: Database) -> None:
    connection = with_open_savepoint(db)
    with pytest.raises(ValueError, match="leaves a savepoint open"):
        connection.execute("INSERT INTO t VALUES (2) RETURNING a").fetchall()
    connection.rollback()
    assert connection.execute("INSERT INTO t VALUES (3) RETURNING a").fetchall() == [(3,)]
    assert db.connect().execute("SELECT a FROM t").fetchall() == []
    connection.commit()
    assert db.connect().execute("SELECT a FROM t").fetchall() == [(3,)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the client drops the error")
def test_a_script_that_fails_raises(db: Database) -> None:
    with pytest.raises(ValueError, match="no such table"):
        db.connect().executescript("INSERT INTO missing VALUES (1);")


def test_a_table_that_is_rebuilt_as_alembic_does_it_keeps_its_children(db: Database) -> None:
    db.connect().executescript("""
        CREATE TABLE jobs (id INTEGER PRIMARY KEY);
        CREATE TABLE visits (job REFERENCES jobs ON DELETE CASCADE);
        INSERT INTO jobs VALUES (1);
        INSERT INTO visits VALUES (1);""")
    with db.engine().begin() as connection:
        connection.exec_driver_sql("CREATE TABLE _alembic_tmp_jobs (id INTEGER PRIMARY KEY)")
        connection.exec_driver_sql("INSERT INTO _alembic_tmp_jobs SELECT id FROM jobs")
        connection.exec_driver_sql("DROP TABLE jobs")
        connection.exec_driver_sql("ALTER TABLE _alembic_tmp_jobs RENAME TO jobs")
    assert db.connect().execute("SELECT * FROM visits").fetchall() == [(1,)]


def test_a_savepoint_needs_a_transaction(db: Database) -> None:
    connection = db.connect()
    connection.execute("CREATE TABLE jobs (id)")
    with pytest.raises(ValueError, match="send BEGIN first"):
        connection.execute("SAVEPOINT trial")
    for sql in ["BEGIN", "SAVEPOINT trial", "DROP TABLE jobs", "ROLLBACK TO trial"]:
        connection.execute(sql)
    connection.commit()
    assert connection.execute("SELECT * FROM jobs").fetchall() == []


class Base(DeclarativeBase):
    pass


class Customer(Base):
    __tablename__ = "customers"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(index=True)
    jobs: Mapped[list["Job"]] = relationship()


class Job(Base):
    __tablename__ = "jobs"
    id: Mapped[int] = mapped_column(primary_key=True)
    customer: Mapped[int] = mapped_column(ForeignKey("customers.id"))
    hours: Mapped[float]


def test_sqlalchemy_creates_writes_and_reflects(db: Database) -> None:
    engine = db.engine()
    Base.metadata.create_all(engine)
    with Session(engine) as session:
        session.add(Customer(name="Ada", jobs=[Job(hours=1.5), Job(hours=2.5)]))
        session.commit()
        past = db.as_of_now().engine()
        session.get_one(Customer, 1).name = "Grace"
        session.commit()
        session.add(Customer(name="never"))
        session.flush()
        session.rollback()
        session.expunge_all()
        session.add(Customer(id=1, name="twice"))
        with pytest.raises(ValueError, match=r"SQLITE_CONSTRAINT\b"):
            session.flush()

    for source, name in [(engine, "Grace"), (past, "Ada")]:
        with Session(source) as session:
            customer = session.scalars(select(Customer)).one()
            assert (customer.name, [job.hours for job in customer.jobs]) == (name, [1.5, 2.5])
        schema = inspect(source)
        assert schema.get_table_names() == ["customers", "jobs"]
        assert [column["name"] for column in schema.get_columns("customers")] == ["id", "name"]
        assert [index["name"] for index in schema.get_indexes("customers")] == ["ix_customers_name"]
        assert schema.get_foreign_keys("jobs")[0]["referred_table"] == "customers"


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the client's JSON has no infinity")
def test_an_infinite_value_is_read(db: Database) -> None:
    assert db.connect().execute("SELECT 9e999").fetchall() == [(float("inf"),)]


def test_text_that_is_not_utf8_is_refused_and_can_be_read_as_a_blob(db: Database) -> None:
    sql = "SELECT 1, {} FROM (SELECT CAST(x'61ff' AS TEXT) AS x)"
    connection = db.connect()
    with pytest.raises(ValueError, match=r"column 2 .* CAST\(x AS BLOB\)"):
        connection.execute(sql.format("x")).fetchall()
    assert connection.execute(sql.format("CAST(x AS BLOB)")).fetchall() == [(1, b"a\xff")]
    assert connection.execute("SELECT char(65533)").fetchall() == [("\ufffd",)]
    with db.engine().connect() as pooled, pytest.raises(ValueError, match="UTF-8"):
        pooled.exec_driver_sql(sql.format("x")).all()


def test_a_write_that_returns_text_that_is_not_utf8_says_that_it_ran(db: Database) -> None:
    connection = db.connect()
    connection.execute("CREATE TABLE notes(body TEXT)")
    with pytest.raises(ValueError, match="has made its changes"):
        connection.execute("INSERT INTO notes VALUES (CAST(x'ff' AS TEXT)) RETURNING *").fetchall()
    connection.commit()
    assert db.connect().execute("SELECT hex(body) FROM notes").fetchall() == [("FF",)]


def test_a_rollback_succeeds_after_a_script_has_ended_the_transaction(db: Database) -> None:
    connection = db.connect()
    connection.execute("CREATE TABLE notes(body TEXT)")
    connection.execute("INSERT INTO notes VALUES ('undone')")
    with pytest.raises(ValueError, match="no such table"):
        connection.cursor().executescript("DELETE FROM missing; COMMIT;")
    connection.rollback()
    connection.execute("INSERT INTO notes VALUES ('kept')")
    connection.commit()
    assert db.connect().execute("SELECT * FROM notes").fetchall() == [("kept",)]
