"""The `.dump` of a sound file is refused if its last AUTOINCREMENT table has been dropped."""

# C4. sqlite3 3.40 writes `DELETE FROM sqlite_sequence;` for such a file, and `run_dump`
# (cli/src/history/source.rs:155) fails on it with "no such table: sqlite_sequence". The control's
# dropped table has no AUTOINCREMENT.

import sys

from harness import cluster, finish

COUNTERS = "" if "--control" in sys.argv else "DELETE FROM sqlite_sequence;\n"
DUMP = f"""PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE u(a);
INSERT INTO u VALUES(3);
{COUNTERS}COMMIT;
"""

with cluster() as c:
    file = c.folder / "app.sql"
    file.write_text(DUMP)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file)
    finish(done.returncode == 0, done.stderr.strip() or "it was imported")
