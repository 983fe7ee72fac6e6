"""An upgrade fails for an own view if a table that it never reads gets a column with a dropped one's name.

The view is `SELECT j.id, j.name, s.name AS site FROM jobs j JOIN sites s ...`. One release drops jobs.name and renames
parts.label to name. The view doesn't read parts, but the upgrade fails, and version 2's clients get CONFLICT.

Promise: docs/schema-changes.md, by which only "a view that also reads the column that takes its name" fails one.

Cause: `results::named` in crates/schema/src/own/results.rs matches renames of every table by name, and takes any
mention of that word for a read of the renamed column.

With --control parts.label becomes parts.title.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, name, site);
CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
CREATE TABLE parts(id INTEGER PRIMARY KEY, label);"""
VIEW = "SELECT j.id, j.name, s.name AS site FROM jobs j JOIN sites s ON s.id = j.site"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", f"CREATE VIEW report AS {VIEW}")
    name = "title" if IS_CONTROL else "name"
    shop.publish(f"ALTER TABLE jobs DROP name; ALTER TABLE parts RENAME label TO {name}")
    finish(shop.upgrades("acme"), f"failed upgrades: {shop.status()['failed_upgrades']}")
