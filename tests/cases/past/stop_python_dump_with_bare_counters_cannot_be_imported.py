"""Python's dump of a file whose last AUTOINCREMENT table is gone can't be imported, as it quotes `sqlite_sequence`."""

# C4. The control has no quotes, as in the shell's dump.

import sqlite3
import sys

from harness import cluster, finish

file = sqlite3.connect(":memory:")
file.executescript(
    "CREATE TABLE a(x); CREATE TABLE b(id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE b"
)
dump = "\n".join(file.iterdump())
if "--control" in sys.argv:
    dump = dump.replace('"sqlite_sequence"', "sqlite_sequence")

with cluster() as c:
    (c.folder / "dump.sql").write_text(dump)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", c.folder / "dump.sql")
    finish(done.returncode == 0, f"expected an import, got {done.stderr.strip()[-90:]}")
