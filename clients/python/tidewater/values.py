"""Converts statements and values to and from the JSON of Hrana, the server's protocol."""

import base64
import datetime
import math
import sqlite3
from collections.abc import Mapping, Sequence
from typing import Any

from .sql import tokens

Json = dict[str, Any]
Parameters = Sequence[object] | Mapping[str, object]


def statement(sql: str, parameters: Parameters = ()) -> Json:
    if not isinstance(parameters, Mapping):
        return {"sql": sql, "args": [_encode(value) for value in parameters]}
    names = {token for token in tokens(sql) if token[0] in ":@$"}
    if missing := [name for name in names if name[1:] not in parameters]:
        raise sqlite3.ProgrammingError(f"no value was given for the parameter {min(missing)}")
    named = [{"name": name, "value": _encode(parameters[name[1:]])} for name in sorted(names)]
    return {"sql": sql, "named_args": named}


def _encode(value: object) -> Json:
    match value:
        case None:
            return {"type": "null"}
        case int():
            if not -(2**63) <= value < 2**63:
                raise sqlite3.DataError(f"{value} does not fit in SQLite's 64-bit integers")
            return {"type": "integer", "value": str(int(value))}
        case float() if math.isnan(value):
            return {"type": "null"}  # SQLite stores NaN as NULL.
        case float() if math.isinf(value):
            # JSON has no number for it.
            return {"type": "float", "value": "Infinity" if value > 0 else "-Infinity"}
        case float():
            return {"type": "float", "value": value}
        case str():
            return {"type": "text", "value": value}
        case bytes() | bytearray() | memoryview():
            return {"type": "blob", "base64": base64.b64encode(bytes(value)).decode()}
        case datetime.datetime():
            return _encode(value.isoformat(" "))
        case datetime.date() | datetime.time():
            return _encode(value.isoformat())
    raise sqlite3.ProgrammingError(
        f"a parameter of type {type(value).__name__} is not supported: "
        "convert it to int, float, str or bytes"
    )


def decode(cell: Json) -> object:
    match cell["type"]:
        case "integer":
            return int(cell["value"])
        case "float":
            return float(cell["value"])
        case "blob":
            return base64.b64decode(cell["base64"] + "==")
        case "text" if "base64" in cell:
            raise sqlite3.OperationalError(
                "this row has text that is not valid UTF-8: select it with CAST(x AS BLOB)"
            )
    return cell.get("value")
