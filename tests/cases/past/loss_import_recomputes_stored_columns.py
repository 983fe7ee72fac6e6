"""An import computes stored generated columns anew, so an invoice's total of 2.68 becomes 2.67."""

# C4. The file holds the value, and every SQLite reads 2.68 from it. SQLite 3.40 (Debian 12) wrote
# it, and 3.55 rounds otherwise. The control stores the same value in an ordinary column. A refusal
# is right too.

import sqlite3
import sys
from contextlib import closing

from harness import SKIPPED, cluster, finish

READ = "SELECT total FROM invoices"
FILE = """
CREATE TABLE invoices(net REAL, total REAL AS (round(net, 2)) STORED);
INSERT INTO invoices(net) VALUES (2.675);
"""
PLAIN = "CREATE TABLE invoices(net REAL, total REAL); INSERT INTO invoices VALUES (2.675, 2.68);"

with cluster() as c:
    file = c.folder / "old.sqlite"
    with closing(sqlite3.connect(file)) as made:
        made.executescript(PLAIN if "--control" in sys.argv else FILE)
        if made.execute(READ).fetchall() != [(2.68,)]:
            print("needs a Python whose SQLite is as old as 3.40")
            sys.exit(SKIPPED)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file)
    if done.returncode:
        finish("total" in done.stderr, done.stderr.strip())
    got = c.rows("acme", READ)
    finish(got == [[2.68]], f"expected [[2.68]] or a refusal, got {got}")
