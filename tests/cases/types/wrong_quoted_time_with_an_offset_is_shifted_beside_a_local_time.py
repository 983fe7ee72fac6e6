"""Beside a column that was turned into a local time, a quoted local time with its offset is shifted to UTC in silence.

Queries are PostgreSQL's SQL, except that "a timestamp in a table is in UTC, so the offset of a quoted time beside it counts".
`at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Athens'` is no table's timestamp and is not in UTC. The job began at 11:00 in Athens,
so it is 0 hours after '11:00+02:00', as PostgreSQL and 0.5.0 say. Now it is 2 hours after, and daily bins start at 22:00.
(`=` was shifted in 0.5.0 already.)

With --control the quoted time has no offset.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, lake_or_refusal

LOCAL, OFFSET = (
    "(at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Athens')",
    "" if IS_CONTROL else "+02:00",
)

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, at DATETIME)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '2027-01-05 09:00:00')")
    got = lake_or_refusal(
        c,
        "field",
        f"""SELECT {LOCAL} - '2027-01-05T11:00:00{OFFSET}',
        date_bin('1 day', {LOCAL}, '2027-01-01T00:00:00{OFFSET}') FROM jobs""",
    )
    finish(
        isinstance(got, str) or got == [["00:00:00", "2027-01-05T00:00:00"]],
        f"the difference and the day are {got}",
    )
