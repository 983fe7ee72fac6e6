"""A restore replays, unasked, a release that marked every row as deleted by copying another column."""

from harness import Failure, cluster, finish
from rollouts_kit import Shop, moment

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, updated_at TEXT, deleted_at TEXT)"

with cluster() as c:
    shop = Shop(c, JOBS, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, '2027-01-04', NULL), (2, '2027-01-05', NULL)")
    before = moment()
    shop.publish("UPDATE jobs SET deleted_at = updated_at")
    shop.write("acme", "INSERT INTO jobs VALUES (3, '2027-01-06', NULL)")
    try:
        c.manage("POST", "history/acme/restore", {"at": before})
    except Failure as failure:
        finish(failure.code == "CONFLICT", f"it was refused with {failure}")
    live = c.rows("acme", "SELECT id FROM jobs WHERE deleted_at IS NULL")
    finish(live == [[1], [2]], f"the restore went ahead, and the live jobs are {live}")
