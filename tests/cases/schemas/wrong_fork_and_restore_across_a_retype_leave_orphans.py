"""A fork or restore of a moment before a retype orphans a child, which the same release refuses to do at a home."""

# C1, C2, V3. In the control the key is one that the retype leaves alone.

import sys

from harness import Failure, finish
from schemas_kit import is_refusal, workspace

KEY = "'a'" if "--control" in sys.argv else "'007'"
FIRST = (
    "CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites(id));"
)
CHECK = "PRAGMA foreign_key_check"

with workspace(FIRST) as w:
    w.write(f"INSERT INTO sites VALUES ({KEY})", f"INSERT INTO jobs VALUES ({KEY})")
    before = w.moment()
    w.write("DELETE FROM jobs")
    w.publish("ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites(id)")
    w.upgrade()
    done = w.c.cli("db", "create", "copy", "--region", w.c.region, "--from", f"acme@{before}")
    forked = [] if done.returncode else w.c.rows("copy/schema/1", CHECK)
    try:
        w.restore(before)
    except Failure as failure:
        assert is_refusal(failure), failure
    restored = w.rows(CHECK)
    finish(
        not forked and not restored, f"orphans in the fork {forked}, after the restore {restored}"
    )
