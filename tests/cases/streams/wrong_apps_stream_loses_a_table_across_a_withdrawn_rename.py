"""A table is renamed and the release withdrawn. The app stream's consumer keeps stale rows in it, and gets no error.

Promise F4, and docs/live.md: "Where events can't bring a table up to date, the stream ends with PAST_RETENTION".
The writer speaks version 1 throughout. With --control, the withdrawn release adds an index.
"""

from connectors_kit import settle
from harness import Failure, cluster, finish
from stages_kit import JOBS, Team
from streams_kit import CONTROL, Mirror, app_events

RELEASE = "CREATE INDEX i ON jobs(price);" if CONTROL else "ALTER TABLE jobs RENAME TO tasks;"

with cluster() as c:
    team, mirror = Team(c, [], JOBS), Mirror()
    settle(c, "shop")
    cursor = c.manage("POST", "lake/query", {"app": "shop", "sql": "SELECT * FROM jobs"})[
        "snapshot"
    ]

    def follow() -> None:
        global cursor
        try:
            for name, place, event in app_events(c, "shop", cursor):
                cursor = place
                if name == "message":
                    mirror.apply(event)
        except Failure as failure:
            finish(failure.code == "PAST_RETENTION" and not CONTROL, f"the stream ends: {failure}")

    team.create("acme")
    follow()
    team.publish("2_tasks.sql", RELEASE)
    c.rows("acme/schema/1", "DELETE FROM jobs WHERE id = 1")
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (2, 'valve', 5)")
    follow()
    team.rollout("--withdraw")
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (3, 'paint', 6)")
    follow()
    copy, table = mirror.rows("jobs", "id"), c.lake("shop", "SELECT id FROM jobs ORDER BY id")
    finish(copy == table, f"the consumer's jobs are {copy}, and the table has {table}")
