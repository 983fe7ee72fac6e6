"""A withdrawal still gives children to unrelated rows, if the release copied anything into their new parent table.

Version 2 copies the open sites into `places`, and points jobs at that. A client adds the place 'South', which gets
the id 2, and a job there. After the withdrawal that job is at the closed site 2, 'East', and no failure is listed.

Promise: docs/schema-changes.md: a database with "a row that the returning types or tables part from its parent" is
listed as a failed upgrade.

Cause: `tests` in crates/schema/src/publish/returning_parents.rs makes no test at all if `fills_from` holds.

With --control the release fills `places` with a literal row in place of the copy.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name, is_open);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);"""
ROWS = "VALUES (1, 'North')" if IS_CONTROL else "SELECT id, name FROM sites WHERE is_open"
RELEASE = f"""CREATE TABLE places(id INTEGER PRIMARY KEY, name);
INSERT INTO places {ROWS};
ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES places;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO sites VALUES (1, 'North', 1), (2, 'East', 0)")
    shop.publish_or_pass(RELEASE, ["acme"])
    [[south]] = c.rows("acme/schema/2", "INSERT INTO places(name) VALUES ('South') RETURNING id")
    shop.write("acme/schema/2", f"INSERT INTO jobs VALUES (1, {south})")
    shop.withdraw()
    if not shop.upgrades("acme"):
        finish(True, "acme is listed as failed")
    sites = c.rows("acme", "SELECT name FROM jobs JOIN sites ON sites.id = site")
finish(sites != [["East"]], f"the job at South is now at {sites}, and nothing is listed")
