"""Django's SQLite backend on this package's driver. `NAME` is the URL, and `PASSWORD` the token."""

import decimal
from collections.abc import Iterable, Mapping
from typing import Any, Self

import tidewater
from django.db.backends.base.operations import BaseDatabaseOperations
from django.db.backends.sqlite3 import base, operations
from tidewater.values import Parameters


class Cursor(tidewater.Cursor):
    """Takes Django's `%s` and `%(name)s` for parameters, and stores a decimal as Django does."""

    def execute(self, sql: str, parameters: Parameters | None = None) -> Self:
        if parameters is None:
            return super().executemany(sql, [()])
        return self.executemany(sql, [parameters])

    def executemany(self, sql: str, parameters: Iterable[Parameters]) -> Self:
        rows = [_adapted(row) for row in parameters]
        if rows and isinstance(rows[0], Mapping):
            return super().executemany(sql % {name: f":{name}" for name in rows[0]}, rows)
        return super().executemany(sql % (("?",) * len(rows[0])) if rows else sql, rows)


def _adapted(row: Parameters) -> Parameters:
    def adapt(value: object) -> object:
        return str(value) if isinstance(value, decimal.Decimal) else value

    if isinstance(row, Mapping):
        return {name: adapt(value) for name, value in row.items()}
    return [adapt(value) for value in row]


class DatabaseOperations(operations.DatabaseOperations):  # type: ignore[misc]
    # SQLite's backend would send a second query to quote the parameters for Django's log.
    last_executed_query = BaseDatabaseOperations.last_executed_query


class DatabaseWrapper(base.DatabaseWrapper):  # type: ignore[misc]
    display_name = "Tidewater"
    Database = tidewater
    ops_class = DatabaseOperations
    # A transaction that reads and then writes must not fail because another wrote in between.
    transaction_mode = "IMMEDIATE"

    def get_connection_params(self) -> dict[str, Any]:
        settings = self.settings_dict
        return {"url": settings["NAME"], "token": settings["PASSWORD"], **settings["OPTIONS"]}

    def get_new_connection(self, conn_params: dict[str, Any]) -> tidewater.Connection:
        return tidewater.connect(**conn_params)

    def create_cursor(self, name: str | None = None) -> Cursor:
        return Cursor(self.connection)

    def _set_autocommit(self, autocommit: bool) -> None:
        self.connection.autocommit = autocommit
