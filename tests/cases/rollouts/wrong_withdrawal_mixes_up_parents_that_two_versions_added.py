"""After a release copies a parent table, two versions' clients each add a row 2. A withdrawal takes them for one."""

from harness import Failure, cluster, finish
from rollouts_kit import Shop

SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);"""
RELEASE = """CREATE TABLE places(id INTEGER PRIMARY KEY, name);
INSERT INTO places SELECT id, name FROM sites;
ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES places;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO sites VALUES (1, 'North')")
    shop.publish(RELEASE, ["acme"], abandon_writes=["sites"])
    shop.write(
        "acme/schema/2",
        "INSERT INTO places(name) VALUES ('South')",
        "INSERT INTO jobs VALUES (1, 2)",
    )
    shop.write("acme/schema/1", "INSERT INTO sites(name) VALUES ('East')")
    try:
        shop.withdraw()
    except Failure as failure:
        assert "--abandon-writes places" in failure.message, failure
        c.abandoning("POST", "apps/shop/rollout", {"withdraw": True})
        shop.newest += 1
    if not shop.upgrades("acme"):
        finish(True, "acme is listed as failed")
    sites = c.rows("acme", "SELECT name FROM jobs JOIN sites ON sites.id = site")
finish(sites != [["East"]], f"the job at South is now at {sites}, and nothing is listed")
