"""A WAL file that is idle when its import starts is read with no lock, and transactions are torn."""

# C4. The app opens the file for each request, as PHP and cron jobs do, and moves money between the
# first and the last table, so they always add up to 1,000. Its first request comes once the import
# is reading. A refusal is right too. In the control the app keeps a connection open.

import sqlite3
import sys
import time
from contextlib import closing

from harness import cluster, finish, until
from ops_kit import background

TOTAL = "SELECT (SELECT amount FROM till) + (SELECT amount FROM bank)"
FILE = """
PRAGMA journal_mode = WAL;
CREATE TABLE till(amount); INSERT INTO till VALUES (1000);
CREATE TABLE photos(bytes);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 8000)
INSERT INTO photos SELECT randomblob(3000) FROM n;
CREATE TABLE bank(amount); INSERT INTO bank VALUES (0);
"""
MOVE = "BEGIN; UPDATE till SET amount = amount - 1; UPDATE bank SET amount = amount + 1; COMMIT"

with cluster() as c:
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as made:
        made.executescript(FILE)
    held = sqlite3.connect(file)
    if "--control" in sys.argv:
        held.execute(TOTAL).fetchall()

    importing = background(c, "db", "create", "acme", "--region", c.region, "--from", file)

    def has_begun() -> bool:
        with open(f"/proc/{importing.pid}/io") as io:
            return int(io.readline().split()[1]) > 1 << 20

    until(has_begun, 30)
    while importing.poll() is None:
        with closing(sqlite3.connect(file, timeout=60)) as request:
            request.executescript(MOVE)
        time.sleep(0.02)
    said = importing.communicate()[0]
    if importing.returncode:
        finish(True, f"refused: {said.strip()}")
    total = c.rows("acme", TOTAL)
    finish(total == [[1000]], f"expected a total of 1000 or a refusal, got {total}")
