"""After the update from 0.4.0, `*` over a join in parentheses has other columns, so views and a trigger fail and the past changes.

0.4.0 and stock SQLite 3.55.0 list `tech` twice, which is their fault, but stored SQL was written to fit it. The past
also computes a stored time with a zone anew, and now disagrees with the home.

Promises: T5, P5. `--control` restarts with 0.4.0 in place of the new build. TIDEWATER_0_4_0 names that release.
"""

import sys
import tempfile
from pathlib import Path

import harness
from harness import Cluster, Failure, cluster, finish, now
from operator_kit import release

NEW, OLD = harness.BINARY, release("0.4.0")
SETUP = """CREATE TABLE jobs AS SELECT 1 AS id, 2 AS site, 3 AS tech
CREATE TABLE sites AS SELECT 2 AS site, 'Ulm' AS town
CREATE TABLE techs AS SELECT 3 AS tech, 'Ann' AS name
CREATE TABLE days AS SELECT 'Mon' AS day, 1 AS id
CREATE VIEW plan AS SELECT * FROM days LEFT JOIN (jobs JOIN sites USING (site) JOIN techs USING (tech)) USING (id)
CREATE VIEW named(a, b, c, d, e, f, g) AS SELECT * FROM plan
CREATE TABLE log AS SELECT * FROM plan
CREATE TRIGGER logs AFTER UPDATE ON days BEGIN INSERT INTO log SELECT * FROM plan; END
CREATE TABLE shifts(starts, day AS (date(starts, 'start of day')) STORED)
INSERT INTO shifts VALUES ('23:00-05:00')"""


def survey(c: Cluster, moment: str) -> dict[tuple[str, str], object]:
    reads = [
        (path, f"SELECT * FROM {it}")
        for path in ("acme", f"acme/at/{moment}")
        for it in ("plan", "named", "shifts")
    ]
    seen: dict[tuple[str, str], object] = {}
    for path, sql in [*reads, ("acme", "UPDATE days SET day = 'Mon'")]:
        try:
            seen[path[:7], sql] = c.rows(path, sql)
        except Failure as failure:
            seen[path[:7], sql] = str(failure)
    return seen


with tempfile.TemporaryDirectory() as scratch:
    folder, harness.BINARY = Path(scratch, "cluster"), OLD
    with cluster("--lakes", 1, folder=folder) as c:
        c.create("acme")
        for sql in SETUP.splitlines():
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
