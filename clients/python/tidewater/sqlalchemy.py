"""The SQLAlchemy dialect for URLs such as `sqlite+tidewater://:TOKEN@HOST/db/acme/`."""

from typing import Any, cast

import tidewater
from sqlalchemy import exc, util
from sqlalchemy.dialects.sqlite.base import SQLiteDialect
from sqlalchemy.engine import URL, Connection
from sqlalchemy.engine.interfaces import ConnectArgsType, DBAPIConnection, IsolationLevel


class Dialect(SQLiteDialect):
    driver = "tidewater"
    default_paramstyle = "qmark"
    supports_statement_cache = True
    returns_native_bytes = True

    @classmethod
    def import_dbapi(cls) -> Any:  # noqa: ANN401
        return tidewater

    def create_connect_args(self, url: URL) -> ConnectArgsType:
        query = dict(url.query)
        scheme = "https" if util.asbool(query.pop("secure", True)) else "http"
        options: dict[str, object] = {"token": url.password}
        if "retry_for" in query:
            options["retry_for"] = float(str(query.pop("retry_for")))
        if query:
            raise exc.ArgumentError(f"the URL may have secure and retry_for, but not {min(query)}")
        address = URL.create(scheme, host=url.host, port=url.port).render_as_string()
        return [f"{address}/{url.database or ''}"], options

    def _get_server_version_info(self, connection: Connection) -> tuple[int, ...]:
        version = connection.exec_driver_sql("SELECT sqlite_version()").scalar_one()
        return tuple(map(int, version.split(".")))

    def get_isolation_level_values(self, dbapi_connection: DBAPIConnection) -> list[IsolationLevel]:
        return ["SERIALIZABLE", "AUTOCOMMIT"]

    def get_isolation_level(self, dbapi_connection: DBAPIConnection) -> IsolationLevel:
        return "SERIALIZABLE"

    def set_isolation_level(self, dbapi_connection: DBAPIConnection, level: IsolationLevel) -> None:
        dbapi_connection.autocommit = level == "AUTOCOMMIT"

    def detect_autocommit_setting(self, dbapi_conn: DBAPIConnection) -> bool:
        return cast(bool, dbapi_conn.autocommit)

    def do_commit(self, dbapi_connection: Any) -> None:  # noqa: ANN401
        # SQLAlchemy returns a connection to its pool without a rollback after a failed commit.
        try:
            dbapi_connection.commit()
        finally:
            dbapi_connection.rollback()
