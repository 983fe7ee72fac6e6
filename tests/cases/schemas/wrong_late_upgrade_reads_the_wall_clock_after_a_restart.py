"""After a restart, a held-back upgrade reads the wall clock, so its replay gives other rows."""

import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness import cluster, finish, until
from schemas_kit import Workspace, rebuild

CONTROL = "--control" in sys.argv
CAST = rebuild("jobs", "(id INTEGER PRIMARY KEY, tag INTEGER)", "id, tag", "id, CAST(tag AS INT)")
STAMP = "ALTER TABLE jobs ADD seen; UPDATE jobs SET seen = strftime('%H:%M:%f');"
READ = "SELECT seen FROM jobs"

with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
    folder = Path(scratch, "cluster")
    c = stack.enter_context(cluster(folder=folder))
    w = Workspace(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, tag TEXT);")
    w.write("INSERT INTO jobs VALUES (1, 'abc')")
    w.publish(CAST + STAMP)
    assert "could not upgrade" in w.attempt(READ, 2)
    before = w.moment()
    if not CONTROL:
        stack.close()
        w.c = stack.enter_context(cluster(folder=folder))
    w.publish("SELECT 1;", retire_before=2)
    assert until(lambda: isinstance(w.attempt(READ, 3), list), 30)
    home, replay = w.rows(READ, 3), w.rows(READ, 3, before)
    finish(home == replay, f"expected the home to have the replay's {replay}, got {home}")
