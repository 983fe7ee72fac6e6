"""After the update from 0.4.0, printf('%.4f') rounds some reals otherwise, so an index on it misses rows and the past changes.

Promises: T5, P5. `--control` restarts with 0.4.0 in place of the new build. TIDEWATER_0_4_0 names that release.
"""

import sys
import tempfile
from pathlib import Path

import harness
from harness import Cluster, Failure, cluster, finish, now
from operator_kit import release

NEW, OLD = harness.BINARY, release("0.4.0")
READS = [
    "SELECT id FROM sites WHERE printf('%.4f', lat) = printf('%.4f', 12.00305)",
    "SELECT id, label FROM pins",
    "SELECT id, label FROM kept",
    "PRAGMA integrity_check",
]


def ask(c: Cluster, path: str, sql: str) -> object:
    try:
        return c.rows(path, sql)
    except Failure as failure:
        return str(failure)


def survey(c: Cluster, moment: str) -> dict[tuple[str, str], object]:
    seen = {
        (path[:7], sql): ask(c, path, sql)
        for path in ("acme", f"acme/at/{moment}")
        for sql in READS
    }
    seen["acme", "a duplicate"] = ask(c, "acme", "INSERT INTO sites VALUES (3, 12.00305)")
    return seen


with tempfile.TemporaryDirectory() as scratch:
    folder, harness.BINARY = Path(scratch, "cluster"), OLD
    with cluster("--lakes", 1, folder=folder) as c:
        c.create("acme")
        for sql in [
            "CREATE TABLE sites(id INTEGER PRIMARY KEY, lat REAL)",
            "CREATE UNIQUE INDEX by_place ON sites(printf('%.4f', lat))",
            "CREATE TABLE pins(id INTEGER PRIMARY KEY, lat REAL, label AS (printf('%.4f', lat)))",
            "CREATE TABLE kept(id INTEGER PRIMARY KEY, lat REAL, label AS (printf('%.4f', lat)) STORED)",
            *(
                f"INSERT INTO {it} VALUES (1, 12.00305), (2, 48.5)"
                for it in ("sites", "pins", "kept")
            ),
        ]:
            c.rows("acme", sql)
        moment = now()
        before = survey(c, moment)
    harness.BINARY = OLD if "--control" in sys.argv else NEW
    with cluster("--lakes", 1, folder=folder) as c:
        after = survey(c, moment)

changed = [
    f"{key}: {before[key]} became {after[key]}" for key in before if before[key] != after[key]
]
finish(not changed, "\n".join(changed) or "every answer is as before")
