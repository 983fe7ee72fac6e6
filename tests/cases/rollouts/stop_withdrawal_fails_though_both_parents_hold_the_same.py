"""A withdrawal fails a database whose two parents hold the same, if the release updated the copy's only value column.

No client has written, and the mend that the error names is already true. The control has no UPDATE.
"""

import sys

from harness import cluster, finish
from rollouts_kit import Shop

SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);"""
RELEASE = "CREATE TABLE places(id INTEGER PRIMARY KEY, name); INSERT INTO places SELECT id, name FROM sites;"
RELEASE += "" if "--control" in sys.argv else "UPDATE places SET name = trim(name);"
RELEASE += "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES places;"

with cluster("--lakes", 1) as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO sites VALUES (1, 'North')", "INSERT INTO jobs VALUES (1, 1)")
    shop.publish(RELEASE, ["acme"], abandon_writes=["sites"])
    assert shop.upgrades("acme")
    c.manage("POST", "apps/shop/rollout", {"withdraw": True, "abandon_writes": ["places"]})
    shop.newest += 1
    holds = shop.upgrades("acme")
finish(
    holds,
    "acme took the withdrawal" if holds else "acme fails, though both parents are (1, 'North')",
)
