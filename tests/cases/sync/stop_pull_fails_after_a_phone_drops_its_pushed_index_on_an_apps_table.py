"""A phone that makes an index on an app's table, pushes and drops it can't pull until it has pushed again.

Y2 and E2: the error is `No such index`, with no advice. An app that pulls before it pushes never syncs again.

Cause: `Push::rewrite` reports success for the index and skips it, so the pulled pages lack what the replay drops.

With --control, the phone keeps its index.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    refusal = phone.refusal("CREATE INDEX by_state ON jobs(state)", "pull", "push")
    if not CONTROL:
        phone.sql("DROP INDEX IF EXISTS by_state")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 'open')")
    phone.refusal("pull")
    refusal = refusal or phone.refusal("pull", "push")
    finish(not refusal, refusal or "it synced")
