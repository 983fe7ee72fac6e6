"""A fork or restore still orphans a child across a retype, if its values were tidied, or its key came back a release later."""

import sys

from harness import Failure, cluster, finish
from schemas_kit import Workspace, is_refusal

KEY = "'7'" if "--control" in sys.argv else "'007'"
FIRST = "CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites)"
RETYPE = "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER"
TIDY = "UPDATE jobs SET site = CAST(site AS INTEGER) WHERE typeof(site) = 'text'"
STORIES = {
    "tidied": [f"{RETYPE} REFERENCES sites", TIDY],
    "forgotten": [RETYPE, f"{RETYPE} REFERENCES sites"],
}
CHECK = "PRAGMA foreign_key_check"

with cluster() as c:
    wrong = []
    for name, releases in STORIES.items():
        w = Workspace(c, FIRST, name)
        w.write(f"INSERT INTO sites VALUES ({KEY})", f"INSERT INTO jobs VALUES ({KEY})")
        before = w.moment()
        w.write("DELETE FROM jobs")
        for sql in releases:
            w.publish(sql)
        w.upgrade()
        c.cli("db", "create", f"{name}-copy", "--region", c.region, "--from", f"{name}@{before}")
        try:
            w.restore(before)
        except Failure as failure:
            assert is_refusal(failure), failure
        got = [c.rows(f"{name}-copy/schema/1", CHECK), w.rows(CHECK)]
        if any(got):
            wrong.append(f"{name}: the fork and the restored database have the orphans {got}")
    finish(not wrong, "\n".join(wrong))
