"""`ANALYZE` did nothing, and an import dropped its file's statistics, so queries took a poor index.

Promise: the planner goes by what `ANALYZE` has found, in that database alone (docs/sql.md).
"""

import sqlite3
from contextlib import closing

from edge_kit import numbers
from harness import cluster, finish

SCRIPT = [
    "CREATE TABLE notes (office INTEGER, kind TEXT, job INTEGER, body TEXT)",
    "CREATE INDEX by_job ON notes (job)",
    "CREATE INDEX by_kind ON notes (office, kind)",
    f"INSERT INTO notes SELECT 1, 'visit', i / 5, 'text' FROM {numbers(20_000)}",
]
QUERY = "SELECT count(body) FROM notes WHERE office = 1 AND kind = 'visit' AND job = 77"
WANTED = {"acme": "by_job", "imported": "by_job", "other": "by_kind"}

with cluster() as c:
    for name in ["acme", "other"]:
        c.create(name)
        for sql in SCRIPT:
            c.rows(name, sql)
    c.rows("acme", "ANALYZE")

    file = c.folder / "old.sqlite"
    with closing(sqlite3.connect(file)) as made:
        made.executescript(";".join([*SCRIPT, "ANALYZE"]))
    c.cli("db", "create", "imported", "--region", c.region, "--from", file).check_returncode()

    faults = []
    for name, index in WANTED.items():
        plan, rows = c.rows(name, f"EXPLAIN QUERY PLAN {QUERY}"), c.rows(name, QUERY)
        if index not in str(plan) or rows != [[5]]:
            faults.append(f"{name} gave {rows} by {plan}, and should take {index}")

finish(not faults, "\n".join(faults) or "each database has its own plan")
