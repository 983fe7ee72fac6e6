"""After a cluster is restored from its backup, a libSQL file syncs without error into rows that the home never had.

Y2 and Y3: a pull gives the local file the home's rows.

Cause: `claim` in crates/sync/src/generations.rs counts each database's generations in the catalog, and a
catalog that comes back from a backup gives out the lost ones again. A file of the lost history is then
taken for one of the new copy, since it has had as many frames, and gets only the pages that change later.

With --control, the old file last syncs before the backup.
"""

import json
import subprocess
import sys
import time

from harness import CHECKOUT, SKIPPED, Cluster, cluster, finish, until
from nodes import back_up, find, kill, put_back, start
from ops_kit import empty, settle, start_together

CONTROL = "--control" in sys.argv
PYTHON = CHECKOUT / "tests/clients/.venv/bin/python"
READ = "SELECT (SELECT state FROM jobs), (SELECT state FROM bills)"
SYNC = f"""
import json, libsql, sys
db = libsql.connect(sys.argv[1], sync_url=sys.argv[2], auth_token="")
db.sync()
print(json.dumps(db.execute("{READ}").fetchall()))
"""


def synced(c: Cluster, file: str) -> object:
    """The file's rows after a sync, or the error that its app gets."""
    words = [PYTHON, "-c", SYNC, c.folder.parent / file, f"{c.url}/db/acme/schema/1/"]
    done = subprocess.run(words, capture_output=True, text=True, timeout=60, check=False)
    return json.loads(done.stdout) if done.returncode == 0 else done.stderr[-300:]


if not PYTHON.exists():
    print("run `tests/clients/install python`")
    sys.exit(SKIPPED)

with cluster() as c:
    tables = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state); CREATE TABLE bills(id INTEGER PRIMARY KEY, state);"
    c.publish("field", 1, tables)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    c.rows("acme", "INSERT INTO bills VALUES (1, 'unsent')")
    assert synced(c, "old.db") == [["open", "unsent"]]
    settle(c)
    back_up(find(c, "store"))

    # Any restart of the lake nodes, or an idle day, begins another generation.
    lakes = find(c, "lake")
    kill(lakes)
    start(c, lakes)
    c.rows("acme", "UPDATE jobs SET state = 'lost'")
    settle(c)
    if not CONTROL:
        assert until(lambda: synced(c, "old.db") == [["lost", "unsent"]], 30)

    nodes = find(c, "edge", "lake", "store")
    empty(find(c, "edge", "lake"))
    kill(find(c, "store"))
    put_back(find(c, "store"))
    start_together(c, nodes)
    assert until(lambda: c.cli("lake", "reseed", "--yes").returncode == 0, 60)
    assert until(lambda: synced(c, "new.db") == [["open", "unsent"]], 30)

    c.rows("acme", "UPDATE bills SET state = 'sent'")
    for _ in range(3):
        time.sleep(1.5)
        got = synced(c, "old.db")
    home = c.rows("acme", READ)
    is_told = isinstance(got, str) and "sync again" in got
    finish(got == home or is_told, f"the home has {home}, and after three syncs the file has {got}")
