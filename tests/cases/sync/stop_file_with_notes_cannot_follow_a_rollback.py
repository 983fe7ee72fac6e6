"""A file takes notes only once its cluster can no longer go back to 0.4.0, where they would stop its sync.

The nodes stand in for a cluster that has not been finalized, which takes a build with debug assertions.
With --control, the cluster is at the newest version.
"""

import os

from harness import cluster, finish, until
from live_kit import CONTROL, TURSO_JS, Phone

NOTES = "SELECT count(*) > 0 FROM sqlite_schema WHERE name GLOB 'turso_tw_sync_*'"

if not CONTROL:
    os.environ["TIDEWATER_SPEAKS"] = "1-2"
with cluster() as c:
    names = (f"acme-{number}" for number in range(10_000))

    def has_notes() -> bool:
        c.create(name := next(names))
        c.rows(name, "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
        phone = Phone(c, TURSO_JS, name, name)
        phone.sql("INSERT INTO jobs VALUES ('a')")
        phone.sync()
        assert c.rows(name, "SELECT id FROM jobs") == [["a"]]
        [[found]] = phone.sql(NOTES)
        phone.close()
        return bool(found)

    found = until(has_notes, 30) if CONTROL else has_notes()
    finish(found == CONTROL, f"a new file has notes: {found}")
