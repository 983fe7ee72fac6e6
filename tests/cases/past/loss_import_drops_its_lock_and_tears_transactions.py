"""An import drops its lock on the file, so beside a running app it takes half of a transaction."""

# C4. The app moves money between the first and the last table, so they always add up to 1,000.
# A refusal is right too. The control has no app running.

import sqlite3
import sys
import threading
import time
from contextlib import closing, suppress

from harness import cluster, finish

TOTAL = "SELECT (SELECT amount FROM till) + (SELECT amount FROM bank)"
FILE = """
CREATE TABLE till(amount); INSERT INTO till VALUES (1000);
CREATE TABLE photos(bytes);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)
INSERT INTO photos SELECT randomblob(3000) FROM n;
CREATE TABLE bank(amount); INSERT INTO bank VALUES (0);
"""
MOVE = "BEGIN; UPDATE till SET amount = amount - 1; UPDATE bank SET amount = amount + 1; COMMIT"

with cluster() as c:
    file, stop = c.folder / "app.sqlite", threading.Event()
    with closing(sqlite3.connect(file)) as made:
        made.executescript(FILE)

    def app() -> None:
        with closing(sqlite3.connect(file, timeout=60)) as own:
            while not stop.wait(0.02) and "--control" not in sys.argv:
                with suppress(sqlite3.OperationalError):
                    own.executescript(MOVE)

    writer = threading.Thread(target=app)
    writer.start()
    time.sleep(0.2)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file)
    stop.set()
    writer.join()
    if done.returncode:
        finish(True, f"refused: {done.stderr.strip()}")
    total = c.rows("acme", TOTAL)
    finish(total == [[1000]], f"expected a total of 1000 or a refusal, got {total}")
