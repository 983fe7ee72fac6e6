"""A withdrawal gives a child to a row that the release deleted from its copy. The control leaves it out with WHERE."""

import sys

from harness import cluster, finish
from rollouts_kit import Shop

IS_CONTROL = "--control" in sys.argv
SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name, active DEFAULT 1);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);"""
RELEASE = "CREATE TABLE places(id INTEGER PRIMARY KEY, name, active DEFAULT 1);"
RELEASE += "INSERT INTO places SELECT id, name, active FROM sites" + (
    " WHERE active;" if IS_CONTROL else "; DELETE FROM places WHERE NOT active;"
)
for a, b in ("sites", "places"), ("places", "sites"):
    RELEASE += f"""CREATE TRIGGER {a}_i AFTER INSERT ON {a} WHEN new.id NOT IN (SELECT id FROM {b})
    BEGIN INSERT INTO {b} VALUES (new.id, new.name, new.active); END;
    CREATE TRIGGER {a}_u AFTER UPDATE ON {a}
    BEGIN UPDATE {b} SET name = new.name, active = new.active WHERE id = new.id; END;
    CREATE TRIGGER {a}_d AFTER DELETE ON {a} BEGIN DELETE FROM {b} WHERE id = old.id; END;"""
RELEASE += "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES places;"

with cluster("--lakes", 1) as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO sites VALUES (1, 'North', 1), (2, 'East', 0)")
    shop.publish(RELEASE, ["acme"], abandon_writes=["sites"])
    shop.write(
        "acme/schema/2",
        "INSERT INTO places(name) VALUES ('South')",
        "INSERT INTO jobs SELECT 1, id FROM places WHERE name = 'South'",
    )
    # South has the id of East, which the copy left out.
    c.manage("POST", "apps/shop/rollout", {"withdraw": True, "abandon_writes": ["places"]})
    shop.newest += 1
    if not shop.upgrades("acme"):
        finish(True, "acme is listed as failed")
    sites = c.rows("acme", "SELECT name FROM jobs JOIN sites ON sites.id = site")
finish(sites == [["South"]], f"the job at South is now at {sites}, and nothing is listed")
