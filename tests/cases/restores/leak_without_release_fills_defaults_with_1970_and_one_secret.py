"""`--without-release` fills that release's computed defaults from the year 1970, and with the same "random" values in every database.

The release adds created_at DEFAULT CURRENT_TIMESTAMP, as Prisma, Alembic and Django write it, and a token DEFAULT
(hex(randomblob(8))), and zeroes costs by mistake. A restore or fork that leaves it out succeeds, dates every row
1970-01-01, and gives all customers the same tokens, in any app and cluster.

Promise: C5 and V3, and docs/schema-changes.md: "The clock reads the time of publishing", and "random() is seeded
from the database and a secret of the version".

Cause: crates/schema/src/without.rs empties the plan's stages, so `app.changes_rows` is false at
crates/schema/src/upgrade/mod.rs:371, and the clock and key are never started.

With --control the restore is `--with-release`. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

RELEASE: str = """CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, cost INTEGER,
    created_at DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP,
    token TEXT NOT NULL DEFAULT (hex(randomblob(8))));
INSERT INTO new_jobs(id, cost) SELECT id, cost FROM jobs;
DROP TABLE jobs; ALTER TABLE new_jobs RENAME TO jobs;
UPDATE jobs SET cost = 0;"""
OPTION: str = "--with-release" if IS_CONTROL else "--without-release"

with cluster() as c:
    names = ["acme", "bolt"]
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER);", *names)
    for name in names:
        shop.write(name, "INSERT INTO jobs VALUES (1, 50)")
    before = moment()
    shop.publish(RELEASE)
    rows: Rows = []
    for name in names:
        assert shop.upgrades(name)
        done = c.cli("db", "restore", name, before, OPTION, 2)
        assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
        rows += c.rows(name, "SELECT created_at, token FROM jobs")
finish(rows[0][1] != rows[1][1] and rows[0][0] > "2000", f"the two customers' jobs have {rows}")
