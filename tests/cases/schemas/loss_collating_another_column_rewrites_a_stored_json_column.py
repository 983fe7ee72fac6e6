"""A release that gives an unrelated column a collation silently rewrites a stored JSON column, at the home and in the lake."""

# V3, P6; CHANGELOG: "An upgrade that copies a table keeps the values of its stored generated columns".
# schema/src/upgrade/rebuild.rs:364 (changes_inputs) is true if ANY column is redefined, read by the formula or not,
# and then no stored value is kept. The control gives that column a default instead.

import sys

from harness import cluster, finish
from schemas_kit import Workspace

CHANGE = "DEFAULT ''" if "--control" in sys.argv else "COLLATE NOCASE"
with cluster("--lakes", 1) as c:
    w = Workspace(
        c,
        "CREATE TABLE events(id INTEGER PRIMARY KEY, body TEXT, email TEXT, envelope TEXT AS (json_object('body', body)) STORED)",
    )
    w.write("INSERT INTO events(id, body) VALUES (1, json_object('job', 7))")
    ask = "SELECT envelope, envelope ->> '$.body.job' FROM events"
    before = w.rows(ask)
    w.publish(f"ALTER TABLE events ALTER COLUMN email TO email TEXT {CHANGE}")
    after = w.rows(ask, 2)
    finish(before == after, f"the home had {before}, and has {after}")
