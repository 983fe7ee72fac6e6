"""A withdrawal gives a child to another row if the copy numbered its rows anew, since triggers both ways waive the comparison.

The triggers match rows by name. The control leaves out those for deletes, and is then listed as failed.
"""

import sys

from harness import cluster, finish
from rollouts_kit import Shop

SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name UNIQUE);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);"""
RELEASE = """CREATE TABLE places(id INTEGER PRIMARY KEY, name UNIQUE);
INSERT INTO places(name) SELECT name FROM sites ORDER BY name;"""
for a, b in ("sites", "places"), ("places", "sites"):
    RELEASE += f"""CREATE TRIGGER {a}_i AFTER INSERT ON {a} WHEN new.name NOT IN (SELECT name FROM {b})
    BEGIN INSERT INTO {b}(name) VALUES (new.name); END;"""
    if "--control" not in sys.argv:
        RELEASE += f"CREATE TRIGGER {a}_d AFTER DELETE ON {a} BEGIN DELETE FROM {b} WHERE name = old.name; END;"
RELEASE += "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES places;"

with cluster("--lakes", 1) as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO sites VALUES (1, 'North'), (2, 'East')")
    shop.publish(RELEASE, ["acme"], abandon_writes=["sites"])
    shop.write("acme/schema/2", "INSERT INTO jobs SELECT 1, id FROM places WHERE name = 'East'")
    c.manage("POST", "apps/shop/rollout", {"withdraw": True, "abandon_writes": ["places"]})
    shop.newest += 1
    if not shop.upgrades("acme"):
        finish(True, "acme is listed as failed")
    sites = c.rows("acme", "SELECT name FROM jobs JOIN sites ON sites.id = site")
finish(sites == [["East"]], f"the job at East is now at {sites}, and nothing is listed")
