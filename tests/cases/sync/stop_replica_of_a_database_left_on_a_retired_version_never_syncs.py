"""A libSQL replica whose URL names no version never syncs once its database is left on a retired version.

A release that retires the version before it, and whose upgrade fails in one database, leaves that
one so. SQL and phones' pulls go on. A replica's sync gets VERSION_RETIRED, "update the client to a version from 2",
though it names no version and version 2 gives CONFLICT. Each of its writes commits, and then throws that error.
The error may take seconds or minutes to come, so the replica is killed after 20 s.

With --control, the release retires nothing. The upgrade still fails.
"""

import threading

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(title) VALUES ('Survey'), ('Survey')")
    replica = Phone(c, LIBSQL_JS, "acme")
    replica.pull()
    release = {"sql": "CREATE UNIQUE INDEX one_title ON jobs(title)"}
    c.manage("PUT", "apps/field/versions/2", release | ({} if CONTROL else {"retire_before": 2}))
    c.rows("acme", "INSERT INTO jobs(title) VALUES ('Paint')")
    patience = threading.Timer(20, replica.process.kill)
    patience.start()
    error = replica.refusal("INSERT INTO jobs(title) VALUES ('Fix pump')")
    local = replica.answer("SELECT count(*) FROM jobs")
    patience.cancel()
    replica.process.kill()
    home = c.rows("acme", "SELECT count(*) FROM jobs")
    finish(
        not error and local == home,
        f"the home has {home} jobs and the replica {local}, whose write got: {error or 'success'}",
    )
