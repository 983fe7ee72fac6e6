"""A withdrawal that can't ask a region whether clients wrote to a new column drops their writes once that returns.

The database must stay on the withdrawn version instead, until an operator abandons its writes.
"""

from harness import finish
from nodes import find, kill, start, three_regions
from rollouts_kit import Shop

with three_regions() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.manage("PUT", "databases/far", {"region": "ap-south", "app": "shop"})
    shop.publish("ALTER TABLE jobs ADD note TEXT;")
    shop.write("far/schema/2", "INSERT INTO jobs VALUES (1, 'pump', 'under the mat')")
    edges = [it for it in find(c, "ap-south") if it["role"] == "edge"]
    kill(edges)
    shop.withdraw()
    start(c, edges)

    c.rows("far", "SELECT 1", patience=120)
    if shop.upgrades("far"):
        finish(
            False, f"the note was dropped unasked, leaving {c.rows('far', 'SELECT * FROM jobs')}"
        )
    kept = c.rows("far", "SELECT note FROM jobs")
    c.rows("far/schema/1", "UPDATE jobs SET title = 'valve'")
    c.cli("schema", "mend", "far", "PRAGMA abandon_writes").check_returncode()
    left = c.rows("far/schema/3", "SELECT * FROM jobs")
    finish(
        [kept, left] == [[["under the mat"]], [[1, "valve"]]],
        f"it kept {kept}, and then had {left}",
    )
