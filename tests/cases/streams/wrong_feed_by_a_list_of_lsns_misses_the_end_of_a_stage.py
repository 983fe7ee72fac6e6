"""A feed by `_lsn IN (SELECT …)` gets neither the updates at the end of a stage nor a refusal.

H10 and H11. A look-up of one record is still answered.
"""

from harness import cluster, finish
from rollouts_kit import Shop

FEED = "SELECT id, due FROM history.jobs WHERE _db = 'acme' AND _lsn {} ORDER BY _lsn, _seq"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);", "acme")
    shop.publish("ALTER TABLE jobs ADD due TEXT;", ["acme"])
    shop.write("acme/schema/2", "INSERT INTO jobs VALUES (1, 'friday')")
    [[lsn]] = shop.query("SELECT _lsn FROM history.jobs")["rows"]
    shop.steer(percent=100)
    assert shop.changes(FEED.format(f"= {lsn}"))
    changes = shop.changes(FEED.format(f"IN (SELECT * FROM generate_series({lsn + 1}, 100))"))
    finish(changes in (None, [[1, "friday"]]), f"the feed gives {changes}")
