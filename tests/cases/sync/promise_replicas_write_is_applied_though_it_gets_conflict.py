"""A libSQL replica's write commits, and yet fails with an error that doesn't say so, so a repeat doubles it.

libSQL pulls after each write, and throws the pull's error as the write's. Here the workspace is deleted and made
again under its name while an app server keeps its replica open, so every write commits and gets CONFLICT. With
--retire, the version is retired between one write and its pull. With --control, nothing is changed.
"""

import sys

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone
from replica_proxy_kit import SharingProxy

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE payments(id INTEGER PRIMARY KEY, cents)")
    c.create("acme", "field")
    proxy = SharingProxy(c)
    replica = Phone(c, LIBSQL_JS, "acme/schema/1", url=proxy.url)
    replica.pull()
    if "--retire" in sys.argv and not CONTROL:
        release = {"sql": "CREATE TABLE notes(id)", "retire_before": 2}
        proxy.before_frames = lambda: bool(c.manage("PUT", "apps/field/versions/2", release))
    elif not CONTROL:
        c.manage("DELETE", "databases/acme")
        c.create("acme", "field")
    error = replica.refusal("INSERT INTO payments(cents) VALUES (500)")
    replica.process.kill()
    [[count]] = c.rows("acme", "SELECT count(*) FROM payments")
    is_told = not error or "may have committed" in error or "OUTCOME_UNKNOWN" in error
    finish(
        is_told or count == 0,
        f"the home has {count} payments, and the write got: {error or 'success'}",
    )
