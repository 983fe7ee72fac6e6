"""Before finalizing, a new node sends Python's client to `/in/none`, and at 0.4.0 that connection then fails for good.

Promise: G3 and G4. Under either version alone, the connection works again after its `rollback()`.
Cause: `steer_stray` in crates/hrana/src/http.rs marks the URL whatever the cluster's version. 0.4.0 can't parse that mark,
so it never gives the plain URL back.
With --control, the nodes restart on the new build.
"""

import subprocess
import tempfile
from pathlib import Path

import harness
from harness import BINARY, Cluster, finish, running, until
from live_kit import CLIENTS
from operator_kit import CONTROL, free_ports, release

APP = """
import sys, libsql
db = libsql.connect(sys.argv[1], auth_token="")
db.executescript("SAVEPOINT s; INSERT INTO t VALUES (1);")
print(flush=True)
input()
for _ in range(5):
    for step in db.rollback, lambda: db.execute("SELECT 7").fetchall():
        try:
            said = step()
        except Exception as error:
            said = error
print(said)
"""

with tempfile.TemporaryDirectory() as scratch:
    folder, log = Path(scratch, "cluster"), Path(scratch, "log")
    words = ["dev", "--dir", folder, "--port", free_ports(), "--regions", 1, "--latency", 0]
    old = release("0.4.0")
    for step, harness.BINARY in enumerate([old, BINARY, BINARY if CONTROL else old]):
        with running(log, *words):
            assert until(lambda: "\nready" in "\n" + log.read_text(), 90)
            c = Cluster(folder)
            c.create("acme")
            c.rows("acme", "CREATE TABLE IF NOT EXISTS t(a)")
            if step == 1:
                line = [CLIENTS / ".venv/bin/python", "-c", APP, f"{c.url}/db/acme/"]
                app = subprocess.Popen(
                    line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
                assert app.stdout and app.stdout.readline()
            elif step == 2:
                said = app.communicate("\n")[0].strip()
                finish(said == "[(7,)]", f"after five rollbacks, SELECT 7 gives {said}")
