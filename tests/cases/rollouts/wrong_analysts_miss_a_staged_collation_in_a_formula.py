"""Analysts compute a staged database's generated column by the released collation of its input.

Promise: H21. Virtual columns have the values of a home, also in a staged database (docs/analysts.md).
Cause: `Copied::new` in crates/analytics/src/computed/scratch.rs takes formulas and types from the
staged version, but COLLATE clauses from the released one. 0.4.0 has this too.
With --control the version is released to all.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, is_open AS (state = 'open'));"
READ = "SELECT is_open FROM jobs"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'Open')")
    stage = None if IS_CONTROL else ["acme"]
    shop.publish("ALTER TABLE jobs ALTER state TO state TEXT COLLATE NOCASE;", stage)
    assert shop.upgrades("acme")
    home, lake = c.rows("acme/schema/1", READ), shop.query(READ)["rows"]
    finish(home == lake, f"the home has {home}, and analysts get {lake}")
