"""Withdrawing a release that made a parent table anew gives the new rows' children to the old table's rows.

Version 2 drops `crews` and starts another of that name. A client adds the crew 'South', which gets the id 1, and
gives it a job. After the withdrawal that job belongs to 'North', the old table's crew 1. The database isn't listed as
failed, as it is if no old crew has that id.

Promise: V7, "a deleted parent's children never pass to a new row", and docs/schema-changes.md: a database that is left
with a row that is parted from its parent "is listed as a failed upgrade". A release that replaces a parent is tested so.

Cause: `check_new_constraints` in crates/schema/src/upgrade/reshape.rs only runs `foreign_key_check` when the key's
parent changes back, and crates/schema/src/publish/withdrawal.rs adds no test of where the children came from.

With --control the new crew has an id that no old one has.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

CREWS = "CREATE TABLE crews(id INTEGER PRIMARY KEY, name TEXT);"

with cluster() as c:
    shop = Shop(
        c, CREWS + "CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew REFERENCES crews)", "acme"
    )
    shop.write("acme", "INSERT INTO crews(name) VALUES ('North')")
    shop.publish_or_pass("UPDATE jobs SET crew = NULL; DROP TABLE crews;" + CREWS, ["acme"])
    shop.write("acme", f"INSERT INTO crews VALUES ({9 if IS_CONTROL else 'NULL'}, 'South')")
    shop.write("acme", "INSERT INTO jobs(crew) SELECT id FROM crews")
    shop.withdraw("crews")
    if not shop.upgrades("acme"):
        finish(True, "the database is listed as failed")
    crew = c.rows("acme", "SELECT name FROM jobs JOIN crews ON crews.id = crew")
finish(crew != [["North"]], f"the job was given to South, and its crew is now {crew}")
