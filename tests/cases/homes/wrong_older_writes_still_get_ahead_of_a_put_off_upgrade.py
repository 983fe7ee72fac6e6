"""While an upgrade is put off, older writes still escape a new table's foreign key, a unique expression and formulas that fail.

A small database of the app, which has upgraded, refuses each write or cascades it. The large one takes it. Once the
store is back, `child` commits with an orphan, `unique` takes back a version that a preview has shown, `virtual` has a
row that can't be read, and the other upgrades fail. The steps are those of the project's case on new rules.

Promise: V9. With --control the store stays up, and the writes wait for the upgrades.
"""

import time

from harness import Failure, cluster, finish, until
from nodes import find, kill, start
from rollouts_kit import IS_CONTROL

SCHEMA = """CREATE TABLE photos(id INTEGER PRIMARY KEY, size, data);
CREATE TABLE teams(id INTEGER PRIMARY KEY);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, team INTEGER, cost INTEGER);"""
LARGE = "UPDATE photos SET data = zeroblob(size);"
TRIALS = {
    "child": (
        """PRAGMA foreign_keys = OFF; CREATE TABLE owners(job, team REFERENCES teams ON DELETE CASCADE);
        INSERT INTO owners SELECT id, team FROM jobs; PRAGMA foreign_keys = ON;""",
        "DELETE FROM teams",
    ),
    "stored": (
        """CREATE TABLE n(id INTEGER PRIMARY KEY, team INTEGER, cost INTEGER, net AS (cost ->> 'net') STORED);
        INSERT INTO n(id, team, cost) SELECT id, team, cost FROM jobs; DROP TABLE jobs; ALTER TABLE n RENAME TO jobs;""",
        "UPDATE jobs SET cost = 'free'",
    ),
    "virtual": ("ALTER TABLE jobs ADD net AS (cost ->> 'net');", "UPDATE jobs SET cost = 'free'"),
    "indexed": (
        "ALTER TABLE jobs ADD net AS (cost ->> 'net'); CREATE INDEX by_net ON jobs(net);",
        "UPDATE jobs SET cost = 'free'",
    ),
    "expression": ("CREATE INDEX by_net ON jobs(cost ->> 'net');", "UPDATE jobs SET cost = 'free'"),
    "partial": (
        "CREATE INDEX dear ON jobs(team) WHERE cost ->> 'net' > 9;",
        "UPDATE jobs SET cost = 'free'",
    ),
    "unique": (
        "ALTER TABLE jobs ADD code; CREATE UNIQUE INDEX codes ON jobs(coalesce(code, ''));",
        "INSERT INTO jobs VALUES (2, 1, 5)",
    ),
}

with cluster("--buffer", "4MiB") as c:

    def outcome(path: str, sql: str) -> object:
        try:
            return c.rows(path, sql, patience=0)
        except Failure as failure:
            return failure.code

    def is_put_off(db: str) -> bool:
        return "is large" in str(c.manage("GET", f"databases/{db}").get("failed_upgrade"))

    def settle() -> None:
        for app in TRIALS:
            path = f"{app}-large/schema/2"
            assert until(
                lambda: outcome(path, "SELECT length(data) FROM photos") != "UNAVAILABLE", 120
            )

    for app in TRIALS:
        c.publish(app, 1, SCHEMA)
        for db, size in [(f"{app}-small", 1), (f"{app}-large", 1_050_000)]:
            c.create(db, app)
            c.rows(db, "INSERT INTO photos(size) VALUES " + ", ".join([f"({size})"] * 4))
            c.rows(db, "INSERT INTO teams VALUES (1)")
        c.lake(app, "SELECT 1")
    store = [] if IS_CONTROL else find(c, "store")
    kill(store)
    for app in TRIALS:
        for db in (f"{app}-small", f"{app}-large"):
            c.rows(db, "INSERT INTO jobs VALUES (1, 1, 5)")
    time.sleep(32 * len(store))
    for app, (release, _) in TRIALS.items():
        c.publish(app, 2, LARGE + release)
    if IS_CONTROL:
        settle()
    shown = {}
    for app, (_, write) in TRIALS.items():
        assert IS_CONTROL or until(lambda: is_put_off(f"{app}-large"), 60)
        preview = (f"{app}-large/schema/2", "SELECT id FROM teams")
        until(lambda: outcome(*preview) != "UNAVAILABLE", 8)
        shown[app] = outcome(*preview)
        if outcome(f"{app}-large/schema/1", write) != "UNAVAILABLE":
            outcome(f"{app}-small/schema/1", write)
    start(c, store)
    settle()
    wrong = []
    for app in TRIALS:
        table = "owners" if app == "child" else "jobs"
        small, large = (
            outcome(f"{app}-{it}/schema/2", f"SELECT * FROM {table}") for it in ("small", "large")
        )
        if small != large:
            wrong.append(f"{app}: previewed {shown[app]}, now {large} instead of {small}")
finish(not wrong, f"version 2 differs between the large and the small database in {wrong}")
