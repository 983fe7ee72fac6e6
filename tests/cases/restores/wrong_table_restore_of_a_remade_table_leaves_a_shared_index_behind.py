"""`--table` leaves a shared index out of step, if the table has been altered or dropped since.

Promise: C5.
"""

from harness import Rows, cluster, finish
from rollouts_kit import Shop, moment

WAYS: dict[str, list[str]] = {
    "altered": ["INSERT INTO jobs VALUES ('c')", "ALTER TABLE jobs RENAME id TO code"],
    "dropped": ["DROP TABLE jobs"],
}

with cluster() as c:
    shop = Shop(c, "CREATE TABLE unused(x);", *WAYS)
    found: list[Rows] = []
    for db, damage in WAYS.items():
        shop.write(db, "CREATE VIRTUAL TABLE search USING fts5(id)")
        for table in ("jobs", "sites"):
            shop.write(
                db,
                f"CREATE TABLE {table}(id TEXT PRIMARY KEY)",
                f"CREATE TRIGGER {table}_in AFTER INSERT ON {table} BEGIN"
                " INSERT INTO search VALUES (new.id); END",
                f"CREATE TRIGGER {table}_out AFTER DELETE ON {table} BEGIN"
                " DELETE FROM search WHERE id = old.id; END",
            )
        shop.write(db, "INSERT INTO jobs VALUES ('a'), ('b')")
        before = moment()
        shop.write(db, "DELETE FROM jobs WHERE id = 'a'", "INSERT INTO sites VALUES ('s')", *damage)
        done = c.cli("db", "restore", db, before, "--table", "jobs")
        assert done.returncode == 0, done.stderr
        found.append(c.rows(db, "SELECT id FROM search ORDER BY 1"))
finish(found == [[["a"], ["b"], ["s"]]] * 2, f"the indexes have {found}")
