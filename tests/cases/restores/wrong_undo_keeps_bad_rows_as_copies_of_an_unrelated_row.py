"""If one deleted row can't go back, an undo keeps every row that the release made from that table's living rows.

The release deletes a cancelled job, and then wrongly adds a fee to each remaining one. A client's new job takes the
deleted id. The undo leaves all the fees, as each "may be the only copy" of a job that was gone before they were made.

Promise: ST7. Only a moved row's copy stays (docs/schema-changes.md), and nothing was moved.
Cause: `copies_of` in crates/history/src/routes/restore/undo/moved.rs takes all inserted rows if no columns pair, and
`only_copies` asks only whether some statement fills the one table from the other. 819c7a5b and 0.4.0 pass.
With --control no job is added.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE fees(id INTEGER PRIMARY KEY, job INTEGER REFERENCES jobs, amount INTEGER);"""
RELEASE: str = """DELETE FROM jobs WHERE state = 'cancelled';
INSERT INTO fees(job, amount) SELECT id, 999 FROM jobs;"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'open'), (2, 'done'), (3, 'cancelled')")
    shop.publish(RELEASE)
    assert shop.upgrades("acme")
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO jobs(state) VALUES ('new')")
    insist(c, "acme", "--undo-upgrade", 2, option="--accept partly")
    fees: Rows = c.rows("acme", "SELECT job, amount FROM fees")
finish(not fees, f"after the undo these fees remain: {fees}")
