"""An undo blanks the only copy of a row that can't go back, if an update kept it in hex.

Promise: ST7, and docs/schema-changes.md: if a moved row can't go back, "its copy stays, and is listed".
Cause: in crates/history/src/routes/restore/undo/moved.rs no columns pair, and the two share no word.
With --control no job is added.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE sites(id INTEGER PRIMARY KEY, last_job TEXT);"""
COPY: str = "UPDATE sites SET last_job = (SELECT hex(title) FROM jobs WHERE id = sites.id)"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Valve')", "INSERT INTO sites VALUES (1, NULL)")
    shop.publish(f"{COPY}; DELETE FROM jobs;")
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO jobs(title) VALUES ('Paint')")
    insist(c, "acme", "--undo-upgrade", 2, option="--accept partly")
    rows: Rows = c.rows("acme", "SELECT title FROM jobs UNION ALL SELECT last_job FROM sites")
is_kept: bool = ["Valve"] in rows or [b"Valve".hex().upper()] in rows
finish(is_kept, f"the job Valve is in neither table: {rows}")
