"""The connection and the cursor of DB-API 2.0."""

import itertools
import sqlite3
import ssl
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Self

from .session import Session
from .sql import Kind, changes_rows, kind_of, statements, switch_in
from .transport import Transport
from .values import Json, Parameters, decode, statement

Row = tuple[Any, ...]
Column = tuple[str, None, None, None, None, None, None]


class Connection:
    """A connection to the database at `url`, for one thread at a time.

    The first statement that may write, DDL included, begins a transaction, which lasts until
    `commit()` or `rollback()`. With `autocommit`, only `BEGIN` begins one. A request that is safe
    to repeat is repeated for `retry_for` seconds.
    """

    # A setting of `sqlite3` that this driver lacks, such as `row_factory`, must not be ignored.
    __slots__ = (
        "__weakref__",
        "_autocommit",
        "_is_implicit",
        "_open_session",
        "_sqlite3_would_be_open",
    )

    def __init__(
        self,
        url: str,
        *,
        token: str | None = None,
        autocommit: bool = False,
        retry_for: float = 30,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        self._autocommit = autocommit
        # Whether the driver began the open transaction, and not the program.
        self._is_implicit = False
        # `sqlite3` begins no transaction for DDL, and commits before a script.
        self._sqlite3_would_be_open = False
        self._open_session: Session | None = Session(Transport(url, token, retry_for, ssl_context))

    @property
    def _session(self) -> Session:
        if self._open_session is None:
            raise sqlite3.ProgrammingError("the connection is closed")
        return self._open_session

    @property
    def in_transaction(self) -> bool:
        return self._session.in_transaction

    @property
    def autocommit(self) -> bool:
        """Turning it on commits the open transaction, as in `sqlite3`."""
        return self._autocommit

    @autocommit.setter
    def autocommit(self, is_on: bool) -> None:
        if is_on not in (True, False):
            raise ValueError("autocommit must be True or False")
        if is_on and self.in_transaction:
            self.commit()
        self._autocommit = bool(is_on)

    @property
    def isolation_level(self) -> str | None:
        """The older name of `sqlite3` for the same setting. Every transaction is immediate."""
        return None if self._autocommit else "IMMEDIATE"

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        if level is not None and level.upper() not in ("", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"):
            raise ValueError("isolation_level must be None, '', DEFERRED, IMMEDIATE or EXCLUSIVE")
        self.autocommit = level is None

    def cursor(self) -> "Cursor":
        return Cursor(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> "Cursor":
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Parameters]) -> "Cursor":
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script: str) -> "Cursor":
        return self.cursor().executescript(script)

    def commit(self) -> None:
        self._session.commit()

    def rollback(self) -> None:
        self._session.rollback()

    def close(self) -> None:
        """Rolls back the open transaction, if there is one."""
        session, self._open_session = self._open_session, None
        if session:
            session.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            # An earlier block's commit in doubt is no part of this one.
            if error_type is None and self.in_transaction:
                self.commit()
        finally:
            self._session.release()

    def _run(self, kind: Kind, batch: Iterable[Json], *, autocommit: bool) -> list[Json]:
        session = self._session
        if kind is Kind.ROLLBACK:
            session.rollback()
            return []
        if kind is Kind.COMMIT:
            session.commit()
            return []
        session.check()
        if kind is Kind.EMPTY:
            return []
        if not session.in_transaction:
            if kind is Kind.SAVEPOINT and autocommit:
                raise sqlite3.OperationalError("a savepoint needs a transaction: send BEGIN first")
            self._sqlite3_would_be_open = False
            self._is_implicit = kind is not Kind.BEGIN
        self._sqlite3_would_be_open |= kind in (Kind.BEGIN, Kind.SAVEPOINT)
        if kind is Kind.PRAGMA:
            batch = map(self._unless_ignored, batch)
        begins = kind in (Kind.WRITE, Kind.SAVEPOINT) and not autocommit
        return session.run(kind, batch, begin=statement("BEGIN IMMEDIATE") if begins else None)

    def _unless_ignored(self, pragma: Json) -> Json:
        """SQLite ignores a change of `foreign_keys` in a transaction. That is left to it only where
        `sqlite3` would have one too, and where a program can't then lose rows by surprise."""
        are_on = self._session.memory.switches["foreign_keys"]
        if self.in_transaction and switch_in(pragma["sql"]) == ("foreign_keys", not are_on):
            if not self._sqlite3_would_be_open or (are_on and self._is_implicit):
                raise sqlite3.OperationalError(
                    "foreign keys can't be turned on or off in a transaction, and any write or DDL "
                    "begins one: call commit() first"
                )
        return pragma


class Cursor:
    __slots__ = (
        "__weakref__",
        "_is_closed",
        "_rows",
        "arraysize",
        "connection",
        "description",
        "lastrowid",
        "rowcount",
    )

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.arraysize = 1
        self.description: tuple[Column, ...] | None = None
        self.rowcount = -1
        self.lastrowid: int | None = None
        self._rows: Iterator[Row] = iter(())
        self._is_closed = False

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        return self.executemany(sql, [parameters])

    def executemany(self, sql: str, parameters: Iterable[Parameters]) -> Self:
        self._reset()
        kind = kind_of(sql)
        # The server never sees these texts, so it can't refuse a second statement in them.
        if kind in (Kind.COMMIT, Kind.ROLLBACK) and len(statements(sql)) > 1:
            raise sqlite3.ProgrammingError("this text has several statements: use executescript()")
        batch = (statement(sql, each) for each in parameters)
        connection = self.connection
        results = connection._run(kind, batch, autocommit=connection.autocommit)
        connection._sqlite3_would_be_open |= changes_rows(sql) and not connection.autocommit
        if kind is Kind.WRITE:
            self.rowcount = sum(result["affected_row_count"] for result in results)
        if results:
            last = results[-1]
            columns = [(it["name"], None, None, None, None, None, None) for it in last["cols"]]
            self.description = tuple(columns) or None
            rows = itertools.chain.from_iterable(result["rows"] for result in results)
            self._rows = map(self._row_reader(last["cols"]), rows)
            if kind is Kind.WRITE and last["last_insert_rowid"] is not None:
                self.lastrowid = int(last["last_insert_rowid"])
        return self

    def executescript(self, script: str) -> Self:
        """Runs statements until one fails.

        Within a transaction they become part of it. Otherwise each commits by itself, unless the
        script has a `BEGIN`. If the script fails, a transaction that it began is rolled back.
        """
        self._reset()
        self.connection._session.check()
        is_callers = self.connection.in_transaction
        self.connection._sqlite3_would_be_open = False
        try:
            for kind, group in itertools.groupby(statements(script), kind_of):
                self.connection._run(kind, map(statement, group), autocommit=True)
        except BaseException:
            if not is_callers:
                self.connection._session.release()
            raise
        return self

    def fetchone(self) -> Row | None:
        return next(self, None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return list(itertools.islice(self, self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        return list(self)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Row:
        self._check()
        return next(self._rows)

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing, as DB-API allows."""

    def setoutputsize(self, size: object, column: object = None) -> None:
        """Does nothing, as DB-API allows."""

    def close(self) -> None:
        self._is_closed, self._rows = True, iter(())

    def _row_reader(self, columns: list[Json]) -> Callable[[list[Json]], Row]:
        return lambda cells: tuple(map(decode, cells))

    def _check(self) -> None:
        if self._is_closed:
            raise sqlite3.ProgrammingError("the cursor is closed")

    def _reset(self) -> None:
        self._check()
        self.description, self.rowcount, self._rows = None, -1, iter(())
