"""The connection and the cursor of DB-API 2.0."""

import itertools
import sqlite3
import ssl
from collections.abc import Iterable, Iterator
from typing import Any, Self

from .session import Session
from .sql import Kind, kind_of, statements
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

    def __init__(
        self,
        url: str,
        *,
        token: str | None = None,
        autocommit: bool = False,
        retry_for: float = 30,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        self.autocommit = autocommit
        self._open_session: Session | None = Session(Transport(url, token, retry_for, ssl_context))

    @property
    def _session(self) -> Session:
        if self._open_session is None:
            raise sqlite3.ProgrammingError("the connection is closed")
        return self._open_session

    @property
    def in_transaction(self) -> bool:
        return self._session.in_transaction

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
            if error_type is None:
                self.commit()
        finally:
            self.rollback()

    def _run(self, kind: Kind, batch: Iterable[Json], *, autocommit: bool) -> list[Json]:
        session = self._session
        if kind is Kind.ROLLBACK:
            session.rollback()
            return []
        session.check()
        if kind is Kind.COMMIT:
            session.commit()
        if kind in (Kind.COMMIT, Kind.EMPTY):
            return []
        session.has_pragmas |= kind is Kind.PRAGMA
        if kind is Kind.SAVEPOINT and autocommit and not session.in_transaction:
            raise sqlite3.OperationalError("a savepoint needs a transaction: send BEGIN first")
        begins = kind in (Kind.WRITE, Kind.SAVEPOINT) and not autocommit
        begin = statement("BEGIN IMMEDIATE") if begins else None
        return session.run(batch, begin=begin, writes=kind in (Kind.WRITE, Kind.VACUUM))


class Cursor:
    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.arraysize = 1
        self.description: tuple[Column, ...] | None = None
        self.rowcount = -1
        self.lastrowid: int | None = None
        self._rows: Iterator[list[Json]] = iter(())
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
        results = self.connection._run(kind, batch, autocommit=self.connection.autocommit)
        if kind is Kind.WRITE:
            self.rowcount = sum(result["affected_row_count"] for result in results)
        if results:
            last = results[-1]
            columns = [(it["name"], None, None, None, None, None, None) for it in last["cols"]]
            self.description = tuple(columns) or None
            self._rows = itertools.chain.from_iterable(result["rows"] for result in results)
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
        try:
            for kind, group in itertools.groupby(statements(script), kind_of):
                self.connection._run(kind, map(statement, group), autocommit=True)
        except BaseException:
            if not is_callers:
                self.connection.rollback()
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
        return tuple(map(decode, next(self._rows)))

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing, as DB-API allows."""

    def setoutputsize(self, size: object, column: object = None) -> None:
        """Does nothing, as DB-API allows."""

    def close(self) -> None:
        self._is_closed, self._rows = True, iter(())

    def _check(self) -> None:
        if self._is_closed:
            raise sqlite3.ProgrammingError("the cursor is closed")

    def _reset(self) -> None:
        self._check()
        self.description, self.rowcount, self._rows = None, -1, iter(())
