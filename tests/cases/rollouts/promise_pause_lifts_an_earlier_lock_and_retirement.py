"""Pausing a release lifts an earlier lock and retirement in each database that has yet to take a backfill.

Version 3 is a backfill, which fails on acme. Version 4 locks the app and retires version 1, and acme
obeys both. Version 5 is published and paused. Then acme commits an ill-typed value, a client's DDL and
a write of the retired version. With --busy no upgrade fails: an open transaction merely delays acme's.

Promises: P7 and V1, that a lock and a retirement hold from the moment that their call returns.
docs/schema-changes.md says that a pause holds "any lock or retirement in the held versions", so this
is meant. But P7 in docs/guarantees.md has no such exception, and the pause's reply still says `locked`.

Cause: a pause also holds earlier versions that change rows (`App::open_to` in
crates/schema/src/rollout.rs). crates/edge/src/home/stages.rs:34 then gives the database
`app.up_to(...)`, which leaves out the later version that has `locked` and `oldest_live`.

With --control, version 5 is not paused.
"""

import sys

from edge_kit import Stream, attempt
from harness import Failure, cluster, finish

with cluster("--lakes", 1, "--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INTEGER)")
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN cents INTEGER")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(price) VALUES (7), (7)")
    token = c.manage("POST", "tokens", {"db": "acme"})["token"]
    backfill, holder = "UPDATE jobs SET cents = 100 * price", Stream(c, "acme/schema/2", token)
    if "--busy" in sys.argv:
        holder.must("BEGIN IMMEDIATE")
        c.publish("field", 3, backfill)
    else:
        c.publish("field", 3, f"{backfill}; CREATE UNIQUE INDEX prices ON jobs(price)")
        assert "could not upgrade" in attempt(c, "acme/schema/3", "SELECT * FROM jobs")
    body = {"sql": "ALTER TABLE jobs ADD COLUMN note TEXT", "locked": True, "retire_before": 2}
    assert not c.manage("PUT", "apps/field/versions/4", body)["groups_behind"]
    c.publish("field", 5, "ALTER TABLE jobs ADD COLUMN owner TEXT")
    if "--control" not in sys.argv:
        paused = c.manage("POST", "apps/field/rollout", {"pause": True})
        assert paused["locked"] and paused["oldest_live"] == 2, paused
    if "--busy" in sys.argv:
        holder.send("ROLLBACK")
    outcomes = [
        Stream(c, f"acme/schema/{version}", token).send(sql)[0]
        for version, sql in [
            (2, "INSERT INTO jobs(price) VALUES ('free')"),
            (2, "CREATE TABLE mine(a)"),
            (1, "INSERT INTO jobs(price) VALUES (9)"),
        ]
    ]
    codes = [it.code if isinstance(it, Failure) else "committed" for it in outcomes]
    prices = c.lake("field", "SELECT price FROM jobs ORDER BY id")

finish(
    codes == ["SCHEMA_LOCKED", "SCHEMA_LOCKED", "VERSION_RETIRED"],
    f"an ill-typed write, DDL and a retired version's write: {codes}. The lake has {prices}",
)
