"""An older client's REPLACE that gives a row another key fires neither the insert's trigger for a newer column nor the delete's trigger for a newer table.

Promise: 'If it gives the row another key, triggers take that for a delete and an insert' (docs/schema-changes.md).

Cause: crates/schema/src/lens/saves.rs had every replacement leave out both triggers, and not only a save.

`--control` deletes and inserts.
"""

import sys

from harness import call, cluster, finish, patiently

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'a')")
    c.publish(
        "field",
        2,
        """ALTER TABLE jobs ADD COLUMN ref TEXT; UPDATE jobs SET ref = 'J-' || id; CREATE TABLE gone(id);
        CREATE TRIGGER added AFTER INSERT ON jobs BEGIN UPDATE jobs SET ref = 'J-' || new.id WHERE id = new.id; END;
        CREATE TRIGGER deleted AFTER DELETE ON jobs BEGIN INSERT INTO gone VALUES (old.id); END;""",
    )
    WRITE = (
        "DELETE FROM jobs; INSERT INTO jobs VALUES (2, 'a')"
        if IS_CONTROL
        else "REPLACE INTO jobs VALUES (2, 'a')"
    )
    body = {
        "requests": [
            {"type": "sequence", "sql": "PRAGMA recursive_triggers = ON;" + WRITE},
            {"type": "close"},
        ]
    }
    reply = patiently(
        lambda: call("POST", f"{c.url}/db/acme/schema/1/v2/pipeline", body, c.token), 30
    )
    assert reply["results"][0]["type"] == "ok", reply
    got = [c.rows("acme/schema/2", it) for it in ("SELECT id, ref FROM jobs", "SELECT * FROM gone")]
    finish(got == [[[2, "J-2"]], [[1]]], f"jobs has {got[0]}, and the tombstones are {got[1]}")
