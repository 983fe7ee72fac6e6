"""Once a later release gives a dropped column's name to another, an own view silently answers from the dropped one.

The view is `SELECT title, cost, cost_cents FROM jobs`. Version 2 drops cost, and version 3 renames cost_cents to
cost. To version 3, `SELECT cost FROM report` gives the dropped column's stale value, or NULL for a new row. The live
column is called `cost:1`.

Promise: P6 and docs/schema-changes.md: "Own objects follow the app's renames", and an upgrade fails "in a view that
also reads the column that takes its name". It fails only if one upgrade makes both changes.

Cause: `results::named` in crates/schema/src/own/results.rs stores `AS "cost"` at the drop. The later rename sees an
ordinary alias, and so misses the clash.

With --control the view doesn't read the dropped column. An error passes, and so does a failed upgrade.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, cost, cost_cents)", "acme")
    shop.write(
        "acme",
        "INSERT INTO jobs VALUES (1, 'Fix pump', 5, 500)",
        f"CREATE VIEW report AS SELECT title, {'' if IS_CONTROL else 'cost,'} cost_cents FROM jobs",
    )
    shop.publish("ALTER TABLE jobs DROP COLUMN cost")
    shop.write("acme", "INSERT INTO jobs VALUES (2, 'Fit valve', 700)")
    shop.publish("ALTER TABLE jobs RENAME COLUMN cost_cents TO cost")
    try:
        rows = c.rows("acme/schema/3", "SELECT cost FROM report")
    except Failure as failure:
        finish(failure.status in (200, 409), f"it is refused with {failure}")
finish(rows == [[500], [700]], f"jobs.cost is 500 and 700, and the view's cost is {rows}")
