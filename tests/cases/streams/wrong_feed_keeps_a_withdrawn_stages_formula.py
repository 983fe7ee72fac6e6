"""After a staged formula is withdrawn, the SQL feed's consumer keeps its values for good, with no refusal.

Promises H3 and H11. With --control, the stage adds a column and leaves the formula alone.
"""

import sys

from harness import Failure, Json, cluster, finish
from stages_kit import Team

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, price INTEGER, total INTEGER AS (price * 2));"
STAGED = "ALTER TABLE jobs ALTER COLUMN total TO total INTEGER AS (price * 100);"
if "--control" in sys.argv:
    STAGED = "ALTER TABLE jobs ADD COLUMN note TEXT;"

with cluster() as c:
    team = Team(c, ["acme", "bolt"], JOBS)

    def ask(sql: str) -> Json:
        c.lake("shop", "SELECT 1")
        return c.manage("POST", "lake/query", {"app": "shop", "sql": sql})

    def load() -> tuple[int, dict[tuple[str, int], int]]:
        reply = ask("SELECT _db, id, total FROM jobs")
        return reply["snapshot"], {(db, key): total for db, key, total in reply["rows"]}

    def follow() -> None:
        global bound, copy
        try:
            reply = ask(
                f"SELECT _db, id, total, _op FROM history.jobs WHERE _snapshot > {bound} "
                "ORDER BY _db_id, _lsn, _seq"
            )
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
            bound, copy = load()
            return
        bound = reply["snapshot"]
        copy |= {(db, key): total for db, key, total, _ in reply["rows"]}

    bound, copy = load()
    team.publish("2_total.sql", STAGED, "--stage", "acme")
    c.rows("acme", "INSERT INTO jobs(id, title, price) VALUES (2, 'valve', 5)")
    follow()
    print("during the stage, the consumer has", copy, "and the table", load()[1])
    team.rollout("--withdraw")
    home = c.rows("acme", "SELECT id, total FROM jobs")
    follow()
    table = load()[1]
    finish(copy == table, f"the consumer has {copy}, the table {table}, and acme's home {home}")
