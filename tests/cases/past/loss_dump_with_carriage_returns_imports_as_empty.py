"""A dump whose lines end in bare carriage returns is imported as an empty database, with success."""

# C4. Its first comment swallows the rest. `tidewater sql` refuses such a file, and a migration is
# read rightly. A refusal is right too. The control has line feeds.

import sys

from harness import cluster, finish

DUMP = """-- Saved by a database browser
BEGIN TRANSACTION;
CREATE TABLE jobs(id);
INSERT INTO jobs VALUES (1);
COMMIT;
"""

with cluster() as c:
    file = c.folder / "dump.sql"
    file.write_text(DUMP, newline="\n" if "--control" in sys.argv else "\r")
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file)
    if done.returncode:
        finish("carriage" in done.stderr, done.stderr.strip())
    got = c.rows("acme", "SELECT name FROM sqlite_schema")
    finish(got == [["jobs"]], f"expected the table jobs or a refusal, got the tables {got}")
