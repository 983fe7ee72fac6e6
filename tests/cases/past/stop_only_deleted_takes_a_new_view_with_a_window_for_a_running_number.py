"""`--only-deleted` is refused across a plain backfill, if the release also makes a view with a window."""

# No statement reads the view. In the control it has no window.

import sys

from harness import finish
from schemas_kit import workspace

PLACE = "cost" if "--control" in sys.argv else "rank() OVER (ORDER BY cost)"
RELEASE = f"""ALTER TABLE jobs ADD cents INT; UPDATE jobs SET cents = cost * 100;
    CREATE VIEW ranking AS SELECT id, {PLACE} AS place FROM jobs;"""

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT);") as w:
    w.write("INSERT INTO jobs VALUES (1, 4), (2, 5)")
    then = w.moment()
    w.write("DELETE FROM jobs WHERE id = 1")
    w.publish(RELEASE)
    w.upgrade()
    w.restore_or_fail(then, only_deleted=True)
    got = w.rows("SELECT cents FROM jobs")
    finish(got == [[400], [500]], f"expected both jobs, got {got}")
