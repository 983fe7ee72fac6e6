"""The server can't tell a Python replica that loses a script from a JavaScript replica that only reads.

The first would have to be refused, and the second must be served. This records the requests of both.
JavaScript's client asks for `info` twice, and so does a Python program whose first reply is lost. If this
fails, a client has begun to give itself away, and the script's limit in docs/known-issues.md can be ended.
"""

import subprocess

from harness import cluster, finish
from live_kit import CLIENTS
from replica_proxy_kit import SharingProxy

LOSES_A_SCRIPT = """import libsql, sys
connect = lambda: libsql.connect(sys.argv[1], sync_url=sys.argv[2], auth_token="token")
try: db = connect()
except Exception: db = connect()
db.sync()
db.executescript("PRAGMA journal_mode = WAL; INSERT INTO jobs VALUES (1);")
db.commit()
db.sync()"""
ONLY_READS = """import Database from "libsql";
const db = new Database(process.argv[1], { syncUrl: process.argv[2], authToken: "token" });
db.sync();
db.prepare("SELECT * FROM jobs").all();
db.sync();"""
PROGRAMS = [
    [str(CLIENTS / ".venv/bin/python"), "-c", LOSES_A_SCRIPT],
    ["node", "--input-type=module", "-e", ONLY_READS],
]

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    proxy, runs = SharingProxy(c), []
    proxy.replies_to_lose = 1
    for number, words in enumerate(PROGRAMS):
        file = str(c.folder.parent / f"replica-{number}")
        subprocess.run([*words, file, f"{proxy.url}/db/acme/"], cwd=CLIENTS, check=True)
        runs.append(proxy.requests)
        proxy.requests = []
    assert c.rows("acme", "SELECT * FROM jobs") == [], "the script has reached the home"
    finish(bool(runs[0]) and runs[0] == runs[1], f"Python sent {runs[0]}, and JavaScript {runs[1]}")
