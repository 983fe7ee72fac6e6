"""A withdrawal gives a child to another row, since a column that the release updated is not compared. The control has no UPDATE."""

import sys

from harness import cluster, finish
from rollouts_kit import Shop

IS_CONTROL = "--control" in sys.argv
SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name, active DEFAULT 1);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);"""
RELEASE = "CREATE TABLE places(id INTEGER PRIMARY KEY, name, active DEFAULT 1);"
RELEASE += "INSERT INTO places SELECT id, name, active FROM sites;"
RELEASE += "" if IS_CONTROL else "UPDATE places SET name = trim(name);"
RELEASE += "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES places;"

with cluster("--lakes", 1) as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO sites(name) VALUES ('North')")
    shop.publish(RELEASE, ["acme"], abandon_writes=["sites"])
    shop.write(
        "acme/schema/2",
        "INSERT INTO places(name) VALUES ('South')",
        "INSERT INTO jobs SELECT 1, id FROM places WHERE name = 'South'",
    )
    shop.write("acme/schema/1", "INSERT INTO sites(name) VALUES ('East')")
    c.manage("POST", "apps/shop/rollout", {"withdraw": True, "abandon_writes": ["places"]})
    shop.newest += 1
    if not shop.upgrades("acme"):
        finish(True, "acme is listed as failed")
    sites = c.rows("acme", "SELECT name FROM jobs JOIN sites ON sites.id = site")
finish(sites == [["South"]], f"the job at South is now at {sites}, and nothing is listed")
