"""An export takes no notice of a leftover `-wal` of its name, so SQLite reads old rows from it."""

# C3. Support's viewer was killed with yesterday's export open. The command says "already exists:
# choose another name, or remove it", so the file is removed, and exported again. A refusal is
# right too. In the control the viewer closes the file.

import sqlite3
import subprocess
import sys
from contextlib import closing

from harness import cluster, finish

VIEWER = """import os, sqlite3, sys
file = sqlite3.connect(sys.argv[1])
file.executescript("PRAGMA journal_mode = WAL; UPDATE jobs SET note = 'tried out'")
file.close() if "--control" in sys.argv else os._exit(0)"""

with cluster() as c:
    file = c.folder / "acme.sqlite"
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs AS SELECT 'yesterday' AS note")
    c.cli("db", "export", "acme", file).check_returncode()
    subprocess.run([sys.executable, "-c", VIEWER, file, *sys.argv[1:]], check=True)
    c.rows("acme", "UPDATE jobs SET note = 'today'")
    file.unlink()
    done = c.cli("db", "export", "acme", file)
    if done.returncode:
        finish("-wal" in done.stderr, done.stderr.strip())
    with closing(sqlite3.connect(file)) as copy:
        got = copy.execute("SELECT note FROM jobs").fetchall()
    finish(got == [("today",)], f"expected [('today',)] or a refusal, got {got}")
