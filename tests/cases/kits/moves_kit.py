"""Invoices, and releases that move them or their columns elsewhere."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from schemas_kit import Workspace

SCHEMA = """CREATE TABLE invoices(id INTEGER PRIMARY KEY, payer TEXT, cost INT);
    CREATE TABLE papers(id INTEGER PRIMARY KEY, who TEXT, amount INT); CREATE TABLE notes(body);"""
ROWS = [
    "INSERT INTO invoices VALUES (1, 'Ann', 5), (2, 'Abe', 7), (4, 'Ann', 9), (7, NULL, 0)",
    "INSERT INTO papers(who, amount) SELECT 'p' || value, value FROM json_each('[11,12,13,14,15]')",
]
SAME = "id INTEGER PRIMARY KEY, payer TEXT, cost INT"
OTHER = "n INTEGER PRIMARY KEY, who TEXT, cents INT"
DROP = "DROP TABLE invoices;"


def copy(columns: str, values: str, where: str = "1", into: str = "bills") -> str:
    return (
        f"CREATE TABLE {into}({columns}); "
        f"INSERT INTO {into} SELECT {values} FROM invoices WHERE {where};"
    )


def moved(c: Cluster, name: str, releases: list[str], retires: bool) -> tuple[Workspace, str]:
    """A database that has had the releases, and a moment before them."""
    w = Workspace(c, SCHEMA, name + ("-retired" if retires else ""))
    w.write(*ROWS)
    then = w.moment()
    for sql in releases:
        w.publish(sql, retire_before=w.version + 1 if retires else None)
    w.write("INSERT INTO notes VALUES ('later')", version=w.version)
    return w, then


def complaints(check: Callable[[str, bool], str | None], names: Iterable[str]) -> list[str]:
    """Checks each name with the older versions live, and with them retired."""
    with ThreadPoolExecutor(6) as pool:
        runs = [pool.submit(check, name, retires) for name in names for retires in [False, True]]
    return [said for run in runs if (said := run.result())]
