"""The SQL that Django's SQLite backend leaves to functions which it adds to its own connections."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

from django.conf import settings
from django.core.exceptions import FieldError
from django.db.backends.base.operations import BaseDatabaseOperations
from django.db.backends.sqlite3 import operations
from django.db.models.expressions import DurationExpression
from django.db.models.functions import Random

from . import times
from .times import Sql

Params = Sequence[object]
_NUMBERS = ("DecimalField", "DurationField", "FloatField", "IntegerField")
# The table and all that refer to it, at any distance.
_REFERRERS = """WITH RECURSIVE found(name) AS (SELECT %s UNION
    SELECT it.name FROM found, sqlite_schema AS it, pragma_foreign_key_list(it.name) AS link
    WHERE it.type = 'table' AND link."table" = found.name COLLATE NOCASE)
    SELECT name FROM found"""


class DatabaseOperations(operations.DatabaseOperations):  # type: ignore[misc]
    # SQLite's backend would send a second query to quote the parameters for Django's log.
    last_executed_query = BaseDatabaseOperations.last_executed_query

    def compiler(self, compiler_name: str) -> type:
        return _with_own_expressions(super().compiler(compiler_name))

    def date_extract_sql(self, lookup_type: str, sql: str, params: Params) -> Sql:
        return self.datetime_extract_sql(lookup_type, sql, params, None)

    def time_extract_sql(self, lookup_type: str, sql: str, params: Params) -> Sql:
        return times.extract(lookup_type.lower(), times.fill("substr({0}, 1, 8)", _of(sql, params)))

    def datetime_extract_sql(
        self, lookup_type: str, sql: str, params: Params, tzname: str | None
    ) -> Sql:
        return times.extract(lookup_type.lower(), self._local(sql, params, tzname))

    def date_trunc_sql(
        self, lookup_type: str, sql: str, params: Params, tzname: str | None = None
    ) -> Sql:
        return times.trunc_to_date(lookup_type.lower(), self._local(sql, params, tzname))

    def time_trunc_sql(
        self, lookup_type: str, sql: str, params: Params, tzname: str | None = None
    ) -> Sql:
        # This may be a time of day, whose fraction comes earlier in its text.
        whole = times.fill("substr({0}, 1, instr({0} || '.', '.') - 1)", _of(sql, params))
        return times.trunc_to_time(lookup_type.lower(), self._local(*whole, tzname))

    def datetime_trunc_sql(
        self, lookup_type: str, sql: str, params: Params, tzname: str | None
    ) -> Sql:
        return times.trunc(lookup_type.lower(), self._local(sql, params, tzname))

    def datetime_cast_date_sql(self, sql: str, params: Params, tzname: str | None) -> Sql:
        return self.date_trunc_sql("day", sql, params, tzname)

    def datetime_cast_time_sql(self, sql: str, params: Params, tzname: str | None) -> Sql:
        return times.time_of_day(self._local(sql, params, tzname), _of(sql, params))

    def subtract_temporals(
        self, internal_type: str, lhs: tuple[str, Params], rhs: tuple[str, Params]
    ) -> Sql:
        return times.difference(_of(*lhs), _of(*rhs), are_times_of_day=internal_type == "TimeField")

    def combine_duration_expression(self, connector: str, sub_expressions: list[str]) -> str:
        # Django still checks the operands. A date or a time never comes here.
        super().combine_duration_expression(connector, sub_expressions)
        return (" * 1.0 / " if connector == "/" else f" {connector} ").join(sub_expressions)

    def _references_graph(self, table_name: str) -> list[str]:
        with self.connection.cursor() as cursor:
            return [name for (name,) in cursor.execute(_REFERRERS, [table_name])]

    def _local(self, sql: str, params: Params, tzname: str | None) -> Sql:
        if tzname and settings.USE_TZ:
            return times.in_zone(_of(sql, params), self.connection.timezone_name, tzname)
        return times.whole_seconds(_of(sql, params))


def _of(sql: str, params: Params) -> Sql:
    return Sql(sql, tuple(params))


@functools.cache
def _with_own_expressions(compiler: type) -> type:
    class Compiler(compiler):  # type: ignore[misc]
        def compile(self, node: object) -> tuple[str, Params]:
            if isinstance(node, Random):
                return "((random() & 9007199254740991) / 9007199254740992.0)", []
            moved = isinstance(node, DurationExpression) and _moved_time(node, self.compile)
            sql, params = moved or super().compile(node)
            # Some of Django's callers add to the list.
            return sql, list(params) if moved else params

    return Compiler


def _moved_time(node: Any, compile: Callable[[object], tuple[str, Params]]) -> Sql | None:  # noqa: ANN401
    """The SQL for a date or a time plus or minus a duration, if that is what this is."""
    time, duration = node.lhs, node.rhs
    if node.connector == "+" and _type_of(time) == "DurationField":
        time, duration = duration, time
    kind = _type_of(time)
    if node.connector not in ("+", "-") or kind.endswith(_NUMBERS):
        return None
    sign, operands = node.connector, (_of(*compile(time)), _of(*compile(duration)))
    moved = (times.moved_in_day if kind == "TimeField" else times.moved)(
        operands[0], sign, operands[1]
    )
    if kind != "unknown":
        return moved
    return times.fill(f"iif(typeof({{0}}) = 'text', {{2}}, {{0}} {sign} {{1}})", *operands, moved)


def _type_of(node: Any) -> str:  # noqa: ANN401
    try:
        return str(node.output_field.get_internal_type())
    except (AttributeError, FieldError):
        return "unknown"
