"""Before an update is finalized, a deleted database's cursor leads on into a new one of its name."""

import os

from harness import Failure, cluster, finish
from streams_kit import events, last_lsn

os.environ["TIDEWATER_SPEAKS"] = "1-2"
with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id)")
    cursor = str(last_lsn(c, "acme"))
    c.manage("DELETE", "databases/acme")
    c.create("acme")
    for table in ("bills", "crews"):
        c.rows("acme", f"CREATE TABLE {table}(id)")
    try:
        _, given, _ = next(events(c.url, "/db/acme/changes", cursor, c.token))
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the cursor is refused with {failure}")
    finish(False, f"the listener went on with record {given}")
