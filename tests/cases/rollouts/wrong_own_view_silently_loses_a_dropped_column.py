"""After a release drops a column, `SELECT *` from an own view that names it silently has one column fewer.

The view is `SELECT title, cost, hours FROM jobs`. To the newest version it gives two columns, so a reader by position
takes the hours for the cost. Version 1 is still live. With `cost AS cost` the view goes on giving the cost.

Promise: docs/schema-changes.md: "Own objects follow the app's renames. Once a dropped table or column is retired,
... views or triggers that read it fail." SQLite refuses the drop. Neither gives a narrower row.

Cause: crates/schema/src/own/renaming.rs rewrites the result column to its `__hidden__` name with no alias, and `*`
leaves out columns with such names.

With --control the view says `cost AS cost`. An error passes, and so does a failed upgrade.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, cost, hours)", "acme")
    shop.write(
        "acme",
        "INSERT INTO jobs VALUES (1, 'Fix pump', 500, 3)",
        f"CREATE VIEW report AS SELECT title, cost {'AS cost' * IS_CONTROL}, hours FROM jobs",
    )
    shop.publish("ALTER TABLE jobs DROP COLUMN cost")
    try:
        rows = c.rows("acme", "SELECT * FROM report")
    except Failure as failure:
        finish(failure.status == 200, f"the view fails with {failure}")
finish(rows == [["Fix pump", 500, 3]], f"the view of title, cost and hours gives {rows}")
