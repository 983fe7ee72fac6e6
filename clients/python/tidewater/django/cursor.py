"""A cursor that takes and gives values as that of Django's SQLite backend does."""

import decimal
import itertools
import re
import sqlite3
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self

import tidewater
from tidewater.connection import Row
from tidewater.values import Json, Parameters, decode

_PLACEHOLDER = re.compile("(?<!%)%s")


class Cursor(tidewater.Cursor):
    __slots__ = ()

    def execute(self, sql: str, parameters: Parameters | None = None) -> Self:
        if parameters is None:
            return super().executemany(sql, [()])
        return self.executemany(sql, [parameters])

    def executemany(self, sql: str, parameters: Iterable[Parameters]) -> Self:
        rows = map(_adapted, parameters)
        first = list(itertools.islice(rows, 1))
        if first and isinstance(first[0], Mapping):
            sql %= {name: f":{name}" for name in first[0]}
        else:
            # Any other percent sign stays, as Django puts a column's default into SQL as it is.
            sql = _PLACEHOLDER.sub("?", sql).replace("%%", "%")
        return super().executemany(sql, itertools.chain(first, rows))

    def _row_reader(self, columns: list[Json]) -> Callable[[list[Json]], Row]:
        readers = [_cell_reader(column) for column in columns]
        return lambda cells: tuple(read(cell) for read, cell in zip(readers, cells, strict=True))


def _adapted(row: Parameters) -> Parameters:
    def adapt(value: object) -> object:
        return str(value) if isinstance(value, decimal.Decimal) else value

    if isinstance(row, Mapping):
        return {name: adapt(value) for name, value in row.items()}
    return [adapt(value) for value in row]


def _cell_reader(column: Json) -> Callable[[Json], Any]:
    """Django gives `sqlite3` its converters, which go by a name like "due [date]" or by a type."""
    declared = re.split("[ (]", column["decltype"] or "")[0]
    types = [it.upper() for it in [*re.findall(r"\[([^][]*)\]", column["name"])[:1], declared]]
    convert = next((sqlite3.converters[it] for it in types if it in sqlite3.converters), None)
    if convert is None:
        return decode

    def read(cell: Json) -> object:
        value = decode(cell)
        if value in (None, "", b""):
            return None
        return convert(value if isinstance(value, bytes) else str(value).encode())

    return read
