"""`--table` leaves a trigger-kept index wrong, if it is written through a view or is newer than the moment.

Promise: C5. 0.4.0 does the same. A refusal passes.
Cause: an index is known only by its `content` option. A fix that goes by triggers must also follow one that writes
through a view's INSTEAD OF trigger ("view"), and those that the restore drops ("late").
"""

from harness import cluster, finish
from rollouts_kit import Shop, moment

with cluster() as c:
    shop = Shop(c, "CREATE TABLE unused(x);", "view", "late")
    wrong: list[str] = []
    for db in ("view", "late"):
        put: str = (
            "DELETE FROM search WHERE id = new.id; INSERT INTO search VALUES (new.id, new.title);"
        )
        is_indirect: bool = db == "view"
        is_late: bool = db == "late"
        body: str = "INSERT INTO entries VALUES (new.id, new.title);" if is_indirect else put
        index: list[str] = [
            "CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, title)",
            "INSERT INTO search SELECT * FROM jobs",
            "CREATE VIEW entries AS SELECT id, title FROM search",
            f"CREATE TRIGGER put INSTEAD OF INSERT ON entries BEGIN {put} END",
            f"CREATE TRIGGER changed AFTER UPDATE ON jobs BEGIN {body} END",
        ]
        shop.write(db, "CREATE TABLE jobs(id TEXT PRIMARY KEY, title TEXT)")
        shop.write(db, "INSERT INTO jobs VALUES ('a', 'pump')", *([] if is_late else index))
        before = moment()
        shop.write(db, *(index if is_late else []), "UPDATE jobs SET title = 'oops'")
        done = c.cli("db", "restore", db, before, "--table", "jobs")
        assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
        if c.rows(db, "SELECT * FROM jobs") != c.rows(db, "SELECT * FROM search"):
            wrong.append(db)
finish(not wrong, f"the index differs from its table in {wrong}")
