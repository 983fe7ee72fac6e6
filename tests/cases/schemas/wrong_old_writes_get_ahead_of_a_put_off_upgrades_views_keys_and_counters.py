"""While a large upgrade is put off, older clients' writes still get ahead of four kinds of change that alter their outcome.

Each release is put off in one database because the store is down. An older client sends one write to it, and the same
write to a small database of the app, which has upgraded. The large one should refuse it with UNAVAILABLE, but takes it.

- key: the release drops a unique index. `UPDATE OR REPLACE` still deletes the other row, which the small database keeps.
- view: the release redefines a view that a trigger reads. The trigger bills by the old view, although a client has already
  read the new one from a preview.
- formula: the release redefines a virtual column. A write that reads it stores the old formula's value.
- counter: the release copies `sqlite_sequence` into a new table. A preview shows 1 there, an older client inserts a job, and
  the same cell is then 2, though no write has touched it.

Promise: V9, "no older client's write goes ahead of a migration that would change its outcome", and P3 for the previews.
docs/schema-changes.md refuses a write "that meets a default, trigger, foreign key or constraint that it changes or drops",
"reads [a column] which it sets", or "inserts or deletes in" a table that the migration uses.

With --control the store stays up, and the writes wait for the upgrades.
"""

import time

from harness import Failure, cluster, finish, until
from nodes import find, kill, start
from rollouts_kit import IS_CONTROL

SCHEMA = """CREATE TABLE photos(id INTEGER PRIMARY KEY, size, data);
CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, slot TEXT, cost INTEGER);
CREATE TABLE bills(job, amount);"""
LARGE = "UPDATE photos SET data = zeroblob(size);"
# More of version 1, version 2, the read of a preview, the older client's write, and the last read.
TRIALS = {
    "key": (
        "CREATE UNIQUE INDEX one_slot ON jobs(slot); INSERT INTO jobs VALUES (0, 'tue', 9);",
        "DROP INDEX one_slot;",
        "SELECT count(*) FROM jobs",
        "UPDATE OR REPLACE jobs SET slot = 'tue' WHERE id = 1",
        "SELECT id, slot FROM jobs",
    ),
    "view": (
        """CREATE VIEW prices AS SELECT id, cost AS due FROM jobs;
        CREATE TRIGGER bill AFTER UPDATE OF slot ON jobs
        BEGIN INSERT INTO bills SELECT id, due FROM prices WHERE id = new.id; END;""",
        "DROP VIEW prices; CREATE VIEW prices AS SELECT id, cost * 2 AS due FROM jobs;",
        "SELECT due FROM prices",
        "UPDATE jobs SET slot = 'done'",
        "SELECT * FROM bills",
    ),
    "formula": (
        "ALTER TABLE jobs ADD due AS (cost + 1);",
        """CREATE TABLE new_jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, slot TEXT, cost INTEGER, due AS (cost * 2));
        INSERT INTO new_jobs(id, slot, cost) SELECT id, slot, cost FROM jobs;
        DROP TABLE jobs; ALTER TABLE new_jobs RENAME TO jobs;""",
        "SELECT due FROM jobs",
        "INSERT INTO bills SELECT id, due FROM jobs",
        "SELECT * FROM bills",
    ),
    "counter": (
        "",
        "CREATE TABLE last_old_job(id); INSERT INTO last_old_job SELECT seq FROM sqlite_sequence WHERE name = 'jobs';",
        "SELECT id FROM last_old_job",
        "INSERT INTO jobs(slot) VALUES ('wed')",
        "SELECT id FROM last_old_job",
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

    def settle(*sizes: str) -> None:
        for path in (f"{app}-{size}/schema/2" for app in TRIALS for size in sizes):
            assert until(
                lambda: outcome(path, "SELECT length(data) FROM photos") != "UNAVAILABLE", 120
            )

    for app, (more, *_) in TRIALS.items():
        c.publish(app, 1, SCHEMA + more)
        for db, size in [(f"{app}-small", 1), (f"{app}-large", 1_050_000)]:
            c.create(db, app)
            c.rows(db, "INSERT INTO photos(size) VALUES " + ", ".join([f"({size})"] * 4))
        c.lake(app, "SELECT 1")
    store = [] if IS_CONTROL else find(c, "store")
    kill(store)
    for db in (f"{app}-{size}" for app in TRIALS for size in ("small", "large")):
        c.rows(db, "INSERT INTO jobs(id, slot, cost) VALUES (1, 'mon', 5)")
    time.sleep(32 * len(store))
    for app, (_, release, *_) in TRIALS.items():
        c.publish(app, 2, LARGE + release)
    settle("small", *["large"] * IS_CONTROL)
    shown = {}
    for app, (_, _, preview, write, _) in TRIALS.items():
        assert IS_CONTROL or until(lambda: is_put_off(f"{app}-large"), 60)
        until(lambda: outcome(f"{app}-large/schema/2", preview) != "UNAVAILABLE", 8)
        shown[app] = outcome(f"{app}-large/schema/2", preview)
        if outcome(f"{app}-large/schema/1", write) != "UNAVAILABLE":
            outcome(f"{app}-small/schema/1", write)
    start(c, store)
    settle("large")
    wrong = []
    for app, (*_, read) in TRIALS.items():
        small, large = (outcome(f"{app}-{it}/schema/2", read) for it in ("small", "large"))
        if small != large:
            wrong.append(f"{app}: previewed {shown[app]}, now {large} instead of {small}")
finish(not wrong, f"version 2 differs between the large and the small database in {wrong}")
