"""With recursive_triggers on, an older client's REPLACE that removes two rows of a WITHOUT ROWID table fires no delete trigger for the second.

Promise: older clients obey the newest triggers, as in SQLite (V4, T5).

Cause: fire_unseen in crates/sqlite/src/replacing.rs told further rows from the first only by their rowids.

`--control` gives the table a rowid.
"""

import sys

from harness import call, cluster, finish, patiently

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id TEXT PRIMARY KEY, code INT UNIQUE)"
        + ("" if IS_CONTROL else " WITHOUT ROWID"),
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 1), ('b', 2)")
    c.publish(
        "field",
        2,
        """CREATE TABLE stats(n); INSERT INTO stats SELECT count(*) FROM jobs;
        CREATE TRIGGER added AFTER INSERT ON jobs BEGIN UPDATE stats SET n = n + 1; END;
        CREATE TRIGGER deleted AFTER DELETE ON jobs BEGIN UPDATE stats SET n = n - 1; END;""",
    )
    body = {
        "requests": [
            {
                "type": "sequence",
                "sql": "PRAGMA recursive_triggers = ON; REPLACE INTO jobs VALUES ('a', 2)",
            },
            {"type": "close"},
        ]
    }
    reply = patiently(
        lambda: call("POST", f"{c.url}/db/acme/schema/1/v2/pipeline", body, c.token), 30
    )
    assert reply["results"][0]["type"] == "ok", reply
    got = c.rows("acme/schema/2", "SELECT n, (SELECT count(*) FROM jobs) FROM stats")
    finish(got == [[1, 1]], f"the kept count and the true one are {got}")
