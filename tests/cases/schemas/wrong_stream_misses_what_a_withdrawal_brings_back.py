"""A version that dropped a table and a column is withdrawn, and a stream lacks their later values."""

import json
import sys

from harness import Json, cluster, finish
from stages_kit import JOBS, Team, expect

NOTES = "CREATE TABLE notes(id INTEGER PRIMARY KEY, text TEXT);"
DROPS = "DROP TABLE notes; ALTER TABLE jobs DROP COLUMN price;"

with cluster() as c:
    team = Team(c, ["acme", "bolt"], JOBS + NOTES + "CREATE TABLE kept(id INTEGER PRIMARY KEY);")
    c.rows("acme", "INSERT INTO kept VALUES (1)")
    c.rows("acme", "INSERT INTO notes VALUES (1, 'old')")
    # With `--stage acme` as its arguments, analysts never lose sight of either.
    team.publish("2_drops.sql", DROPS, *sys.argv[1:])
    c.lake("shop", "SELECT 1")
    c.rows("acme/schema/1", "REPLACE INTO notes VALUES (1, 'changed'), (2, 'new')")
    c.rows("acme/schema/1", "UPDATE jobs SET price = 900")
    c.rows("bolt", "UPDATE jobs SET title = 'valve'")
    c.lake("shop", "SELECT 1")
    seen = c.manage("GET", "lake")["snapshot"]
    team.rollout("--withdraw")

    events = map(
        json.loads,
        c.cli("changes", "shop", "--after", 0, "--until", "now", "--json").stdout.splitlines(),
    )
    changes = [(event["db"], it) for event in events for it in event.get("changes", [])]
    copy: dict[tuple[str, str, int], Json] = {
        (it["table"], db, it["key"]["id"]): it["row"] for db, it in changes
    }
    for table, column in [("notes", "text"), ("jobs", "price")]:
        got = [[*key[1:], row.get(column)] for key, row in sorted(copy.items()) if key[0] == table]
        expect(
            f"a listener's {table}",
            got,
            c.lake("shop", f"SELECT _db, id, {column} FROM {table} ORDER BY 1, 2"),
        )
    expect(
        "other tables' changes",
        [it["op"] for _, it in changes if it["table"] == "kept"],
        ["insert"],
    )
    finish(True, "a listener has what the withdrawal brought back")
