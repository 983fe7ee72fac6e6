"""A migration that inserts into a table with the largest rowid gives other ids at each replay than at the home."""

# docs/schema-changes.md: "a replay of the past always gives the same rows", and P5. Past rowid 2^63-1, SQLite picks
# rowids from its global generator (sqlite3_randomness), and schema/src/upgrade/repeatable.rs seeds only the SQL
# functions. In the control, the sentinel row has a smaller id.

import sys

from harness import cluster, finish, now

with cluster("--lakes", 1) as c:
    c.publish("app", 1, "CREATE TABLE tiers(id INTEGER PRIMARY KEY, name)")
    c.create("acme", "app")
    c.rows(
        "acme",
        f"INSERT INTO tiers VALUES ({2**62 if '--control' in sys.argv else 2**63 - 1}, 'last')",
    )
    before = now()
    c.publish("app", 2, "INSERT INTO tiers(name) VALUES ('gold')")
    ask = "SELECT id FROM tiers WHERE name = 'gold'"
    home, replay = c.rows("acme", ask), c.rows(f"acme/at/{before}/schema/2", ask)
    finish(home == replay, f"the home has {home}, and the replay {replay}")
