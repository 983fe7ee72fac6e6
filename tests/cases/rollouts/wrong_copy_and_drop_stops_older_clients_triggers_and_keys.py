"""After a release archives and drops a table, older clients' new rows are missing from its index.

Promise: when a release takes a table away, clients that had it "keep its indexes, triggers and
foreign keys" (docs/schema-changes.md, What older clients keep).
Cause: `renaming_copy` in crates/schema/src/publish/rebuilds.rs takes the archive for the
table's new name, although it has none of its triggers or unique keys. So those go for live clients
too, and their deletes take rows from the archive. 0.4.0 passes.
With --control the copy has `WHERE true`, so it is no rename.
"""

from contextlib import suppress

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT UNIQUE);
CREATE VIRTUAL TABLE search USING fts5(title);
CREATE TRIGGER indexed AFTER INSERT ON jobs BEGIN
    INSERT INTO search(rowid, title) VALUES (new.id, new.title); END;"""
ARCHIVE = f"""CREATE TABLE archive(id INTEGER PRIMARY KEY, title TEXT);
INSERT INTO archive SELECT id, title FROM jobs {"WHERE true" if IS_CONTROL else ""};
DROP TABLE jobs;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'pump'), (2, 'roof')")
    shop.publish_or_pass(ARCHIVE)
    assert shop.upgrades("acme")
    old = "acme/schema/1"
    shop.write(old, "INSERT INTO jobs VALUES (3, 'valve')", "DELETE FROM jobs WHERE id = 1")
    with suppress(Failure):
        shop.write(old, "INSERT INTO jobs VALUES (4, 'roof')")
    found = c.rows(old, "SELECT rowid FROM search('valve')")
    roofs = c.rows(old, "SELECT id FROM jobs WHERE title = 'roof'")
    archived = c.rows("acme/schema/2", "SELECT id FROM archive")
    finish(
        (found, roofs) == ([[3]], [[2]]),
        f"version 1's search finds {found} for job 3, its unique title is in the rows {roofs}, "
        f"and the archive of jobs 1 and 2 has {archived}",
    )
