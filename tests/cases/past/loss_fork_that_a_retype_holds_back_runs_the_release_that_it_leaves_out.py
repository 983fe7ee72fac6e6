"""A fork without a release is held back by an earlier retype, and then upgrades by itself through the release that it was to leave out."""

# In the control the key is one that the retype leaves alone.

import sys
import time

from harness import Failure, finish, until
from schemas_kit import is_refusal, workspace

KEY = "'a'" if "--control" in sys.argv else "'007'"
FIRST = "CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites, n)"

with workspace(FIRST) as w:
    w.write(f"INSERT INTO sites VALUES ({KEY}), ('b')", "INSERT INTO jobs SELECT id, 1 FROM sites")
    before = w.moment()
    w.publish("ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites")
    w.publish("DELETE FROM jobs")  # It was meant to delete only the job that the retype orphans.
    assert until(lambda: w.attempt("SELECT 1 FROM jobs", 3) == [], 60)
    wanted = {"name": "copy", "region": w.c.region, "at": before, "without_releases": [3]}
    try:
        reply = w.c.manage("POST", "history/acme/fork", wanted)
    except Failure as failure:
        finish(is_refusal(failure), f"expected a fork or a refusal, got {failure}")
    time.sleep(5)
    got = w.c.rows("copy", "SELECT count(*) FROM jobs")
    finish(got == [[2]], f"expected both jobs in the fork, got {got} after {reply}")
