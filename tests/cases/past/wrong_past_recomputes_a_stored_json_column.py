"""The past, forks and restores compute a stored column again, and get other JSON than the home has."""

# P6, H1, C1, C2. A stored generated column is computed from the values as they are being inserted,
# and one that comes from `json(…)` or `json_object(…)` is then nested as JSON. From the stored row it
# is a quoted string. The lake has the true value. In the control, the value is plain text.

import sys

from harness import cluster, finish, now
from lake_kit import exported
from schemas_kit import rebuild

SCHEMA = """CREATE TABLE events(id INTEGER PRIMARY KEY, body TEXT,
    envelope TEXT AS (json_object('id', id, 'body', body)) STORED);"""
BODY = """'{"hours":3}'""" if "--control" in sys.argv else "json_object('hours', 3)"
READ = "SELECT envelope FROM events"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO events(body) VALUES ({BODY})")
    written, moment = c.rows("acme", READ), now()
    got = {"lake": c.lake("field", READ), "past": c.rows(f"acme/at/{moment}", READ)}
    c.cli("db", "create", "copy", "--from", "acme", "--region", c.region).check_returncode()
    c.rows("acme", "DELETE FROM events")
    c.cli("db", "restore", "acme", moment).check_returncode()
    got |= {"fork": c.rows("copy", READ), "restore": c.rows("acme", READ)}
    c.rows("acme", "UPDATE events SET body = body || ' '")
    c.cli("db", "restore", "acme", moment).check_returncode()
    got["restore of an update"] = c.rows("acme", READ)
    c.rows("acme", "DELETE FROM events")
    c.cli("db", "restore", "acme", moment, "--only-deleted").check_returncode()
    got |= {"only deleted": c.rows("acme", READ), "export": exported(c, "acme", READ)}

    # A release that writes the table anew computes the column again, and the past follows it.
    order = "(body TEXT, id INTEGER PRIMARY KEY, " + SCHEMA[SCHEMA.index("envelope") : -1]
    release = {"sql": rebuild("events", order, "id, body"), "retire_before": 2}
    c.manage("PUT", "apps/field/versions/2", release)
    c.rows("acme", "INSERT INTO events(body) VALUES ('later')")
    assert c.rows(f"acme/at/{now()}", READ) == c.rows("acme", READ)
    wrong = {reader: rows for reader, rows in got.items() if rows != written}
    finish(not wrong, f"expected {written} everywhere, and these differ: {wrong}")
