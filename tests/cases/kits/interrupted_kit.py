"""Runs a recovery that a debug build stops once between every two of its steps."""

from __future__ import annotations

from harness import until
from operator_kit import CONTROL, Site

PLANT = {} if CONTROL else {"TIDEWATER_PLANT": "interrupt-recoveries"}


def to_its_end(s: Site, *words: str) -> int:
    """Repeats a command until it succeeds, and counts the steps at which it was stopped."""
    said: list[str] = []

    def succeeds() -> bool:
        code, text = s.cli(*words)
        said.append(text)
        return code == 0

    assert until(succeeds, 400), said[-1]
    return sum("it was interrupted at" in text for text in said)


def contents(s: Site) -> dict[str, object]:
    """The jobs of each listed database at its home, and of each live one in the lake."""
    s.settle()
    names = [it["name"] for it in s.manage("GET", "databases")["databases"]]
    in_lake: dict[str, list[int]] = {}
    for name, job in s.lake("SELECT _db, id FROM jobs ORDER BY id"):
        in_lake.setdefault(name, []).append(job)
    return {"homes": {name: s.ids(name, 30) for name in names}, "lake": in_lake}


def make(s: Site, name: str, region: str, job: int) -> None:
    s.create(name, region)
    s.rows(name, f"INSERT INTO jobs(id) VALUES ({job})")
