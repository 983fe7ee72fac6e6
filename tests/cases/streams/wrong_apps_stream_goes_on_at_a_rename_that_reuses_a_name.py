"""An app's stream must still end at a table's rename that reuses a name, its own or a column's."""

from harness import Failure, cluster, finish
from streams_kit import app_events

START = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, owner TEXT); CREATE TABLE old(id INTEGER PRIMARY KEY)"
RELEASES = {
    "table": ("DROP TABLE old", "ALTER TABLE jobs RENAME TO old"),
    "column": (
        "ALTER TABLE jobs DROP owner",
        "ALTER TABLE jobs RENAME TO tasks; ALTER TABLE tasks ADD owner",
    ),
    "back": ("ALTER TABLE jobs RENAME TO tasks", "ALTER TABLE tasks RENAME TO jobs"),
}

with cluster() as c:
    ends = dict[str, str]()
    for app, (second, third) in RELEASES.items():
        c.publish(app, 1, START)
        c.create(app, app)
        c.publish(app, 2, second)
        c.rows(f"{app}/schema/2", "SELECT 1")
        c.lake(app, "SELECT 1")
        cursor = c.manage("POST", "lake/query", {"app": app, "sql": "SELECT 1"})["snapshot"]
        c.publish(app, 3, third)
        c.rows(f"{app}/schema/3", "SELECT 1")
        try:
            app_events(c, app, cursor)
            ends[app] = "no error"
        except Failure as failure:
            ends[app] = failure.code
    finish(set(ends.values()) == {"PAST_RETENTION"}, f"the streams ended with {ends}")
