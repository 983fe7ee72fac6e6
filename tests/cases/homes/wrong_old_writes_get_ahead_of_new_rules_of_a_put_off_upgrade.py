"""While a large upgrade is put off, older clients' writes escape its STRICT and its rules on new columns.

Each release here has such a rule, and is put off in one database because the store is down. An older client makes a
write that a small database of the app, which has upgraded, refuses or follows with a foreign key's action. The large
one takes it. Once the store is back, three of the upgrades fail, and version 2 gets CONFLICT, even where a client had
read it from a preview. The fourth commits with a job whose owner was deleted, despite ON DELETE SET NULL.

Promise: V9, "no older client's write goes ahead of a migration that would change its outcome", and
docs/schema-changes.md: a write gets UNAVAILABLE if it "sets a column which the migration or its new rules use, ...
or inserts or deletes in such a table".

Cause: `at_stake` in crates/schema/src/effects/rules.rs doesn't compare `strict`. `note_rule` returns early for a
rule on new columns alone, so it misses a generated column's inputs and a foreign key's parent.

With --control the store stays up, and the writes wait for the upgrades.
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
    "strict": (
        """CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, team INTEGER, cost INTEGER) STRICT;
        INSERT INTO new_jobs(id, team, cost) SELECT id, team, cost FROM jobs;
        DROP TABLE jobs; ALTER TABLE new_jobs RENAME TO jobs;""",
        "UPDATE jobs SET cost = 'free'",
    ),
    "formula": (
        "ALTER TABLE jobs ADD gross AS (cost * 2) CHECK (gross >= 0);",
        "UPDATE jobs SET cost = -1",
    ),
    "default": (
        "ALTER TABLE jobs ADD owner INTEGER NOT NULL DEFAULT 1 REFERENCES teams;",
        "DELETE FROM teams",
    ),
    "orphan": (
        """PRAGMA foreign_keys = OFF; ALTER TABLE jobs ADD owner REFERENCES teams ON DELETE SET NULL;
        UPDATE jobs SET owner = team; PRAGMA foreign_keys = ON;""",
        "DELETE FROM teams",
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
        small, large = (
            outcome(f"{app}-{it}/schema/2", "SELECT * FROM jobs") for it in ("small", "large")
        )
        if small != large:
            wrong.append(f"{app}: previewed {shown[app]}, now {large} instead of {small}")
finish(not wrong, f"version 2 differs between the large and the small database in {wrong}")
