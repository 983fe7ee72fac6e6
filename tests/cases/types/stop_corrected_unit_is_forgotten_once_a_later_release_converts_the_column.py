"""After a mistaken unit was corrected, a later conversion makes the first rows misfits in history for good.

P6, DT6. Version 1 states milliseconds for seconds, version 2 corrects that by the pragma alone, and history is right. Version 3
converts to microseconds as the manual says. Version 1's rows are now read in the newest unit, not in the corrected one, so
history and the feed are refused, with advice to mend a row of the past. 0.5.0 silently said 1970.

With --control version 1 states the right unit.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, lake_or_refusal

with cluster("--lakes", 1) as c:
    unit = "seconds" if IS_CONTROL else "milliseconds"
    c.publish(
        "field",
        1,
        f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, due INTEGER); PRAGMA time_unit = 'jobs.due {unit}';",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, unixepoch('2027-01-05'))")
    c.publish("field", 2, "PRAGMA time_unit = 'jobs.due seconds';")
    before = c.lake("field", "SELECT due FROM history.jobs WHERE _op = 'insert'")
    c.publish(
        "field",
        3,
        "UPDATE jobs SET due = due * 1000000; PRAGMA time_unit = 'jobs.due microseconds';",
    )
    c.rows("acme/schema/3", "SELECT * FROM jobs")
    after = lake_or_refusal(c, "field", "SELECT due FROM history.jobs WHERE _op = 'insert'")
    finish(before == after, f"history said {before}, and now gives {after}")
