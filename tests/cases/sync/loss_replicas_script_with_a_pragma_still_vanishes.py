"""A libSQL replica's script with a PRAGMA still succeeds without reaching the home, from Python.

Y3, and docs/live.md: "they get SQLITE_READONLY". Cause:
Python's `Connection.executescript` drops every error.

With --control, the scripts have no PRAGMA.
"""

import subprocess

from harness import cluster, finish
from live_kit import CLIENTS, CONTROL

PYTHON = """import libsql, sys
db = libsql.connect(sys.argv[1], sync_url=sys.argv[2], auth_token="")
try: db.sync(); db.executescript(sys.argv[3]); db.commit(); db.sync(); print("no error")
except Exception as error: print(error)"""
PROGRAMS: dict[str, list[str]] = {
    "python": [str(CLIENTS / ".venv/bin/python"), "-c", PYTHON],
}
SCRIPT = "CREATE TABLE IF NOT EXISTS jobs(id INTEGER PRIMARY KEY); INSERT INTO jobs VALUES (1);"
SCRIPT = SCRIPT if CONTROL else f"PRAGMA journal_mode = WAL; {SCRIPT}"

with cluster() as c:
    got = {}
    for db, words in PROGRAMS.items():
        c.create(db)
        c.rows(db, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
        words += [str(c.folder.parent / db), f"{c.url}/db/{db}/", SCRIPT]
        told = subprocess.check_output(words, cwd=CLIENTS, text=True).strip()
        got[db] = told, c.rows(db, "SELECT * FROM jobs")
    finish(("no error", []) not in got.values(), str(got))
