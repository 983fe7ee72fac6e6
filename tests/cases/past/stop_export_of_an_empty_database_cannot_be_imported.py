"""The export of a database with no tables is a file of 0 bytes, which an import refuses."""

# C3, C4. history/src/export.rs:59 never writes a first page, and cli/src/history/source.rs:60 refuses an
# empty file. So a script that exports and imports every database fails on each unused one.

import sys

from harness import cluster, finish

with cluster() as c:
    c.create("acme")
    if "--control" in sys.argv:
        c.rows("acme", "CREATE TABLE t(a)")
    file = c.folder / "acme.sqlite"
    c.cli("db", "export", "acme", file).check_returncode()
    done = c.cli("db", "create", "copy", "--region", c.region, "--from", file)
    finish(
        done.returncode == 0, f"{file.stat().st_size} bytes: {done.stderr.strip() or 'imported'}"
    )
