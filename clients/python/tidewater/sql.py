"""Reads as much of a statement's text as the driver needs to keep track of transactions."""

import enum
import itertools
import re
import sqlite3
from collections.abc import Iterator

_TOKEN = re.compile(
    r"""[\s\ufeff]+ | --[^\n]* | /\*.*?(?:\*/|\Z)
    | ( '[^']*' | "[^"]*" | `[^`]*` | \[[^\]]*\] | [:@$]?[\w$\x80-\U0010ffff]+ | . )""",
    re.DOTALL | re.VERBOSE | re.ASCII,
)
_STORED_PRAGMAS = {"USER_VERSION", "APPLICATION_ID"}


class Kind(enum.Enum):
    EMPTY = enum.auto()
    READ = enum.auto()
    WRITE = enum.auto()
    PRAGMA = enum.auto()
    """It reports something, or changes only the session."""
    VACUUM = enum.auto()
    SAVEPOINT = enum.auto()
    BEGIN = enum.auto()
    COMMIT = enum.auto()
    ROLLBACK = enum.auto()

    @property
    def writes(self) -> bool:
        return self in (Kind.WRITE, Kind.VACUUM)


def tokens(sql: str) -> Iterator[str]:
    return (match[1] for match in _TOKEN.finditer(sql) if match[1])


def kind_of(sql: str) -> Kind:
    """A statement counts as a write unless it is known to be something else."""
    words = (token.upper() for token in tokens(sql) if token != ";")
    match next(words, None):
        case None:
            return Kind.EMPTY
        case "SELECT" | "VALUES" | "EXPLAIN":
            return Kind.READ
        case "WITH":
            return _kind_after_with(words)
        case "PRAGMA":
            rest = [word.strip("\"'`[]") for word in words]
            stores = _STORED_PRAGMAS.intersection(rest[:3]) and {"=", "("}.intersection(rest)
            return Kind.WRITE if stores else Kind.PRAGMA
        case "VACUUM":
            return Kind.VACUUM
        case "SAVEPOINT":
            return Kind.SAVEPOINT
        case "BEGIN":
            return Kind.BEGIN
        case "COMMIT" | "END" if _is_whole_ending(sql):
            return Kind.COMMIT
        case "ROLLBACK" if _is_whole_ending(sql):
            return Kind.ROLLBACK
    return Kind.WRITE


def changes_rows(sql: str) -> bool:
    """Whether `sqlite3` begins a transaction for it. It begins none for DDL."""
    first = next((token.upper() for token in tokens(sql) if token != ";"), None)
    return first in ("INSERT", "REPLACE", "UPDATE", "DELETE")


def switch_in(pragma: str) -> tuple[str, bool] | None:
    """The name and the value that a pragma sets, if it sets one. The value is read as a boolean."""
    words = [token.lower().strip("\"'`[]") for token in tokens(pragma) if token != ";"]
    match words[3:] if words[2:3] == ["."] else words[1:]:
        case [name, "=" | "(", "+", value, *_] | [name, "=" | "(", value, *_]:
            number = re.match("0x([0-9a-f]+)|[0-9]+", value)
            if number is None:
                return name, value in ("on", "yes", "true")
            return name, bool(int(number[1], 16) if number[1] else int(number[0]))
    return None


def functions_in(sql: str) -> set[str]:
    """The names that an opening parenthesis follows."""
    pairs = itertools.pairwise(tokens(sql))
    return {name.lower().strip('"`[]') for name, after in pairs if after == "("}


def _is_whole_ending(sql: str) -> bool:
    """The server never sees such a statement as written, so any other form is left to it."""
    first = itertools.dropwhile(";".__eq__, tokens(sql))
    _, *rest = map(str.upper, itertools.takewhile(";".__ne__, first))
    return not rest or (rest[0] == "TRANSACTION" and len(rest) <= 2 and "TO" not in rest)


def _kind_after_with(words: Iterator[str]) -> Kind:
    depth = 0
    for word in words:
        depth += (word == "(") - (word == ")")
        if depth == 0 and word in ("SELECT", "VALUES"):
            return Kind.READ
        if depth == 0 and word in ("INSERT", "REPLACE", "UPDATE", "DELETE"):
            break
    return Kind.WRITE


def statements(script: str) -> list[str]:
    """Splits a script as SQLite does, so the body of a trigger stays in one piece."""
    found, start = [], 0
    for match in _TOKEN.finditer(script):
        if match[1] == ";" and sqlite3.complete_statement(script[start : match.end()]):
            found.append(script[start : match.end()])
            start = match.end()
    return [sql for sql in [*found, script[start:]] if kind_of(sql) is not Kind.EMPTY]
