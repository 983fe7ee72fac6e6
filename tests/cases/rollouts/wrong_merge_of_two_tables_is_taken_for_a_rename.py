"""A release that merges two tables puts the quotes among the jobs, and a withdrawal leaves them there.

Promise: older clients keep a dropped table (docs/schema-changes.md), and ST4.
A database that took a withdrawn version gets back the tables that it dropped, with
their values, and what clients wrote to the tables that it added remains only in the past.
Cause: `renaming_copy` in crates/schema/src/publish/rebuilds.rs takes the first copy for
a rename, although a second statement fills the new table from another. So `items` is `jobs`, and
the quotes become jobs. 0.4.0 passes. With --control the copy has `WHERE true`, so it is no rename.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE quotes(id INTEGER PRIMARY KEY, title TEXT);"""
MERGE = f"""CREATE TABLE items(id INTEGER PRIMARY KEY, title TEXT, kind TEXT DEFAULT 'job');
INSERT INTO items(id, title) SELECT id, title FROM jobs {"WHERE true" if IS_CONTROL else ""};
INSERT INTO items(title, kind) SELECT title, 'quote' FROM quotes;
DROP TABLE jobs; DROP TABLE quotes;"""
TITLES = "SELECT title FROM jobs ORDER BY id"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Fix pump')")
    shop.write("acme", "INSERT INTO quotes VALUES (1, 'Quote for a roof')")
    shop.publish_or_pass(MERGE, ["acme"])
    assert shop.upgrades("acme")
    older, analysts = c.rows("acme/schema/1", TITLES), c.lake("shop", TITLES)
    shop.withdraw()
    assert shop.upgrades("acme")
    after = c.rows("acme", TITLES)
    finish(
        older == analysts == after == [["Fix pump"]],
        f"there is one job. During the stage, version 1 read {older} and analysts {analysts}. "
        f"After the withdrawal, jobs has {after}",
    )
