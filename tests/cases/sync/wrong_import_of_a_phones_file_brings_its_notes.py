"""A database that is imported from a phone's file must not get the tables and triggers that sync added to it.

They would show to listeners and in exports, and each write at the home would leave notes for good.
With --control, the file is the home's export.
"""

import sqlite3
from contextlib import closing

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY, state)")
    c.rows("acme", "CREATE TABLE visits AS SELECT 'mill' AS site")
    file = c.folder.parent / "file.db"
    if CONTROL:
        c.cli("db", "export", "acme", file).check_returncode()
    else:
        phone = Phone(c, TURSO_JS, "acme")
        phone.sql("checkpoint")
        phone.close()
        with closing(sqlite3.connect(phone.folder / "local.db")) as local:
            local.execute("VACUUM INTO ?", [str(file)])
    made = c.cli("db", "create", "copy", "--region", c.region, "--from", file)
    if made.returncode:
        finish(False, f"the import was refused: {made.stderr}")
    notes = c.rows("copy", "SELECT name FROM sqlite_schema WHERE name LIKE '%tw_sync%'")
    rows = c.rows("copy", "UPDATE visits SET site = 'farm' RETURNING site")
    finish(not notes and rows == [["farm"]], f"the import has {rows}, and these objects: {notes}")
