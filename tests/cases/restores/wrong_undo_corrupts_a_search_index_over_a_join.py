"""An undo corrupts a search index whose trigger joins a parent table, so restored rows are not found and can't be deleted.

Jobs are indexed with their site's name. A release deletes both. The undo puts jobs back before sites, so the
trigger's join finds nothing. It reports success with no note. Searches miss the jobs, and deleting one gets
SQLITE_CORRUPT. An FTS5 table that keeps its own content misses the rows too.

Promise: ST7, and docs/schema-changes.md: "Triggers that keep it as an index run".

Cause: `Work::revert` in crates/history/src/routes/restore/undo/mod.rs goes through tables in the order of their
creation, while the temporary triggers of indexes.rs fire on each row. drizzle-kit creates tables alphabetically.
`--only-deleted` indexes after all tables for this reason.

With --control sites is created first. A refusal passes.
"""

from harness import Failure, Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

TABLES: list[str] = [
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, site_id INTEGER REFERENCES sites);",
    "CREATE TABLE sites(id INTEGER PRIMARY KEY, name TEXT);",
]
SEARCH: str = """CREATE VIEW docs AS
SELECT jobs.id, title, name AS site FROM jobs JOIN sites ON sites.id = site_id;
CREATE VIRTUAL TABLE search USING fts5(title, site, content=docs, content_rowid=id);
CREATE TRIGGER added AFTER INSERT ON jobs BEGIN
INSERT INTO search(rowid, title, site) SELECT * FROM docs WHERE id = new.id; END;
CREATE TRIGGER removed BEFORE DELETE ON jobs BEGIN
INSERT INTO search(search, rowid, title, site) SELECT 'delete', * FROM docs WHERE id = old.id; END;"""

with cluster() as c:
    shop = Shop(c, "".join(TABLES[::-1] if IS_CONTROL else TABLES) + SEARCH, "acme")
    shop.write(
        "acme", "INSERT INTO sites VALUES (1, 'Dock')", "INSERT INTO jobs VALUES (1, 'Pump', 1)"
    )
    shop.publish("DELETE FROM jobs; DELETE FROM sites;")
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    if done.returncode != 0:
        finish("CONFLICT" in done.stderr, done.stderr)
    found: Rows = c.rows("acme", "SELECT rowid FROM search('pump')")
    try:
        shop.write("acme", "DELETE FROM jobs")
    except Failure as failure:
        finish(False, f"a search finds {found}, and deleting the job gets {failure}")
finish(found == [[1]], f"a search finds {found}")
