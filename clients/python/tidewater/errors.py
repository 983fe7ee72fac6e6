"""Turns the server's error codes into the standard exceptions."""

import sqlite3


class OutcomeUnknownError(sqlite3.OperationalError):
    """A write was applied wholly or not at all, and the server could not be asked which."""


_CLASSES: dict[str, type[sqlite3.DatabaseError]] = {
    "ARGS_INVALID": sqlite3.ProgrammingError,
    "OUTCOME_UNKNOWN": OutcomeUnknownError,
    "SQL_MANY_STATEMENTS": sqlite3.ProgrammingError,
    "SQLITE_CONSTRAINT": sqlite3.IntegrityError,
    "SQLITE_MISMATCH": sqlite3.IntegrityError,
    "SQLITE_TOOBIG": sqlite3.DataError,
    "TOO_LARGE": sqlite3.DataError,
}


def error_of(code: str, message: str) -> sqlite3.DatabaseError:
    """The exception for a code, which it keeps in `sqlite_errorname` as `sqlite3` does."""
    error = _CLASSES.get(code, sqlite3.OperationalError)(message)
    error.sqlite_errorname = code
    return error
