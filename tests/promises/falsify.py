"""The kinds of change that the selftest makes to one line of a record."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from harness import Json
from truth import Truth

Pick = Callable[[Json], object]
Change = Callable[[Json], object]
Judge = Callable[[Truth], None]
# The start of a rule's text, its judge, a kind of line, a filter, and the change.
Falsification = tuple[str, Judge | None, str, Pick, Change]


def put(*path_and_value: Any) -> Callable[[Json], None]:
    """Sets what a path leads to. A function as the value is given the old one."""
    *path, last, value = path_and_value

    def change(line: Json) -> None:
        for step in path:
            line = line[step]
        line[last] = value(line[last]) if callable(value) else value

    return change


def fail(code: str) -> Callable[[Json], None]:
    return lambda it: it.update(status=400, code=code, message="")


def succeed(line: Json) -> None:
    line["status"] = 200
    del line["code"]
