"""A database that is imported from a file of Turso's client must not get the notes that 0.4.1 added to it.

They would show to listeners and in exports, and each write at the home would leave notes for good.
"""

import sqlite3
from contextlib import closing

from harness import cluster, finish

FILE = """
CREATE TABLE visits(site); INSERT INTO visits VALUES ('mill');
CREATE TABLE turso_tw_sync_keys(note); CREATE VIEW __turso_internal_tw_sync_origin AS SELECT 1;
CREATE TRIGGER __turso_internal_tw_sync_visits AFTER UPDATE ON visits
BEGIN INSERT INTO turso_tw_sync_keys VALUES (old.site); END;
"""

with cluster() as c:
    file = c.folder.parent / "file.db"
    with closing(sqlite3.connect(file)) as local:
        local.executescript(FILE)
    made = c.cli("db", "create", "copy", "--region", c.region, "--from", file)
    if made.returncode:
        finish(False, f"the import was refused: {made.stderr}")
    notes = c.rows("copy", "SELECT name FROM sqlite_schema WHERE name LIKE '%tw_sync%'")
    rows = c.rows("copy", "UPDATE visits SET site = 'farm' RETURNING site")
    finish(not notes and rows == [["farm"]], f"the import has {rows}, and these objects: {notes}")
