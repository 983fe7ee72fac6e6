"""A restore still replays a mistaken soft delete unasked, if that took its marks from another column.

C5, and docs/support.md: a migration that "fills NULLs as a soft delete does" gets CONFLICT. The release is
`UPDATE jobs SET deleted_at = updated_at`, with its WHERE forgotten or true of all of this workspace's rows. The restore
succeeds with `loses: false`, and every job stays deleted.

Cause: `is_backfilled` in crates/history/src/releases.rs passes any column that was all NULL and now has differing values.
With --control the mark is a constant.

The cause that is given here has been mended. See journal/bugs/restore-replays-a-soft-delete.md.
"""

import sys

from harness import Failure, cluster, finish
from rollouts_kit import Shop, moment

MARK = "'2027-01-05'" if "--control" in sys.argv else "updated_at"

with cluster() as c:
    shop = Shop(
        c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, updated_at TEXT, deleted_at TEXT)", "acme"
    )
    shop.write("acme", "INSERT INTO jobs VALUES (1, '2027-01-01', NULL), (2, '2027-01-02', NULL)")
    before = moment()
    shop.publish(f"UPDATE jobs SET deleted_at = {MARK} WHERE updated_at < '2028'")
    shop.write("acme", "INSERT INTO jobs VALUES (3, '2027-01-09', NULL)")
    try:
        reply = c.manage("POST", "history/acme/restore", {"at": before})
    except Failure as failure:
        finish(
            failure.code == "CONFLICT" and "release 2" in failure.message,
            f"it was refused with {failure}",
        )
    live = c.rows("acme", "SELECT id FROM jobs WHERE deleted_at IS NULL")
    finish(
        live == [[1], [2]],
        f"the restore went ahead with loses={[it['loses'] for it in reply['releases']]}, and the live jobs are {live}",
    )
